package dev.gtflow.server.relay;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Where the records of one request were sent. With the partitions' positions, a relay's successor
 * can tell from this which of them are stored.
 *
 * @param groupId the generation of the source that the partitions belong to
 * @param targets a varint for each record from {@code firstSequence} on: its partition plus one, or
 *     0 if it was stored already
 * @param endCounts for each of {@code partitions}, the length of the relay's stream after these
 *     records, or 0 once a successor has noted those that are missing
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Transfer(
    long number,
    String producerId,
    long firstSequence,
    int groupId,
    Bytes targets,
    int[] partitions,
    long[] endCounts) {
  /** The records for the partition at {@code index} of {@code partitions}. */
  record Part(Transfer transfer, int index) {
    int getPartition() {
      return transfer.partitions[index];
    }

    long getEndCount() {
      return transfer.endCounts[index];
    }

    /** Returns the indexes of the records that a stream of {@code storedCount} records lacks. */
    BitSet findMissingRecords(long storedCount) {
      BitSet indexes = new BitSet();
      WireReader reader = new WireReader(transfer.targets);
      for (int recordIndex = 0; reader.hasRemaining(); recordIndex++) {
        indexes.set(recordIndex, reader.readVarInt() == getPartition() + 1);
      }
      int recordIndex = 0;
      for (long count = getEndCount() - indexes.cardinality();
          count < Math.min(storedCount, getEndCount());
          count++) {
        recordIndex = indexes.nextSetBit(recordIndex);
        indexes.clear(recordIndex);
      }
      return indexes;
    }
  }

  List<Part> listOpenParts() {
    List<Part> parts = new ArrayList<>(partitions.length);
    for (int index = 0; index < partitions.length; index++) {
      if (endCounts[index] > 0) {
        parts.add(new Part(this, index));
      }
    }
    return parts;
  }
}
