package dev.gtflow.api.format;

import dev.gtflow.api.codec.Text;
import java.util.Optional;

/** Checks lines as a job's decoder does, except for the record's constructor. Not thread-safe. */
public final class LineValidator {
  private final SourceFormat format;
  private final RecordParser parser;
  private final FieldIndex fieldIndex;

  public LineValidator(SourceFormat format) {
    this.format = format;
    parser = format.createParser();
    fieldIndex = parser.createFieldIndex();
  }

  /** Returns the reason why {@code line} becomes a dead letter, if any. */
  public Optional<String> findError(Text line) {
    try {
      fieldIndex.locateFields(line);
      fieldIndex.validateFields();
      return Optional.empty();
    } catch (InvalidRecordException e) {
      return format.isBlankLine(line) || format.findMark(line).isPresent()
          ? Optional.empty()
          : parser.findError(line);
    }
  }
}
