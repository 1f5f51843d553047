package dev.gtflow.server.relay;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import java.util.ArrayList;
import java.util.List;

/**
 * The length-prefixed records of one HTTP request.
 *
 * @param sequence the producer's count of records before these
 * @param isContinuation whether these are a later slice of the request
 */
public record NumberedRecords(
    long sequence, int recordCount, Bytes records, boolean isContinuation) {
  public NumberedRecords(long sequence, int recordCount, Bytes records) {
    this(sequence, recordCount, records, /* isContinuation= */ false);
  }

  /**
   * Cuts the records after every {@code sliceBytes} or a little more. There is at least one slice.
   */
  public List<NumberedRecords> splitRecords(int sliceBytes) {
    List<NumberedRecords> slices = new ArrayList<>();
    NumberedRecords rest = this;
    while (rest.records.length() > sliceBytes) {
      RecordCursor cursor = new RecordCursor(rest.records);
      int count = 0;
      int length = 0;
      for (; length < sliceBytes && cursor.advance(); count++) {
        length = cursor.getOffset() + cursor.getLength() - rest.records.offset();
      }
      if (count == rest.recordCount) {
        break;
      }
      slices.add(
          new NumberedRecords(
              rest.sequence, count, rest.records.slice(0, length), rest.isContinuation));
      rest =
          new NumberedRecords(
              rest.sequence + count,
              rest.recordCount - count,
              rest.records.slice(length, rest.records.length() - length),
              /* isContinuation= */ true);
    }
    slices.add(rest);
    return slices;
  }
}
