package dev.gtflow.api.text;

import static dev.gtflow.api.text.AsciiWords.compareTerminator;
import static dev.gtflow.api.text.AsciiWords.getTerminatorMask;
import static dev.gtflow.api.text.AsciiWords.matchZero;
import static dev.gtflow.api.text.UnsignedSyntax.appendDigits;
import static dev.gtflow.api.text.UnsignedSyntax.hasOnlyDigits;

import dev.gtflow.api.codec.Text;

/**
 * A decimal, read as a fixed-point number.
 *
 * @param isExact whether a nonzero digit beyond the scale is invalid, instead of being truncated
 * @param unit 10 to the power of {@code scale}
 */
record DecimalSyntax(int maxIntegerDigits, int scale, boolean isExact, long unit)
    implements FieldSyntax {
  /** A word must also hold the sign and the delimiter. */
  private static final int MAX_COLUMN_INTEGER_DIGITS = Long.BYTES - 2;

  private static final int MAX_GUESS_LINE_COUNT = 8;
  private static final long EMPTY_RUN_TERMINATOR = 0xFF;
  private static final long POINTS = AsciiWords.repeatCharacter('.');
  private static final long MINUS_SIGNS = AsciiWords.repeatCharacter('-');

  DecimalSyntax(int maxIntegerDigits, int scale, boolean isExact) {
    this(maxIntegerDigits, scale, isExact, computePowerOfTen(scale));
  }

  @Override
  public long parseScalar(Text field) {
    int length = field.getLength();
    int signLength = length > 0 && field.getByte(0) == '-' ? 1 : 0;
    int pointIndex = signLength;
    while (pointIndex < length && field.getByte(pointIndex) != '.') {
      pointIndex++;
    }
    if (pointIndex - signLength > maxIntegerDigits
        || !hasOnlyDigits(field, signLength, pointIndex)
        || (pointIndex < length && !hasOnlyDigits(field, pointIndex + 1, length))) {
      return INVALID;
    }
    for (int index = pointIndex + 1 + scale; isExact && index < length; index++) {
      if (field.getByte(index) != '0') {
        return INVALID;
      }
    }
    long integer = appendDigits(0, field, signLength, pointIndex);
    long magnitude = appendDigits(integer, field, pointIndex + 1, pointIndex + 1 + scale);
    return signLength == 0 ? magnitude : -magnitude;
  }

  /** Covers decimals with at most 6 integer digits and 7 fraction digits. */
  @Override
  public void parseColumn(ColumnScanner scanner) {
    int digitCount = guessFractionLength(scanner);
    if (digitCount == 0 || !scanner.trySkipSuffix(digitCount, '.')) {
      digitCount = AsciiWords.MAX_RUN_LENGTH;
      findFractions(scanner);
      scanner.skipRuns();
      alignFractions(scanner);
    }
    convertFractions(scanner, digitCount);

    findIntegers(scanner, Math.min(maxIntegerDigits, MAX_COLUMN_INTEGER_DIGITS));
    scanner.convertRuns(scanner.scratch, maxIntegerDigits);
    scanner.addWeightedDigits(unit);
    applySigns(scanner);
    scanner.skipRuns();
  }

  /** Returns the number of fraction digits in one of the first lines, or 0 if none has any. */
  private static int guessFractionLength(ColumnScanner scanner) {
    for (int line = 0; line < Math.min(scanner.getLineCount(), MAX_GUESS_LINE_COUNT); line++) {
      long word = scanner.peekWord(line);
      int length = AsciiWords.countDigits(word);
      if (length <= AsciiWords.MAX_RUN_LENGTH && AsciiWords.getCharacter(word, length) == '.') {
        return length;
      }
    }
    return 0;
  }

  /** The run mask of a field without a point is 0, so that nothing is skipped. */
  private static void findFractions(ColumnScanner scanner) {
    scanner.findDigits();
    long[] runMasks = scanner.runMasks;
    for (int line = 0; line < scanner.getLineCount(); line++) {
      runMasks[line] &= matchZero(compareTerminator(scanner.words[line], runMasks[line], POINTS));
    }
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.mismatches[line] = getTerminatorMask(runMasks[line]) & EMPTY_RUN_TERMINATOR;
    }
  }

  /** Pads each fraction with zeros to 7 digits. */
  private static void alignFractions(ColumnScanner scanner) {
    scanner.extractDigits(scanner.values);
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.values[line] <<= Long.numberOfLeadingZeros(scanner.runMasks[line]);
    }
  }

  /** Converts fractions of {@code digitCount} digits to the scale. */
  private void convertFractions(ColumnScanner scanner, int digitCount) {
    if (digitCount > scale) {
      truncateFractions(scanner, (digitCount - scale) * Byte.SIZE);
    }
    scanner.convertDigits(scanner.values, Math.min(digitCount, scale));
    if (digitCount < scale) {
      multiplyValues(scanner, computePowerOfTen(scale - digitCount));
    }
  }

  private void truncateFractions(ColumnScanner scanner, int shift) {
    if (isExact) {
      long truncatedDigits = (1L << shift) - 1;
      for (int line = 0; line < scanner.getLineCount(); line++) {
        scanner.mismatches[line] |= scanner.values[line] & truncatedDigits;
      }
    }
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.values[line] >>>= shift;
    }
  }

  private static long computePowerOfTen(int exponent) {
    return exponent == 0 ? 1 : 10 * computePowerOfTen(exponent - 1);
  }

  private static void multiplyValues(ColumnScanner scanner, long factor) {
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.values[line] *= factor;
    }
  }

  private static void findIntegers(ColumnScanner scanner, int maxDigits) {
    scanner.findDigits();
    long invalidTerminators = (-1L << ((maxDigits + 1) * Byte.SIZE)) | EMPTY_RUN_TERMINATOR;
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.mismatches[line] |= getTerminatorMask(scanner.runMasks[line]) & invalidTerminators;
    }
  }

  /** Negates the values whose terminator is a minus, which then becomes part of the run. */
  private static void applySigns(ColumnScanner scanner) {
    long[] signs = scanner.scratch;
    long[] runMasks = scanner.runMasks;
    for (int line = 0; line < scanner.getLineCount(); line++) {
      signs[line] = matchZero(compareTerminator(scanner.words[line], runMasks[line], MINUS_SIGNS));
    }
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.values[line] = (scanner.values[line] ^ signs[line]) - signs[line];
    }
    for (int line = 0; line < scanner.getLineCount(); line++) {
      runMasks[line] |= (runMasks[line] << Byte.SIZE) & signs[line];
    }
    long delimiters = AsciiWords.repeatCharacter(scanner.delimiter);
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.mismatches[line] |=
          compareTerminator(scanner.words[line], runMasks[line], delimiters);
    }
  }
}
