package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One key's map that has outgrown a {@link MapBucket}. Linear hashing splits or merges one bucket
 * at a time, so no operation takes time or memory in proportion to the map.
 */
final class BucketTable {
  private static final int MAX_ENTRIES_PER_BUCKET = 32;
  private static final int MAX_BYTES_PER_BUCKET = 1024;
  private static final int TABLE_BYTES = 160;
  private static final int NO_SNAPSHOT = -1;

  private final List<byte[]> buckets = new ArrayList<>();
  private final BitSet changedBuckets = new BitSet();
  private final ToIntFunction<Text> hasher;
  private final CellSpiller spiller;
  private int spillIndex;
  private long entryCount;
  private long presentCount;
  private long usedBytes;
  private long heapBytes = TABLE_BYTES;

  /** The first bucket that the snapshot lacks. A split moves entries only to a later bucket. */
  private int snapshotIndex = NO_SNAPSHOT;

  BucketTable(byte[] bucket, ToIntFunction<Text> hasher, CellSpiller spiller) {
    this.spiller = spiller;
    this.hasher = hasher;
    buckets.add(bucket);
    addToTotals(bucket, 1);
    changedBuckets.set(0);
  }

  /** Returns whether buckets with these totals are too slow to scan or to shift. */
  static boolean isOverloaded(long entryCount, long byteCount, long bucketCount) {
    return entryCount > bucketCount * MAX_ENTRIES_PER_BUCKET
        || (byteCount > bucketCount * MAX_BYTES_PER_BUCKET && entryCount > bucketCount);
  }

  List<byte[]> getBuckets() {
    return buckets;
  }

  long getPresentCount() {
    return presentCount;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  byte[] getBucket(int hash) {
    return buckets.get(computeIndex(hash));
  }

  void putEntry(Text key, int hash, @Nullable Text value, boolean isChange) {
    int index = computeIndex(hash);
    boolean wasSpilled = MapBucket.isStub(buckets.get(index));
    setBucket(index, MapBucket.putEntry(takeBucket(index), key, hash, value, isChange));
    if (isChange) {
      changedBuckets.set(index);
    }
    if (wasSpilled && spiller.isSpillNeeded()) {
      // One invocation or restored section may touch every bucket.
      spillBucket(index);
    }
    if (isOverloaded(entryCount, usedBytes, buckets.size())) {
      splitBucket();
    } else if (value == null) {
      mergeSparseBuckets();
    }
  }

  void spillBuckets() {
    for (int remaining = buckets.size(); remaining > 0 && spiller.isSpillNeeded(); remaining--) {
      spillIndex = (spillIndex + 1) % buckets.size();
      spillBucket(spillIndex);
    }
  }

  boolean canSpillWithKey() {
    return isSnapshotComplete() && usedBytes <= KeySpiller.MAX_CELL_BYTES;
  }

  void beginSnapshot() {
    snapshotIndex = 0;
  }

  boolean isSnapshotComplete() {
    return snapshotIndex == NO_SNAPSHOT;
  }

  /** Writes the changes and a slice of any snapshot, and returns the number of entries. */
  int writeEntries(Encoder encoder, int sliceBytes) {
    int count = 0;
    long lengthLimit = (long) encoder.getLength() + sliceBytes;
    while (!isSnapshotComplete() && encoder.getLength() < lengthLimit) {
      count += writeBucket(snapshotIndex, true, encoder);
      snapshotIndex = snapshotIndex + 1 < buckets.size() ? snapshotIndex + 1 : NO_SNAPSHOT;
    }
    for (int index = changedBuckets.nextSetBit(0);
        index >= 0;
        index = changedBuckets.nextSetBit(index + 1)) {
      count += writeBucket(index, false, encoder);
    }
    changedBuckets.clear();
    mergeSparseBuckets();
    return count;
  }

  private int writeBucket(int index, boolean isFull, Encoder encoder) {
    byte[] bucket = takeBucket(index);
    int count = MapBucket.writeEntries(bucket, isFull, encoder);
    setBucket(index, MapBucket.trim(bucket));
    return count;
  }

  private void spillBucket(int index) {
    addToTotals(buckets.get(index), -1);
    setBucket(index, spiller.spillBucket(buckets.get(index)));
  }

  private int computeIndex(int hash) {
    int half = Integer.highestOneBit(buckets.size());
    int index = hash & (2 * half - 1);
    return index < buckets.size() ? index : index - half;
  }

  private void splitBucket() {
    int lastIndex = buckets.size();
    int index = lastIndex - Integer.highestOneBit(lastIndex);
    byte[] source = takeBucket(index);
    buckets.add(source);
    setBucket(index, MapBucket.create(0));
    setBucket(lastIndex, MapBucket.create(0));
    distributeEntries(source, changedBuckets.get(index));
  }

  private void mergeSparseBuckets() {
    while (isSnapshotComplete()
        && buckets.size() > 1
        && !isOverloaded(4 * entryCount, 4 * usedBytes, buckets.size())) {
      int lastIndex = buckets.size() - 1;
      byte[] source = takeBucket(lastIndex);
      buckets.remove(lastIndex);
      distributeEntries(source, changedBuckets.get(lastIndex));
      changedBuckets.clear(lastIndex);
    }
  }

  private void distributeEntries(byte[] source, boolean hasChanges) {
    for (int entry = MapBucket.FIRST_ENTRY;
        entry < MapBucket.getEnd(source);
        entry = MapBucket.skipEntry(source, entry)) {
      int index = computeIndex(hasher.applyAsInt(MapBucket.getKey(source, entry)));
      setBucket(index, MapBucket.copyEntry(source, entry, takeBucket(index)));
      if (hasChanges) {
        changedBuckets.set(index);
      }
    }
  }

  /** Returns a bucket to be changed. The totals exclude it until {@link #setBucket}. */
  private byte[] takeBucket(int index) {
    addToTotals(buckets.get(index), -1);
    return spiller.loadBucket(buckets.get(index));
  }

  private void setBucket(int index, byte[] bucket) {
    // Skipping the store avoids the GC write barrier.
    if (buckets.get(index) != bucket) {
      buckets.set(index, bucket);
    }
    addToTotals(bucket, 1);
  }

  private void addToTotals(byte[] bucket, long sign) {
    entryCount += sign * MapBucket.getEntryCount(bucket);
    presentCount += sign * MapBucket.getPresentCount(bucket);
    usedBytes += sign * MapBucket.getEnd(bucket);
    heapBytes += sign * SlotArray.estimateBytes(bucket);
  }
}
