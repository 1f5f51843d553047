package dev.gtflow.client;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.CsvColumns;
import dev.gtflow.api.format.SourceFormat;
import dev.gtflow.protocol.wire.RecordCursor;
import org.jspecify.annotations.Nullable;

/** Consumes the header rows of one CSV input, and marks the other rows with their columns. */
final class CsvHeaderReader implements RecordSplitter.RecordConsumer {
  private final SourceFormat format;
  private final RecordSplitter.RecordConsumer consumer;
  private @Nullable CsvColumns columns;

  CsvHeaderReader(SourceFormat format, RecordSplitter.RecordConsumer consumer) {
    this.format = format;
    this.consumer = consumer;
  }

  @Override
  public void acceptRecord(Text row, long lineNumber) {
    if (format.hasHeader() && (columns == null || columns.isHeader(row))) {
      columns = CsvColumns.parseHeader(format, row);
      return;
    }
    if (columns == null) {
      columns = CsvColumns.requireDeclaredOrder(format, row);
    }
    Text record = columns.addPrefix(row);
    if (record.getLength() > RecordCursor.MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "line %d, with %d bytes for its column order, is longer than the limit of %d bytes"
              .formatted(
                  lineNumber, record.getLength() - row.getLength(), RecordCursor.MAX_RECORD_BYTES));
    }
    consumer.acceptRecord(record, lineNumber);
  }
}
