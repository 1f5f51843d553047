package dev.gtflow.api.text;

import static dev.gtflow.api.codec.Words.getWord;
import static dev.gtflow.api.text.AsciiWords.convertDigits;
import static dev.gtflow.api.text.AsciiWords.findNonDigit;
import static dev.gtflow.api.text.UnsignedSyntax.appendDigits;
import static dev.gtflow.api.text.UnsignedSyntax.hasOnlyDigits;

import dev.gtflow.api.codec.Text;
import java.math.BigInteger;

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

  /** Covers decimals with exactly {@code scale} fraction digits. */
  @Override
  public int parseWords(Slot slot, int position, byte[] array, int lineEnd, long[] values) {
    if (scale == 0) {
      return NO_MATCH;
    }
    long head = getWord(array, position);
    int pointIndex = findNonDigit(head, 1);
    long tail = getWord(array, position + pointIndex);
    // Signs are unpredictable, so a minus becomes a leading zero without a branch.
    long signMask = (((head & 0xFF) ^ '-') - 1) >> 63;
    head += signMask & ('0' - '-');
    int integerDigitCount = pointIndex + (int) signMask;
    if (((head ^ '0') & 0xFF) > 9
        || integerDigitCount < 1
        || integerDigitCount > maxIntegerDigits
        || !AsciiWords.isFraction(tail, scale)) {
      return NO_MATCH;
    }
    long magnitude =
        convertDigits(head, pointIndex, maxIntegerDigits) * unit
            + convertDigits(tail >>> Byte.SIZE, scale, scale);
    return slot.finishField(
        (magnitude ^ signMask) - signMask,
        position + pointIndex + 1 + scale,
        array,
        lineEnd,
        values);
  }
}
