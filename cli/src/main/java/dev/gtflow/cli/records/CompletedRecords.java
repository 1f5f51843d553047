package dev.gtflow.cli.records;

import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.net.RequestException;
import java.util.zip.CRC32C;

/**
 * Recognizes the records of a run that was killed after it had released its producer id, which the
 * source can no longer compare.
 */
final class CompletedRecords {
  private final StreamPosition completed;
  private final CRC32C checksum = new CRC32C();
  private long recordCount;

  CompletedRecords(StreamPosition completed) {
    this.completed = completed;
  }

  /** Returns whether the record must be sent. */
  boolean addRecord(byte[] array, int offset, int length) {
    checksum.update(array, offset, length);
    checksum.update('\n');
    if (++recordCount == completed.recordCount() && !getPosition().equals(completed)) {
      throw createMismatchError();
    }
    return recordCount > completed.recordCount();
  }

  void requireAllRepeated() {
    if (recordCount < completed.recordCount()) {
      throw createMismatchError();
    }
  }

  StreamPosition getPosition() {
    return new StreamPosition(recordCount, (int) checksum.getValue());
  }

  private RequestException createMismatchError() {
    return new RequestException(
        ProducerErrors.INPUT_MISMATCH,
        "the input differs from the " + completed.recordCount() + " stored records");
  }
}
