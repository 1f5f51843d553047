package dev.gtflow.examples.fleet;

/** The tax jurisdictions: a grid of 6 by 8 cells, numbered from 1, with 0 for everywhere else. */
final class Jurisdictions {
  private static final int MIN_LAT = 25_000_000;
  private static final int MIN_LON = -125_000_000;
  private static final int ROW_HEIGHT = 4_000_000;
  private static final int COLUMN_WIDTH = 7_000_000;
  private static final int ROW_COUNT = 6;
  private static final int COLUMN_COUNT = 8;

  private Jurisdictions() {}

  /** Returns the jurisdiction of a position in microdegrees. */
  static int findJurisdiction(int lat, int lon) {
    int latOffset = lat - MIN_LAT;
    int lonOffset = lon - MIN_LON;
    int row = latOffset / ROW_HEIGHT;
    int column = lonOffset / COLUMN_WIDTH;
    boolean isInGrid = latOffset >= 0 && lonOffset >= 0 && row < ROW_COUNT && column < COLUMN_COUNT;
    return isInGrid ? 1 + COLUMN_COUNT * row + column : 0;
  }

  static long getTaxMillicentsPerMl(long jurisdiction) {
    return jurisdiction == 0 ? 0 : 5 + 7 * jurisdiction % 16;
  }
}
