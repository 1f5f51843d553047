package dev.gtflow.api.format;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Parses a CSV row, with or without the prefix of {@link CsvColumns}, into a record's fields. */
final class CsvParser extends RecordParser {
  private final FieldSpec[] fields;
  private final int delimiter;

  CsvParser(SourceFormat format) {
    fields = format.fields().toArray(FieldSpec[]::new);
    delimiter = format.delimiter();
  }

  @Override
  Object[] parseFields(Text line) {
    Text row = CsvColumns.removePrefix(line);
    ScalarParser.requireUtf8(row);
    int prefixCount = CsvColumns.countPrefixColumns(line, row);
    Object[] values = new Object[fields.length];
    int column = 0;
    for (CsvScanner scanner = new CsvScanner(row, delimiter); scanner.hasField(); column++) {
      Text text = scanner.readField();
      int index = column < prefixCount ? CsvColumns.getFieldIndex(line, column) : column;
      // As in parseField, a field's first column decides.
      if (index >= 0 && index < fields.length && values[index] == null) {
        values[index] = text;
      }
    }
    int expectedCount = prefixCount > 0 ? prefixCount : fields.length;
    if (column != expectedCount) {
      throw new InvalidRecordException(
          "expected %s columns with delimiter '%c', got %s"
              .formatted(expectedCount, delimiter, column));
    }
    for (int index = 0; index < fields.length; index++) {
      values[index] = convertField((Text) values[index], fields[index]);
    }
    return values;
  }

  @Override
  Object parseField(Text line, int fieldIndex) {
    Text row = CsvColumns.removePrefix(line);
    int prefixCount = CsvColumns.countPrefixColumns(line, row);
    CsvScanner scanner = new CsvScanner(row, delimiter);
    for (int column = 0; scanner.hasField(); column++) {
      Text text = scanner.readField();
      if (fieldIndex == (column < prefixCount ? CsvColumns.getFieldIndex(line, column) : column)) {
        return convertField(text, fields[fieldIndex]);
      }
    }
    return convertField(null, fields[fieldIndex]);
  }

  /** Spaces are part of a text, as RFC 4180 says, and are ignored around other values. */
  private static Object convertField(@Nullable Text text, FieldSpec field) {
    if (text == null) {
      if (field.isOptional()) {
        return Optional.empty();
      }
      throw new InvalidRecordException("field \"" + field.name() + "\" is missing");
    }
    FieldSpec scalar = field.unwrapOptional();
    Text value = scalar.kind() == Schema.Kind.STRING ? text : trimSpaces(text);
    try {
      if (!field.isOptional()) {
        return ScalarParser.parseScalar(value, scalar);
      }
      return value.getLength() == 0
          ? Optional.empty()
          : Optional.of(ScalarParser.parseScalar(value, scalar));
    } catch (InvalidRecordException e) {
      throw e.addFieldName(field.name());
    }
  }

  private static Text trimSpaces(Text text) {
    int start = 0;
    int end = text.getLength();
    while (start < end && text.getByte(start) == ' ') {
      start++;
    }
    while (start < end && text.getByte(end - 1) == ' ') {
      end--;
    }
    return end - start == text.getLength() ? text : text.slice(start, end);
  }
}
