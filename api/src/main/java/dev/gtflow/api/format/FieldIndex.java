package dev.gtflow.api.format;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The fast path of decoding: it locates a line's fields, and then converts each without boxing. The
 * conversions run in declaration order, so their branches are predictable whatever the line's
 * order. After any {@link InvalidRecordException}, the {@link RecordParser} decides. Not
 * thread-safe.
 */
abstract sealed class FieldIndex permits JsonFieldIndex, CsvFieldIndex {
  /** Sends a line to the parser. It has no stack trace, and never leaves the package. */
  static InvalidRecordException createFallback() {
    return new InvalidRecordException("the line needs the general parser");
  }

  final FieldSpec[] fields;
  final int[] starts;

  /** Equal to the start for an empty range, and for a field that needs {@link #readValue}. */
  final int[] ends;

  byte[] array = {};
  private final boolean allowsLeadingZeros;
  private final ValueLimits[] limits;

  FieldIndex(List<FieldSpec> fields, boolean allowsLeadingZeros) {
    this.fields = fields.toArray(FieldSpec[]::new);
    this.allowsLeadingZeros = allowsLeadingZeros;
    limits =
        fields.stream().map(field -> field.unwrapOptional().limits()).toArray(ValueLimits[]::new);
    starts = new int[fields.size()];
    ends = new int[fields.size()];
  }

  /** Locates all fields, and validates the rest of the line. */
  abstract void locateFields(Text line);

  /** Returns a field as {@link RecordParser#parseFields} does. */
  abstract Object readValue(int index);

  /** Returns a field's text if that needs no conversion, and otherwise null. */
  abstract @Nullable Text findPlainText(int index);

  /** Converts a result of {@link #findPlainText}. */
  String convertPlainText(Text text) {
    return text.toString();
  }

  final void validateFields() {
    for (int index = 0; index < fields.length; index++) {
      FieldSpec field = fields[index];
      switch (field.kind()) {
        case LONG -> readLong(index, field.scale());
        case INT -> readInt(index, field.scale());
        case STRING -> readText(index);
        default -> readObject(index, field.unwrapOptional(), field.isOptional());
      }
    }
  }

  final long readLong(int index, int scale) {
    long value = parsePlainNumber(index, scale);
    return value != PlainNumbers.NOT_PLAIN ? value : (Long) readValue(index);
  }

  final int readInt(int index, int scale) {
    long value = parsePlainNumber(index, scale);
    return value == (int) value ? (int) value : (Integer) readValue(index);
  }

  final Text readText(int index) {
    Text text = findPlainText(index);
    return text != null ? limits[index].checkText(text) : (Text) readValue(index);
  }

  final String readString(int index) {
    Text text = findPlainText(index);
    return text != null
        ? convertPlainText(limits[index].checkText(text))
        : readValue(index).toString();
  }

  /** Like {@link #readValue}, for a field that is {@code element} or an optional one. */
  final Object readObject(int index, FieldSpec element, boolean isOptional) {
    Object value = null;
    if (element.kind() == Schema.Kind.STRING) {
      Text text = findPlainText(index);
      value = text != null ? limits[index].checkText(text) : null;
    } else if (element.kind() == Schema.Kind.LONG) {
      long number = parsePlainNumber(index, element.scale());
      value = number != PlainNumbers.NOT_PLAIN ? number : null;
    } else if (element.kind() == Schema.Kind.INT) {
      long number = parsePlainNumber(index, element.scale());
      value = number == (int) number ? (int) number : null;
    } else if (element.kind() == Schema.Kind.DOUBLE) {
      double number =
          PlainNumbers.parseDouble(array, starts[index], ends[index], allowsLeadingZeros);
      value = Double.isNaN(number) ? null : number;
    } else if (element.kind() == Schema.Kind.INSTANT) {
      Text text = findPlainText(index);
      value = text != null ? ValueParser.findUtcTime(text) : null;
    }
    if (value == null) {
      return readValue(index);
    }
    return isOptional ? Optional.of(value) : value;
  }

  final void setArray(byte[] lineArray) {
    // Consecutive lines share an array; skipping the store avoids the GC write barrier.
    if (array != lineArray) {
      array = lineArray;
    }
  }

  private long parsePlainNumber(int index, int scale) {
    long value =
        PlainNumbers.parseNumber(array, starts[index], ends[index], scale, allowsLeadingZeros);
    return limits[index].containsValue(value) ? value : PlainNumbers.NOT_PLAIN;
  }
}
