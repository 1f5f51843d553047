package dev.gtflow.examples.fleet;

/** The limits on the fields that telemetry and plan lines share. */
final class FieldLimits {
  static final int MAX_IDENTIFIER_LENGTH = 32;
  static final int MAX_NUMBER_DIGITS = 18;
  static final int MAX_INTEGER_DIGITS = 4;
  static final int MICRODEGREE_SCALE = 6;

  private FieldLimits() {}

  static boolean isValidPosition(long lat, long lon) {
    return Math.abs(lat) <= 90_000_000 && Math.abs(lon) <= 180_000_000;
  }
}
