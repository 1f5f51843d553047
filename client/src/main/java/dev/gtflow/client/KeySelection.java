package dev.gtflow.client;

import dev.gtflow.api.internal.graph.KeyExtractor;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeTable;
import dev.gtflow.protocol.read.EncodedChunk;
import dev.gtflow.protocol.read.RecordAttributes;
import dev.gtflow.protocol.wire.RecordCursor;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The hashes that a reader reads in one generation. A record's position among them depends only on
 * what is stored with it, so readers of disjoint hashes together get each record once.
 *
 * @param startPartitions those that had the hashes when the reader began
 */
record KeySelection(RangeTable<Boolean> selectedHashes, RangeTable<Integer> startPartitions) {
  /** 2^32 divided by the golden ratio, whose multiples are evenly spread. */
  private static final int SPREAD_MULTIPLIER = 0x9E3779B9;

  /** Selects nothing yet, and counts no partition as created after the reader began. */
  static KeySelection createEmpty() {
    return new KeySelection(new RangeTable<>(false), new RangeTable<>(Integer.MAX_VALUE));
  }

  boolean overlaps(HashRange range) {
    return selectedHashes.hasValue(range, isSelected -> isSelected);
  }

  boolean containsRange(HashRange range) {
    return !selectedHashes.hasValue(range, isSelected -> !isSelected);
  }

  /** Returns the selected parts of {@code range}. */
  List<HashRange> listSelectedRanges(HashRange range) {
    return selectedHashes.listPieces(range).stream()
        .filter(RangeTable.Piece::value)
        .map(RangeTable.Piece::range)
        .toList();
  }

  boolean isCreatedAfterStart(TaskId task, HashRange range) {
    return task.partition() > startPartitions.getValue((int) range.start());
  }

  /** Returns whether the chunk may have ordered keys of other readers, and does not say which. */
  boolean isIndivisible(HashRange range, EncodedChunk chunk) {
    return chunk.attributes().kind() == RecordAttributes.Kind.UNKNOWN && !containsRange(range);
  }

  /**
   * Returns the indexes of the records that belong to other readers. Unordered records are spread
   * by their offsets, and indivisible ones belong to the reader of the partition's first hash.
   */
  BitSet findForeignRecords(HashRange range, EncodedChunk chunk) {
    if (containsRange(range)) {
      return new BitSet();
    }
    int[] hashes = computeHashes(range, chunk);
    long[] selectedWords = new long[(hashes.length + Long.SIZE - 1) / Long.SIZE];
    for (HashRange selected : listSelectedRanges(range)) {
      for (int index = 0; index < hashes.length; index++) {
        // Both differences are negative for a selected hash. A branch would be unpredictable.
        long hash = Integer.toUnsignedLong(hashes[index]);
        long bit = ((selected.start() - 1 - hash) & (hash - selected.end())) >>> (Long.SIZE - 1);
        selectedWords[index / Long.SIZE] |= bit << (index % Long.SIZE);
      }
    }
    BitSet foreign = BitSet.valueOf(selectedWords);
    foreign.flip(0, hashes.length);
    return foreign;
  }

  static int[] computeHashes(HashRange range, EncodedChunk chunk) {
    RecordAttributes attributes = chunk.attributes();
    IntUnaryOperator hashGetter =
        switch (attributes.kind()) {
          case HASHED -> attributes::getHash;
          case KEY_FIELD -> createLineHasher(chunk);
          case UNORDERED -> index -> spreadOffset(range, chunk.firstOffset() + index);
          case UNKNOWN -> index -> (int) range.start();
        };
    int[] hashes = new int[chunk.recordCount()];
    for (int index = 0; index < hashes.length; index++) {
      int hash = hashGetter.applyAsInt(index);
      // No reader that skips the partition could get such a record.
      hashes[index] = range.containsHash(hash) ? hash : (int) range.start();
    }
    return hashes;
  }

  /** The result must be called once for each index, in ascending order. */
  private static IntUnaryOperator createLineHasher(EncodedChunk chunk) {
    RecordAttributes.KeyField field = chunk.attributes().keyField();
    KeyExtractor extractor =
        SourceKeyRule.ofField((char) field.delimiter(), field.index()).createKeyExtractor();
    RecordCursor line = new RecordCursor(chunk.decode().records());
    return index -> {
      line.advance();
      return extractor.computeRoutingHash(line.getArray(), line.getOffset(), line.getLength());
    };
  }

  /** Saved cursors depend on this function, so it must never change. */
  static int spreadOffset(HashRange range, long offset) {
    long fraction = Integer.toUnsignedLong((int) offset * SPREAD_MULTIPLIER);
    return (int) (range.start() + ((fraction * (range.end() - range.start())) >>> Integer.SIZE));
  }
}
