package dev.gtflow.api.text;

import static dev.gtflow.api.text.UnsignedSyntax.appendDigits;
import static dev.gtflow.api.text.UnsignedSyntax.hasOnlyDigits;

import dev.gtflow.api.codec.Text;
import java.math.BigInteger;
import java.util.Arrays;

/** A decimal, read as a fixed-point number. {@code unit} is 10 to the power of {@code scale}. */
record DecimalSyntax(int maxIntegerDigits, int scale, long unit) implements FieldSyntax {
  DecimalSyntax(int maxIntegerDigits, int scale) {
    this(maxIntegerDigits, scale, BigInteger.TEN.pow(scale).longValueExact());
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
    long integer = appendDigits(0, field, signLength, pointIndex);
    long magnitude = appendDigits(integer, field, pointIndex + 1, pointIndex + 1 + scale);
    return signLength == 0 ? magnitude : -magnitude;
  }

  /** Covers decimals with 1 to 7 characters on each side of the point. */
  @Override
  public void parseColumn(ColumnScanner scanner) {
    if (scale == 0 || scale > Long.BYTES) {
      Arrays.fill(scanner.mismatches, 1);
      return;
    }
    scanner.loadWords(scanner.positions);
    replaceSignsWithZeros(scanner);
    scanner.skipDigits();
    scanner.checkTerminators('.');
    scanner.checkLengths(scanner.scratch, maxIntegerDigits);
    scanner.convertIntegers(scanner.values);
    scanner.skipCharacter();
    scanner.loadWords(scanner.positions);
    scanner.skipDigits();

    alignFractions(scanner, (Long.BYTES - scale) * Byte.SIZE);
    scanner.convertDigits(scanner.words);
    combineParts(scanner, unit);
  }

  private static void replaceSignsWithZeros(ColumnScanner scanner) {
    for (int line = 0; line < scanner.getLineCount(); line++) {
      long sign = AsciiWords.matchFirstCharacter(scanner.words[line], '-');
      scanner.signs[line] = sign;
    }
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.words[line] += scanner.signs[line] & ('0' - '-');
      scanner.scratch[line] = scanner.positions[line] - scanner.signs[line];
    }
  }

  private static void alignFractions(ColumnScanner scanner, int shift) {
    long delimiters = AsciiWords.repeatCharacter(scanner.delimiter);
    for (int line = 0; line < scanner.getLineCount(); line++) {
      // An end bit of 1 is a point without digits after it.
      long endBit = scanner.endBits[line];
      scanner.mismatches[line] |=
          (endBit & 1) | AsciiWords.compareTerminator(scanner.words[line], endBit, delimiters);
    }
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.words[line] =
          AsciiWords.alignFraction(scanner.words[line], scanner.endBits[line], shift);
    }
  }

  private static void combineParts(ColumnScanner scanner, long unit) {
    for (int line = 0; line < scanner.getLineCount(); line++) {
      long magnitude = scanner.values[line] * unit + scanner.words[line];
      scanner.values[line] = (magnitude ^ scanner.signs[line]) - scanner.signs[line];
    }
  }
}
