package dev.gtflow.runtime.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.source.ProducerEntry.Kind;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The kinds and positions of idle producer ids, in 20 bytes each. An id is stored as a 64-bit hash.
 * If two ids collide, the later one fails with a mismatch of its input.
 */
final class ProducerArchive {
  private static final int BUCKET_BITS = 10;
  private static final int ROW_BYTES = 2 * Long.BYTES + Integer.BYTES;
  private static final int KIND_BITS = 2;

  /** Marks a row that holds an earlier position of an id, and does not count as an id. */
  static final Kind BOUNDARY_KIND = Kind.RELEASED;

  record Row(Kind kind, StreamPosition position) {}

  /** Unordered rows, by the low bits of their hash. A change copies the bucket. */
  private final Map<Integer, Bytes> buckets = new TreeMap<>();

  private final MemoryBudget memory;
  private long rowCount;

  ProducerArchive(MemoryBudget memory) {
    this.memory = memory;
  }

  boolean hasMemoryForRow() {
    return memory.getAvailableBytes() >= ROW_BYTES;
  }

  void close() {
    memory.close();
  }

  long getRowCount() {
    return rowCount;
  }

  Optional<Row> findRow(String producerId) {
    if (rowCount == 0) {
      return Optional.empty();
    }
    long idHash = hashId(producerId);
    ByteBuffer bucket = seekRow(getBucket(selectBucket(idHash)).asByteBuffer(), idHash);
    if (!bucket.hasRemaining()) {
      return Optional.empty();
    }
    long countAndKind = bucket.position(bucket.position() + Long.BYTES).getLong();
    Kind kind = Kind.values()[(int) countAndKind & ((1 << KIND_BITS) - 1)];
    return Optional.of(
        new Row(kind, new StreamPosition(countAndKind >>> KIND_BITS, bucket.getInt())));
  }

  @SuppressWarnings("EnumOrdinal") // The constants' order is a stored format.
  void putRow(String producerId, Row row) {
    long idHash = hashId(producerId);
    Bytes previous = getBucket(selectBucket(idHash));
    int offset = seekRow(previous.asByteBuffer(), idHash).position();
    byte[] bucket =
        Arrays.copyOf(previous.array(), Math.max(previous.length(), offset + ROW_BYTES));
    ByteBuffer.wrap(bucket, offset, ROW_BYTES)
        .putLong(idHash)
        .putLong((row.position().recordCount() << KIND_BITS) | row.kind().ordinal())
        .putInt(row.position().hash());
    setBucket(selectBucket(idHash), bucket);
  }

  Set<Integer> getBucketIndexes() {
    return buckets.keySet();
  }

  Bytes getBucket(int index) {
    return buckets.getOrDefault(index, Bytes.EMPTY);
  }

  void setBucket(int index, byte[] rows) {
    memory.acquireBytes(rows.length - getBucket(index).length());
    rowCount += countIds(Bytes.wrap(rows)) - countIds(getBucket(index));
    buckets.put(index, Bytes.wrap(rows));
  }

  @SuppressWarnings("EnumOrdinal") // The constants' order is a stored format.
  private static int countIds(Bytes bucket) {
    ByteBuffer rows = bucket.asByteBuffer();
    int idCount = 0;
    for (int offset = Long.BYTES; offset < rows.limit(); offset += ROW_BYTES) {
      idCount += (rows.getLong(offset) & ((1 << KIND_BITS) - 1)) == BOUNDARY_KIND.ordinal() ? 0 : 1;
    }
    return idCount;
  }

  /** Moves to the row with {@code idHash}, or to the end. */
  private static ByteBuffer seekRow(ByteBuffer bucket, long idHash) {
    int offset = 0;
    while (offset < bucket.limit() && bucket.getLong(offset) != idHash) {
      offset += ROW_BYTES;
    }
    return bucket.position(offset);
  }

  private static int selectBucket(long idHash) {
    return (int) idHash & ((1 << BUCKET_BITS) - 1);
  }

  private static long hashId(String producerId) {
    UUID digest = UUID.nameUUIDFromBytes(producerId.getBytes(UTF_8));
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }
}
