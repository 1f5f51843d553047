package dev.gtflow.api.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.stream.LongStream;

/** Converts decimal numbers, and refuses those that the field's type would change. */
final class NumberParser {
  /** Any number of so many digits fits in a long. */
  static final int MAX_DIGITS = 18;

  static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(MAX_DIGITS + 1).toArray();

  /** BigDecimal needs quadratic time. */
  private static final int MAX_LENGTH = 1000;

  static final long MAX_EXACT_DOUBLE = 1L << 53;

  private final Text text;
  private final boolean isNegative;
  private long digits;
  private int integerDigitCount;
  private int fractionDigitCount;

  private NumberParser(Text text) {
    this.text = text;
    isNegative = text.getLength() > 0 && text.getByte(0) == '-';
  }

  static long parseLong(Text text, FieldSpec field) {
    return field.limits().checkNumber(parseScaled(text, field), text, field.scale());
  }

  private static long parseScaled(Text text, FieldSpec field) {
    NumberParser number = new NumberParser(text);
    if (!number.scanPlainForm()
        || number.integerDigitCount + field.scale() > MAX_DIGITS
        || (number.fractionDigitCount > field.scale() && !field.isTruncated())) {
      return scaleExactly(text, field);
    }
    int exponent = field.scale() - number.fractionDigitCount;
    long magnitude =
        exponent >= 0
            ? number.digits * POWERS_OF_TEN[exponent]
            : number.digits / POWERS_OF_TEN[-exponent];
    return number.isNegative ? -magnitude : magnitude;
  }

  static int parseInt(Text text, FieldSpec field) {
    long value = parseLong(text, field);
    if (value != (int) value) {
      throw createRangeError(text, field.kind());
    }
    return (int) value;
  }

  static double parseDouble(Text text) {
    NumberParser number = new NumberParser(text);
    double magnitude;
    if (number.scanPlainForm() && number.digits <= MAX_EXACT_DOUBLE) {
      // Both operands are exact, so the quotient is correctly rounded.
      magnitude = (double) number.digits / (double) POWERS_OF_TEN[number.fractionDigitCount];
    } else {
      boolean isZero = parseBigDecimal(text).signum() == 0;
      magnitude = Math.abs(Double.parseDouble(text.toString()));
      if (Double.isInfinite(magnitude) || (magnitude == 0 && !isZero)) {
        throw createRangeError(text, Schema.Kind.DOUBLE);
      }
    }
    return number.isNegative ? -magnitude : magnitude;
  }

  /** Returns whether the text is {@code -?[0-9]+(\.[0-9]*)?} with at most 18 digits. */
  private boolean scanPlainForm() {
    int start = isNegative ? 1 : 0;
    int end = appendDigits(start);
    integerDigitCount = end - start;
    if (end < text.getLength() && text.getByte(end) == '.') {
      start = end + 1;
      end = appendDigits(start);
      fractionDigitCount = end - start;
    }
    return end == text.getLength()
        && integerDigitCount > 0
        && integerDigitCount + fractionDigitCount <= MAX_DIGITS;
  }

  private int appendDigits(int start) {
    int index = start;
    for (; index < text.getLength() && isDigit(text.getByte(index)); index++) {
      digits = digits * 10 + (text.getByte(index) - '0');
    }
    return index;
  }

  static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  private static long scaleExactly(Text text, FieldSpec field) {
    BigDecimal value = parseBigDecimal(text);
    if (value.signum() == 0) {
      return 0;
    }
    // Rescaling takes time in proportion to the exponent, so the magnitude is checked first.
    long digitCount = (long) value.precision() - value.scale() + field.scale();
    if (digitCount > MAX_DIGITS + 1) {
      throw createRangeError(text, field.kind());
    }
    BigDecimal truncated =
        digitCount <= 0 ? BigDecimal.ZERO : value.setScale(field.scale(), RoundingMode.DOWN);
    if (!field.isTruncated() && truncated.compareTo(value) != 0) {
      throw InvalidRecordException.ofValue(
          text,
          field.scale() == 0
              ? "is not an integer"
              : "has more than " + field.scale() + " fraction digits");
    }
    if (truncated.unscaledValue().bitLength() >= Long.SIZE) {
      throw createRangeError(text, field.kind());
    }
    return truncated.unscaledValue().longValue();
  }

  private static BigDecimal parseBigDecimal(Text text) {
    if (text.getLength() > MAX_LENGTH) {
      throw InvalidRecordException.ofValue(
          text, "exceeds the limit of " + MAX_LENGTH + " characters for a number");
    }
    try {
      // Latin-1 has no digits other than those of ASCII.
      return new BigDecimal(
          new String(text.getArray(), text.getOffset(), text.getLength(), ISO_8859_1));
    } catch (NumberFormatException e) {
      throw InvalidRecordException.ofValue(text, "is not a number");
    }
  }

  private static InvalidRecordException createRangeError(Text text, Schema.Kind kind) {
    return InvalidRecordException.ofValue(
        text, "is outside the range of " + kind.name().toLowerCase(Locale.ROOT));
  }
}
