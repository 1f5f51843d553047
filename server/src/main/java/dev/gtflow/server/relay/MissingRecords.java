package dev.gtflow.server.relay;

import dev.gtflow.protocol.wire.Bytes;
import java.util.BitSet;

/**
 * The records of one producer that a failed relay had accepted, but no partition has stored. The
 * client has no response for them, so it repeats them.
 *
 * @param firstSequence where the first interrupted request starts
 * @param bits a bit for each record from there on
 */
record MissingRecords(long firstSequence, Bytes bits) {
  static MissingRecords create(long firstSequence, BitSet indexes) {
    return new MissingRecords(firstSequence, Bytes.wrap(indexes.toByteArray()));
  }

  BitSet getIndexes() {
    return BitSet.valueOf(bits.asByteBuffer());
  }

  MissingRecords mergeWith(MissingRecords other) {
    if (other.firstSequence < firstSequence) {
      return other.mergeWith(this);
    }
    BitSet indexes = getIndexes();
    int offset = Math.toIntExact(other.firstSequence - firstSequence);
    other.getIndexes().stream().forEach(index -> indexes.set(offset + index));
    return create(firstSequence, indexes);
  }

  MissingRecords removeBefore(long sequence) {
    BitSet indexes = getIndexes();
    int removedCount = Math.toIntExact(sequence - firstSequence);
    return create(sequence, indexes.get(removedCount, Math.max(removedCount, indexes.length())));
  }
}
