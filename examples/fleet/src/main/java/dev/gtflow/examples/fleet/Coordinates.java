package dev.gtflow.examples.fleet;

import dev.gtflow.api.text.LineFormat;

/** Latitudes and longitudes in microdegrees. */
final class Coordinates {
  static final long MAX_LAT = 90_000_000;
  static final long MAX_LON = 180_000_000;

  private Coordinates() {}

  static LineFormat.NumberField addField(LineFormat format) {
    return format.addDecimal(4, 6);
  }

  static boolean isValidPosition(long lat, long lon) {
    return Math.abs(lat) <= MAX_LAT && Math.abs(lon) <= MAX_LON;
  }
}
