package dev.gtflow.storage.coding;

import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;

/**
 * A systematic erasure code: any {@code dataShardCount} of the {@code shardCount} shards rebuild an
 * entry.
 *
 * <p>The parity rows form a Cauchy matrix, scaled so that its first row and column are ones. With
 * one data shard every shard is therefore the entry itself.
 */
public record ReedSolomon(int dataShardCount, int shardCount) {
  /** The widest stripe: each shard index is an element of GF(256). */
  public static final int MAX_SHARD_COUNT = 256;

  public ReedSolomon {
    if (dataShardCount < 1 || dataShardCount > shardCount || shardCount > MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "expected 1 <= dataShardCount (%d) <= shardCount (%d) <= %d"
              .formatted(dataShardCount, shardCount, MAX_SHARD_COUNT));
    }
  }

  /** Returns all shards. Data shards are views of {@code entry}, without their zero padding. */
  public List<Bytes> encodeEntry(Bytes entry) {
    if (dataShardCount == 1) {
      return Collections.nCopies(shardCount, entry);
    }
    int shardLength = computeShardLength(entry.length());
    List<Bytes> shards = new ArrayList<>(shardCount);
    for (int index = 0; index < dataShardCount; index++) {
      int start = Math.min(entry.length(), index * shardLength);
      shards.add(entry.slice(start, Math.min(shardLength, entry.length() - start)));
    }
    int[][] matrix = new int[shardCount - dataShardCount][];
    for (int row = 0; row < matrix.length; row++) {
      matrix[row] = computeRow(dataShardCount + row);
      shards.add(Bytes.wrap(new byte[shardLength]));
    }
    BlockMultiplier.multiplyShards(
        matrix,
        shards.subList(0, dataShardCount),
        shards.subList(dataShardCount, shardCount),
        shardLength);
    return shards;
  }

  /** Rebuilds an entry from at least {@code dataShardCount} shards. */
  public Bytes decodeEntry(NavigableMap<Integer, Bytes> shardsByIndex, int entryLength) {
    if (shardsByIndex.size() < dataShardCount) {
      throw new IllegalArgumentException(
          "decoding needs " + dataShardCount + " shards, got " + shardsByIndex.keySet());
    }
    List<Bytes> inputs = shardsByIndex.values().stream().limit(dataShardCount).toList();
    if (dataShardCount == 1) {
      return inputs.get(0);
    }
    int[][] inverse =
        GaloisField.invertMatrix(
            shardsByIndex.keySet().stream()
                .limit(dataShardCount)
                .map(this::computeRow)
                .toArray(int[][]::new));
    int shardLength = computeShardLength(entryLength);
    byte[] entry = new byte[dataShardCount * shardLength];
    List<int[]> missingRows = new ArrayList<>();
    List<Bytes> missingShards = new ArrayList<>();
    for (int index = 0; index < dataShardCount; index++) {
      Bytes shard = shardsByIndex.get(index);
      if (shard == null) {
        missingRows.add(inverse[index]);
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

  private int computeShardLength(int entryLength) {
    int stripeBytes = dataShardCount * Long.BYTES;
    return (entryLength + stripeBytes - 1) / stripeBytes * Long.BYTES;
  }

  private int[] computeRow(int shardIndex) {
    int[] row = new int[dataShardCount];
    if (shardIndex < dataShardCount) {
      row[shardIndex] = 1;
      return row;
    }
    for (int column = 0; column < dataShardCount; column++) {
      row[column] =
          GaloisField.divide(
              GaloisField.multiply(shardIndex, dataShardCount ^ column),
              GaloisField.multiply(shardIndex ^ column, dataShardCount));
    }
    return row;
  }
}
