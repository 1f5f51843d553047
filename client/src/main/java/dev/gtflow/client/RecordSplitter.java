package dev.gtflow.client;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.InvalidRecordException;
import dev.gtflow.api.format.SourceFormat;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/** Divides one file or request body into the records of a source of text. */
public final class RecordSplitter {
  /** Receives a record as a view that is valid only during the call. */
  @FunctionalInterface
  public interface RecordConsumer {
    /** {@code lineNumber} is that of the record's first line, counted from 1. */
    void acceptRecord(Text record, long lineNumber);
  }

  private RecordSplitter() {}

  /**
   * Splits a complete input.
   *
   * @throws InvalidRecordException if a CSV header does not match the format
   * @throws IllegalArgumentException at the first record above the size limit
   */
  public static void splitRecords(
      Bytes input, Optional<SourceFormat> format, RecordConsumer consumer) {
    LineSplitter.visitBytes(input, createVisitor(format, consumer));
  }

  /** Likewise splits a stream, passing on each record as soon as it has arrived. */
  public static void splitRecords(
      InputStream input, Optional<SourceFormat> format, RecordConsumer consumer)
      throws IOException {
    LineSplitter.visitStream(input, /* requiresLineEnd= */ false, createVisitor(format, consumer));
  }

  /**
   * Splits a stream that may have been cut off, such as a file that is still being written.
   *
   * @throws UnterminatedLineException after all other records, if the last line has no line end
   */
  public static void splitTerminatedRecords(
      InputStream input, Optional<SourceFormat> format, RecordConsumer consumer)
      throws IOException {
    LineSplitter.visitStream(input, /* requiresLineEnd= */ true, createVisitor(format, consumer));
  }

  private static LineSplitter.LineVisitor createVisitor(
      Optional<SourceFormat> format, RecordConsumer consumer) {
    if (format.isPresent() && format.get().syntax() == SourceFormat.Syntax.CSV) {
      return new CsvRowJoiner(
          format.get().delimiter(), new CsvHeaderReader(format.get(), consumer));
    }
    return (line, hasCarriageReturn, lineNumber) -> {
      if (line.getLength() > 0) {
        consumer.acceptRecord(line, lineNumber);
      }
    };
  }
}
