package dev.gtflow.examples.fleet;

import dev.gtflow.api.text.LineFormat;

/** Latitudes and longitudes in microdegrees. */
final class Coordinates {
  private Coordinates() {}

  static LineFormat.NumberField addField(LineFormat format) {
    return format.addDecimal(4, 6);
  }

  static boolean isValidPosition(long lat, long lon) {
    return Math.abs(lat) <= 90_000_000 && Math.abs(lon) <= 180_000_000;
  }
}
