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
    readRuns(scanner, scanner.values);
    for (int digitCount = AsciiWords.MAX_RUN_LENGTH;
        digitCount < maxDigits && scanner.findMismatch(0) >= 0;
        digitCount += AsciiWords.MAX_RUN_LENGTH) {
      // A field that has ended gets an empty run, which leaves its value unchanged.

      readRuns(scanner, scanner.words);
      appendRuns(scanner);
    }
    scanner.checkLengths(scanner.fieldStarts, maxDigits);
  }

  private static void readRuns(ColumnScanner scanner, long[] results) {
    scanner.loadWords(scanner.positions);
    scanner.skipDigits();
    scanner.checkTerminators(scanner.delimiter);
    scanner.convertIntegers(results);
  }

  private static void appendRuns(ColumnScanner scanner) {
    for (int line = 0; line < scanner.getLineCount(); line++) {
      long root = AsciiWords.getWeightRoot(scanner.endBits[line]);
      scanner.scratch[line] = root * root * root;
    }
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.scratch[line] *= AsciiWords.getWeightRemainder(scanner.endBits[line]);
    }
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.values[line] = scanner.values[line] * scanner.scratch[line] + scanner.words[line];
    }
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
