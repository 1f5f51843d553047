package dev.gtflow.bench.workload;

import java.nio.charset.StandardCharsets;

/** How truck identifiers are spelled. */
public enum KeyStyle {
  /** Such as {@code T000123}. */
  PLAIN,
  /** 32 characters with a common prefix of 24. */
  LONG,
  /** 32 characters; all have the same base-31 polynomial hash, as in {@link String#hashCode}. */
  COLLIDING;

  private static final String[] COLLIDING_PAIRS = {"an", "bO", "c0"};

  int parseTruckNumber(String truckId) {
    return switch (this) {
      case PLAIN -> Integer.parseInt(truckId.substring(1));
      case LONG -> Integer.parseInt(truckId.substring(truckId.lastIndexOf('-') + 1));
      case COLLIDING -> {
        int number = 0;
        for (int index = truckId.length() - 2; index >= 0; index -= 2) {
          number = number * COLLIDING_PAIRS.length + truckId.charAt(index) - 'a';
        }
        yield number;
      }
    };
  }

  public String formatTruckId(int truckNumber) {
    LineBuilder line = new LineBuilder(64);
    appendTruckId(line, truckNumber);
    return new String(line.getBytes(), 0, line.getLength(), StandardCharsets.ISO_8859_1);
  }

  void appendTruckId(LineBuilder line, int truckNumber) {
    switch (this) {
      case PLAIN -> line.appendChar('T').appendInteger(truckNumber, 6);
      case LONG -> line.appendText("north-american-fleet-no-").appendInteger(truckNumber, 8);
      case COLLIDING -> {
        int remainder = truckNumber;
        for (int pairIndex = 0; pairIndex < 16; pairIndex++) {
          line.appendText(COLLIDING_PAIRS[remainder % COLLIDING_PAIRS.length]);
          remainder /= COLLIDING_PAIRS.length;
        }
      }
    }
  }
}
