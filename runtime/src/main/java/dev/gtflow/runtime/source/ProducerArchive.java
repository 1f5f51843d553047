package dev.gtflow.runtime.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.IngestItems;
import dev.gtflow.protocol.ingest.InheritedPositions;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.source.ProducerEntry.Kind;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.ObjLongConsumer;

/**
 * The kinds and positions of idle producer ids, normally in under 20 bytes each. An id is stored as
 * a 64-bit hash. If two ids collide, the later one fails with a mismatch of its input.
 */
final class ProducerArchive {

  /** Marks a row that holds an earlier position of an id, and does not count as an id. */
  static final Kind BOUNDARY_KIND = Kind.RELEASED;

  private static final int BUCKET_COUNT = 1 << 10;
  private static final int TYPICAL_ROW_BYTES = 20;
  private static final int KIND_BITS = 2;
  private static final int KIND_MASK = (1 << KIND_BITS) - 1;
  private static final WireFormat<InheritedPositions> INHERITED_FORMAT =
      WireFormat.of(InheritedPositions.class);

  record Row(Kind kind, ProducerPosition position, InheritedPositions inherited) {}

  /**
   * Unordered rows, by the low bits of their id's hash. Each is that hash and a length-prefixed
   * body. A change copies the bucket.
   */
  private final Map<Integer, Bytes> buckets = new TreeMap<>();

  private final MemoryBudget memory;
  private long rowCount;

  ProducerArchive(MemoryBudget memory) {
    this.memory = memory;
  }

  boolean hasMemoryForRow() {
    return memory.getAvailableBytes() >= TYPICAL_ROW_BYTES;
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
    for (WireReader rows = new WireReader(getBucket(selectBucket(idHash))); rows.hasRemaining(); ) {
      boolean isMatch = rows.readFixedLong() == idHash;
      Bytes body = rows.readBytes();
      if (isMatch) {
        return Optional.of(decodeRow(body));
      }
    }
    return Optional.empty();
  }

  void putRow(String producerId, Row row) {
    long idHash = hashId(producerId);
    Bytes previous = getBucket(selectBucket(idHash));
    WireWriter bucket = new WireWriter(previous.length() + 2 * TYPICAL_ROW_BYTES);
    for (WireReader rows = new WireReader(previous); rows.hasRemaining(); ) {
      long otherHash = rows.readFixedLong();
      Bytes body = rows.readBytes();
      if (otherHash != idHash) {
        bucket.writeFixedLong(otherHash);
        bucket.writeBytes(body);
      }
    }
    writeRow(bucket, idHash, row);
    setBucket(selectBucket(idHash), bucket.toBytes());
  }

  Set<Integer> getBucketIndexes() {
    return buckets.keySet();
  }

  Bytes getBucket(int index) {
    return buckets.getOrDefault(index, Bytes.EMPTY);
  }

  /** Copies {@code rows}. */
  void setBucket(int index, Bytes rows) {
    memory.acquireBytes(rows.length() - getBucket(index).length());
    rowCount += countIds(rows) - countIds(getBucket(index));
    buckets.put(index, Bytes.wrap(rows.toArray()));
  }

  /** Converts a bucket of format level 3 or lower, whose rows have 20 bytes. */
  static Bytes convertBucket(Bytes oldRows, BiFunction<Kind, StreamPosition, Row> converter) {
    WireWriter bucket = new WireWriter();
    for (ByteBuffer rows = oldRows.asByteBuffer(); rows.hasRemaining(); ) {
      long idHash = rows.getLong();
      long countAndKind = rows.getLong();
      StreamPosition position = new StreamPosition(countAndKind >>> KIND_BITS, rows.getInt());
      writeRow(
          bucket, idHash, converter.apply(Kind.values()[(int) countAndKind & KIND_MASK], position));
    }
    return bucket.toBytes();
  }

  /** Passes each row of {@code bucket} to {@code consumer}, with the hash of its id. */
  static void forEachRow(Bytes bucket, ObjLongConsumer<Row> consumer) {
    for (WireReader rows = new WireReader(bucket); rows.hasRemaining(); ) {
      long idHash = rows.readFixedLong();
      consumer.accept(decodeRow(rows.readBytes()), idHash);
    }
  }

  @SuppressWarnings("EnumOrdinal") // The constants' order is a stored format.
  static void writeRow(WireWriter bucket, long idHash, Row row) {
    WireWriter body = new WireWriter(2 * TYPICAL_ROW_BYTES);
    body.writeByte(row.kind().ordinal());
    IngestItems.writePosition(body, row.position());
    if (!row.inherited().isEmpty()) {
      INHERITED_FORMAT.write(body, row.inherited(), FormatLevel.V4);
    }
    bucket.writeFixedLong(idHash);
    bucket.writeBytes(body.toBytes());
  }

  static long hashId(String producerId) {
    UUID digest = UUID.nameUUIDFromBytes(producerId.getBytes(UTF_8));
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }

  private static Row decodeRow(Bytes body) {
    WireReader reader = new WireReader(body);
    return new Row(
        Kind.values()[reader.readByte()],
        IngestItems.readPosition(reader),
        reader.hasRemaining()
            ? INHERITED_FORMAT.read(reader, FormatLevel.V4)
            : InheritedPositions.NONE);
  }

  @SuppressWarnings("EnumOrdinal") // The constants' order is a stored format.
  private static int countIds(Bytes bucket) {
    int idCount = 0;
    for (WireReader rows = new WireReader(bucket); rows.hasRemaining(); ) {
      rows.readFixedLong();
      Bytes body = rows.readBytes();
      idCount += body.array()[body.offset()] == BOUNDARY_KIND.ordinal() ? 0 : 1;
    }
    return idCount;
  }

  private static int selectBucket(long idHash) {
    return (int) idHash & (BUCKET_COUNT - 1);
  }
}
