package dev.gtflow.api.text;

import dev.gtflow.api.codec.Text;

/** An integer without a sign. */
record UnsignedSyntax(int maxDigits) implements FieldSyntax {
  @Override
  public long parseScalar(Text field) {
    int length = field.getLength();
    return length <= maxDigits && hasOnlyDigits(field, 0, length)
        ? appendDigits(0, field, 0, length)
        : INVALID;
  }

  @Override
  public void parseColumn(ColumnScanner scanner) {
    int firstLength = Math.min(maxDigits, AsciiWords.countDigits(scanner.peekWord(0)));
    boolean isLong = firstLength > AsciiWords.MAX_RUN_LENGTH;
    if (!isLong && firstLength > 0 && scanner.trySkipSuffix(firstLength, scanner.delimiter)) {
      scanner.convertDigits(scanner.values, firstLength);
      return;
    }
    boolean hasSuffix = isLong && scanner.trySkipSuffix(AsciiWords.MAX_RUN_LENGTH, '\0');
    if (hasSuffix) {
      scanner.convertDigits(scanner.values, AsciiWords.MAX_RUN_LENGTH);
    } else {
      readRuns(scanner, scanner.values, maxDigits);
    }
    long weight = 1;
    for (int digitCount = AsciiWords.MAX_RUN_LENGTH;
        digitCount < maxDigits && ((hasSuffix && weight == 1) || scanner.findMismatch(0) >= 0);
        digitCount += AsciiWords.MAX_RUN_LENGTH) {
      readRuns(scanner, scanner.scratch, maxDigits - digitCount);
      weight *= AsciiWords.MAX_RUN_WEIGHT;
      scanner.addWeightedDigits(weight);
    }
    scanner.checkLengths(maxDigits);
  }

  private static void readRuns(ColumnScanner scanner, long[] results, int maxDigits) {
    scanner.findDigits();
    scanner.skipRuns();
    scanner.checkDelimiters();
    scanner.convertRuns(results, maxDigits);
    scanner.extendRuns();
  }

  /** Returns whether a range of {@code field} consists of one or more digits. */
  static boolean hasOnlyDigits(Text field, int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      if (field.getByte(index) < '0' || field.getByte(index) > '9') {
        return false;
      }
    }
    return fromIndex < toIndex;
  }

  /** Appends a range of digits to {@code prefix}; those beyond the field's end count as zero. */
  static long appendDigits(long prefix, Text field, int fromIndex, int toIndex) {
    long value = prefix;
    for (int index = fromIndex; index < toIndex; index++) {
      value = value * 10 + (index < field.getLength() ? field.getByte(index) - '0' : 0);
    }
    return value;
  }
}
