package dev.gtflow.storage.coding;

import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A systematic erasure code: any {@code dataShardCount} of the {@code shardCount} shards rebuild an
 * entry.
 *
 * <p>The parity rows form a Cauchy matrix, scaled so that its first row and column are ones. With
 * one data shard every shard is therefore the entry itself.
 *
 * <p>GF(256) has 256 rows, so wider stripes repeat them. With up to r shards for each row, any k
 * shards cover at least k / r rows, rounded up, and the entry is split into that many parts.
 */
public final class ReedSolomon {
  public static final int MAX_SHARD_COUNT = 768;

  private static final int MAX_ROW_COUNT = 256;

  /** The inverse of the matrix of {@code rowIndexes}. */
  private record Inverse(List<Integer> rowIndexes, int[][] matrix) {}

  private final int dataShardCount;
  private final int shardCount;

  // For a wide stripe, computing either matrix takes longer than multiplying a small entry by it.
  private volatile int @Nullable [][] parityMatrix;
  private Inverse lastInverse = new Inverse(List.of(), new int[0][]);

  /**
   * Creates a code with which any thread may encode, and one decode. Reuse it for consecutive
   * entries, since it caches matrices.
   */
  public ReedSolomon(int dataShardCount, int shardCount) {
    this.dataShardCount = dataShardCount;
    this.shardCount = shardCount;
    if (dataShardCount < 1 || dataShardCount > shardCount || shardCount > MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "expected 1 <= dataShardCount (%d) <= shardCount (%d) <= %d"
              .formatted(dataShardCount, shardCount, MAX_SHARD_COUNT));
    }
  }

  /** Returns all shards. Data shards are views of {@code entry}, without their zero padding. */
  public List<Bytes> encodeEntry(Bytes entry) {
    int partCount = computePartCount();
    if (partCount == 1) {
      return Collections.nCopies(shardCount, entry);
    }
    int shardLength = computeShardLength(entry.length());
    List<Bytes> shards = new ArrayList<>(shardCount);
    for (int index = 0; index < partCount; index++) {
      int start = Math.min(entry.length(), index * shardLength);
      shards.add(entry.slice(start, Math.min(shardLength, entry.length() - start)));
    }
    int[][] matrix = getParityMatrix();
    for (int row = 0; row < matrix.length; row++) {
      shards.add(Bytes.wrap(new byte[shardLength]));
    }
    BlockMultiplier.multiplyShards(
        matrix,
        shards.subList(0, partCount),
        shards.subList(partCount, shards.size()),
        shardLength);
    while (shards.size() < shardCount) {
      shards.add(shards.get(shards.size() % MAX_ROW_COUNT));
    }
    return shards;
  }

  /** Rebuilds an entry from at least {@code dataShardCount} shards. */
  public Bytes decodeEntry(NavigableMap<Integer, Bytes> shardsByIndex, int entryLength) {
    if (shardsByIndex.size() < dataShardCount) {
      throw new IllegalArgumentException(
          "decoding needs " + dataShardCount + " shards, got " + shardsByIndex.keySet());
    }
    int partCount = computePartCount();
    NavigableMap<Integer, Bytes> shardsByRow = new TreeMap<>();
    shardsByIndex.forEach((index, shard) -> shardsByRow.put(index % MAX_ROW_COUNT, shard));
    List<Bytes> inputs = shardsByRow.values().stream().limit(partCount).toList();
    if (partCount == 1) {
      return inputs.get(0);
    }
    List<Integer> rowIndexes = shardsByRow.keySet().stream().limit(partCount).toList();
    int shardLength = computeShardLength(entryLength);
    byte[] entry = new byte[partCount * shardLength];
    List<int[]> missingRows = new ArrayList<>();
    List<Bytes> missingShards = new ArrayList<>();
    for (int index = 0; index < partCount; index++) {
      Bytes shard = shardsByRow.get(index);
      if (shard == null) {
        missingRows.add(getInverse(rowIndexes)[index]);
        missingShards.add(new Bytes(entry, index * shardLength, shardLength));
      } else {
        System.arraycopy(shard.array(), shard.offset(), entry, index * shardLength, shard.length());
      }
    }
    if (!missingRows.isEmpty()) {
      BlockMultiplier.multiplyShards(
          missingRows.toArray(int[][]::new), inputs, missingShards, shardLength);
    }
    return new Bytes(entry, 0, entryLength);
  }

  private int[][] getParityMatrix() {
    if (parityMatrix == null) {
      parityMatrix =
          IntStream.range(computePartCount(), Math.min(shardCount, MAX_ROW_COUNT))
              .mapToObj(this::computeRow)
              .toArray(int[][]::new);
    }
    return parityMatrix;
  }

  private int[][] getInverse(List<Integer> rowIndexes) {
    if (!lastInverse.rowIndexes().equals(rowIndexes)) {
      int[][] matrix = rowIndexes.stream().map(this::computeRow).toArray(int[][]::new);
      lastInverse = new Inverse(rowIndexes, GaloisField.invertMatrix(matrix));
    }
    return lastInverse.matrix();
  }

  /** Returns the number of parts of an entry, which are the first shards. */
  public int computePartCount() {
    int shardsPerRow = (shardCount + MAX_ROW_COUNT - 1) / MAX_ROW_COUNT;
    return (dataShardCount + shardsPerRow - 1) / shardsPerRow;
  }

  /** Returns the length of a part, with its padding. */
  public int computeShardLength(int entryLength) {
    int stripeBytes = computePartCount() * Long.BYTES;
    return (entryLength + stripeBytes - 1) / stripeBytes * Long.BYTES;
  }

  private int[] computeRow(int shardIndex) {
    int partCount = computePartCount();
    int[] row = new int[partCount];
    if (shardIndex < partCount) {
      row[shardIndex] = 1;
      return row;
    }
    for (int column = 0; column < partCount; column++) {
      row[column] =
          GaloisField.divide(
              GaloisField.multiply(shardIndex, partCount ^ column),
              GaloisField.multiply(shardIndex ^ column, partCount));
    }
    return row;
  }
}
