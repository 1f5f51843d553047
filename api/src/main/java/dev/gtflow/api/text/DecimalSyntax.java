package dev.gtflow.api.text;

import static dev.gtflow.api.text.AsciiWords.compareTerminator;
import static dev.gtflow.api.text.AsciiWords.getTerminatorMask;
import static dev.gtflow.api.text.AsciiWords.matchZero;
import static dev.gtflow.api.text.UnsignedSyntax.appendDigits;
import static dev.gtflow.api.text.UnsignedSyntax.hasOnlyDigits;

import dev.gtflow.api.codec.Text;
import java.math.BigInteger;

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

  private static final long EMPTY_RUN_TERMINATOR = 0xFF;
  private static final long POINTS = AsciiWords.repeatCharacter('.');
  private static final long MINUS_SIGNS = AsciiWords.repeatCharacter('-');

  DecimalSyntax(int maxIntegerDigits, int scale, boolean isExact) {
    this(maxIntegerDigits, scale, isExact, BigInteger.TEN.pow(scale).longValueExact());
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
    findFractions(scanner);
    scanner.skipRuns();
    convertFractions(scanner, Math.min(scale, AsciiWords.MAX_RUN_LENGTH));
    if (scale > AsciiWords.MAX_RUN_LENGTH) {
      multiplyValues(scanner, unit / AsciiWords.MAX_RUN_WEIGHT);
    }

    findIntegers(scanner, Math.min(maxIntegerDigits, MAX_COLUMN_INTEGER_DIGITS));
    scanner.convertRuns(scanner.scratch, maxIntegerDigits);
    scanner.addWeightedDigits(unit);
    applySigns(scanner);
    scanner.skipRuns();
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

  private void convertFractions(ColumnScanner scanner, int digitCount) {
    scanner.extractDigits(scanner.values);
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.values[line] <<= Long.numberOfLeadingZeros(scanner.runMasks[line]);
    }
    int shift = (AsciiWords.MAX_RUN_LENGTH - digitCount) * Byte.SIZE;
    if (isExact) {
      long truncatedDigits = (1L << shift) - 1;
      for (int line = 0; line < scanner.getLineCount(); line++) {
        scanner.mismatches[line] |= scanner.values[line] & truncatedDigits;
      }
    }
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.values[line] >>>= shift;
    }
    scanner.convertDigits(scanner.values, digitCount);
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
