package dev.gtflow.api.codec;

/**
 * Maps a key, in its codec's record form, to a partition. Checkpointed state and producer positions
 * depend on this function, so it is part of the disk format and must never change.
 */
public final class Partitioner {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private Partitioner() {}

  public static int computePartition(byte[] key, int offset, int length, int partitionCount) {
    return selectPartition(computeRoutingHash(key, offset, length), partitionCount);
  }

  /** Returns the hash from which a key's partition follows, for any partition count. */
  public static int computeRoutingHash(byte[] key, int offset, int length) {
    return (int) (hashKey(key, offset, length) >>> 32);
  }

  public static int selectPartition(int routingHash, int partitionCount) {
    return (int) ((Integer.toUnsignedLong(routingHash) * partitionCount) >>> 32);
  }

  /** Returns an unseeded hash. Collisions can be constructed, so hash tables need their own. */
  static long hashKey(byte[] key, int offset, int length) {
    long hash = length * MULTIPLIER;
    int position = offset;
    int end = offset + length;
    for (; end - position >= Long.BYTES; position += Long.BYTES) {
      hash = mixBits(hash ^ Words.getWord(key, position));
    }
    return mixBits(mixBits(hash ^ Words.getPartialWord(key, position, end - position)));
  }

  private static long mixBits(long value) {
    long product = (value ^ (value >>> 32)) * MULTIPLIER;
    return product ^ (product >>> 29);
  }
}
