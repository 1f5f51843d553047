package dev.gtflow.server.upstream;

import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.Arrays;

/** The records of one chunk with their hashes, from which each task takes its own. Immutable. */
final class IndexedRecords {
  /** Gives each record its hash. It is called for each index in ascending order. */
  interface Hasher {
    int computeHash(int index, RecordCursor record);
  }

  private final Bytes records;
  private final int[] hashes;

  /** The array index of each record's length prefix, and then that of the end. */
  private final int[] starts;

  IndexedRecords(Bytes records, int recordCount, Hasher hasher) {
    this.records = records;
    hashes = new int[recordCount];
    starts = new int[recordCount + 1];
    starts[0] = records.offset();
    RecordCursor record = new RecordCursor(records);
    for (int index = 0; record.advance(); index++) {
      hashes[index] = hasher.computeHash(index, record);
      starts[index + 1] = record.getOffset() + record.getLength();
    }
  }

  RecordSelector.Selection selectRecords(HashRange range) {
    int[] indexes = new int[hashes.length];
    int selectedCount = 0;
    long width = range.end() - range.start();
    for (int index = 0; index < hashes.length; index++) {
      // Without a branch, which could not be predicted.
      indexes[selectedCount] = index;
      long distance = Integer.toUnsignedLong(hashes[index] - (int) range.start());
      selectedCount += (int) ((distance - width) >>> (Long.SIZE - 1));
    }
    int[] selectedIndexes = Arrays.copyOf(indexes, selectedCount);
    int byteCount = 0;
    for (int index : selectedIndexes) {
      byteCount += starts[index + 1] - starts[index];
    }
    WireWriter selected = new WireWriter(byteCount);
    for (int index : selectedIndexes) {
      selected.writeRaw(records.array(), starts[index], starts[index + 1] - starts[index]);
    }
    return new RecordSelector.Selection(selected.toBytes(), index -> selectedIndexes[index]);
  }
}
