package dev.gtflow.api.format;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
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
    FieldIndex row = createFieldIndex();
    row.locateFields(line);
    return IntStream.range(0, fields.length).mapToObj(row::readValue).toArray();
  }

  @Override
  FieldIndex createFieldIndex() {
    return new CsvFieldIndex(List.of(fields), delimiter);
  }

  @Override
  Object parseField(Text line, int fieldIndex) {
    Text row = CsvColumns.removePrefix(line);
    int prefixCount = CsvColumns.countPrefixColumns(line, row);
    CsvScanner scanner = new CsvScanner(row, delimiter, CsvColumns.isPadded(line, row));
    for (int column = 0; scanner.hasField(); column++) {
      scanner.advanceField();
      if (fieldIndex == (column < prefixCount ? CsvColumns.getFieldIndex(line, column) : column)) {
        return convertField(scanner.getField(), fields[fieldIndex]);
      }
    }
    return convertField(null, fields[fieldIndex]);
  }

  /** Spaces are part of a text, as RFC 4180 says, and are ignored around other values. */
  static Object convertField(@Nullable Text text, FieldSpec field) {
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
