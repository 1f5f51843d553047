package dev.gtflow.api.text;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.TextBatch;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses and validates lines of one {@link LineFormat}. It is reusable and not thread-safe.
 *
 * <p>Lines that come straight from a source or a channel are parsed a batch at a time, which is
 * several times faster than other text.
 */
public final class FieldReader {
  private static final int MIN_BATCH_SIZE = 8;

  /** The row for a line that is parsed alone. */
  private static final int SINGLE_ROW = TextBatch.MAX_SIZE;

  private static final int ROW_COUNT = ColumnScanner.COLUMN_LENGTH;

  private final List<FieldSyntax> syntaxes;
  private final ColumnScanner scanner;

  /** One column for each field. The rows are the lines of the scanner's batch. */
  private final long[] values;

  private final boolean[] isInvalid = new boolean[SINGLE_ROW + 1];
  private @Nullable TextBatch previousBatch;
  private byte[] array = {};
  private int row;

  FieldReader(char delimiter, List<FieldSyntax> syntaxes) {
    this.syntaxes = syntaxes;
    scanner = new ColumnScanner(delimiter);
    values = new long[syntaxes.size() * ROW_COUNT];
  }

  /**
   * Returns whether {@code line} has exactly the format's fields, all valid. Only then do the
   * getters return its values.
   */
  public boolean parseLine(Text line) {
    // Consecutive lines share an array; skipping the store avoids the GC write barrier.
    if (array != line.getArray()) {
      array = line.getArray();
    }
    if (line instanceof TextBatch.Element element
        && (element.getBatch() == scanner.getBatch() || tryParseBatch(element))) {
      row = element.getIndex();
      return !isInvalid[row];
    }
    return parseSingleLine(line.getOffset(), line.getOffset() + line.getLength());
  }

  public long get(LineFormat.NumberField field) {
    return getValue(field.index());
  }

  /** Returns a view of the line. */
  public Text get(LineFormat.TextField field) {
    long range = getValue(field.index());
    return Text.wrap(array, (int) (range >>> Integer.SIZE), (int) range);
  }

  public long getOrDefault(LineFormat.OptionalField field, long defaultValue) {
    long value = getValue(field.index());
    // Empty fields are unpredictable, so the choice has no branch.
    return value ^ ((value ^ defaultValue) & AsciiWords.matchZero(value ^ OptionalSyntax.EMPTY));
  }

  private long getValue(int fieldIndex) {
    return values[fieldIndex * ROW_COUNT + row];
  }

  private boolean parseSingleLine(int lineStart, int lineEnd) {
    row = SINGLE_ROW;
    isInvalid[row] = false;
    int position = lineEnd;
    for (int index = syntaxes.size() - 1; index >= 0; index--) {
      position = parseField(index, row, lineStart, position);
    }
    return position == lineStart - 1 && !isInvalid[row];
  }

  /**
   * Waits for a batch's first line or its second one in a row, so that scattered lines do not each
   * cost a batch.
   */
  private boolean tryParseBatch(TextBatch.Element element) {
    TextBatch batch = element.getBatch();
    if ((batch != previousBatch && element.getIndex() > 0) || batch.getSize() < MIN_BATCH_SIZE) {
      previousBatch = batch;
      return false;
    }
    Arrays.fill(isInvalid, false);
    scanner.beginBatch(batch);
    for (int index = syntaxes.size() - 1; index >= 0; index--) {
      scanner.beginField(index == 0);
      syntaxes.get(index).parseColumn(scanner);
      scanner.finishField();
      System.arraycopy(scanner.values, 0, values, index * ROW_COUNT, batch.getSize());
      for (int line = scanner.findMismatch(0); line >= 0; line = scanner.findMismatch(line + 1)) {
        scanner.positions[line] =
            parseField(index, line, batch.getStart(line), (int) scanner.fieldEnds[line]);
      }
    }
    for (int line = 0; line < batch.getSize(); line++) {
      if (scanner.positions[line] != batch.getStart(line) - 1) {
        isInvalid[line] = true;
      }
    }
    return true;
  }

  /** Parses one field with its scalar parser, and returns the index of the delimiter before it. */
  private int parseField(int fieldIndex, int line, int lineStart, int fieldEnd) {
    int fieldStart = TextSyntax.findFieldStart(array, lineStart, fieldEnd, scanner.delimiter);
    long value =
        fieldEnd < lineStart
            ? FieldSyntax.INVALID
            : syntaxes
                .get(fieldIndex)
                .parseScalar(TextSyntax.trimSpaces(array, fieldStart, fieldEnd));
    values[fieldIndex * ROW_COUNT + line] = value;
    isInvalid[line] |= value == FieldSyntax.INVALID;
    return fieldStart - 1;
  }
}
