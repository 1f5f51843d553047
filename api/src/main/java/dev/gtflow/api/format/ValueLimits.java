package dev.gtflow.api.format;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.text.LineFormat;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;

/**
 * A component's {@link Range} or {@link Identifier} as plain data.
 *
 * @param isIdentifier whether the bounds are those of an identifier's length
 */
public record ValueLimits(long minimum, long maximum, boolean isIdentifier) {
  static final ValueLimits NONE = new ValueLimits(Long.MIN_VALUE, Long.MAX_VALUE, false);

  static ValueLimits readAnnotations(RecordComponent component, Schema.Kind kind) {
    Range range = component.getAnnotation(Range.class);
    Identifier identifier = component.getAnnotation(Identifier.class);
    boolean isInteger = kind == Schema.Kind.LONG || kind == Schema.Kind.INT;
    if (!isInteger && (range != null || component.isAnnotationPresent(Decimal.class))) {
      throw new IllegalArgumentException(
          "component \""
              + component.getName()
              + "\" has @Decimal or @Range, so it must be a long or an int");
    }
    if (identifier == null) {
      return range == null ? NONE : new ValueLimits(range.min(), range.max(), false);
    }
    if (kind != Schema.Kind.STRING) {
      throw new IllegalArgumentException(
          "component \""
              + component.getName()
              + "\" has @Identifier, so it must be a String or Text");
    }
    return new ValueLimits(1, identifier.maxLength(), true);
  }

  boolean containsValue(long value) {
    return value >= minimum && value <= maximum;
  }

  /** Returns {@code value}, which was parsed from {@code text}. */
  long checkNumber(long value, Text text, int scale) {
    if (!containsValue(value)) {
      throw InvalidRecordException.ofValue(
          text,
          value < minimum
              ? "is below " + BigDecimal.valueOf(minimum, scale).toPlainString()
              : "is above " + BigDecimal.valueOf(maximum, scale).toPlainString());
    }
    return value;
  }

  /** Returns {@code text}. */
  Text checkText(Text text) {
    if (isIdentifier && !LineFormat.isIdentifier(text, (int) maximum)) {
      throw InvalidRecordException.ofValue(
          text, "is not 1 to " + maximum + " characters of A-Z a-z 0-9 _ -");
    }
    return text;
  }
}
