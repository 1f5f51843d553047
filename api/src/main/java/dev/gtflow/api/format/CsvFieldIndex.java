package dev.gtflow.api.format;

import dev.gtflow.api.codec.Text;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Locates the fields of a CSV row. */
final class CsvFieldIndex extends FieldIndex {
  private final int delimiter;

  /** The fields with doubled quotes, which are no range of the row. */
  private final @Nullable Text[] unescapedFields;

  CsvFieldIndex(List<FieldSpec> fields, int delimiter) {
    super(fields, /* allowsLeadingZeros= */ true);
    this.delimiter = delimiter;
    unescapedFields = new Text[fields.size()];
  }

  @Override
  void locateFields(Text line) {
    Text row = CsvColumns.removePrefix(line);
    ScalarParser.requireUtf8(row);
    setArray(row.getArray());
    Arrays.fill(ends, -1);
    Arrays.fill(unescapedFields, null);
    int prefixCount = CsvColumns.countPrefixColumns(line, row);
    int column = 0;
    for (CsvScanner scanner = new CsvScanner(row, delimiter, CsvColumns.isPadded(line, row));
        scanner.hasField();
        column++) {
      scanner.advanceField();
      int index = column < prefixCount ? CsvColumns.getFieldIndex(line, column) : column;
      // As in CsvParser.parseField, a field's first column decides.
      if (index >= 0 && index < fields.length && ends[index] < 0) {
        starts[index] = scanner.getFieldStart();
        ends[index] = scanner.getFieldEnd();
        if (scanner.hasEscapes()) {
          unescapedFields[index] = scanner.getField();
          ends[index] = starts[index];
        }
      }
    }
    int expectedCount = prefixCount > 0 ? prefixCount : fields.length;
    if (column != expectedCount) {
      throw new InvalidRecordException(
          "expected %s columns with delimiter '%c', got %s"
              .formatted(expectedCount, delimiter, column));
    }
  }

  @Override
  Object readValue(int index) {
    Text text = unescapedFields[index];
    if (text == null && ends[index] >= 0) {
      text = Text.wrap(array, starts[index], ends[index] - starts[index]);
    }
    return CsvParser.convertField(text, fields[index]);
  }

  @Override
  @Nullable Text findPlainText(int index) {
    return starts[index] < ends[index]
        ? Text.wrap(array, starts[index], ends[index] - starts[index])
        : null;
  }
}
