package dev.gtflow.protocol.read;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * What a chunk stores beside its records.
 *
 * @param hashes if {@code kind} is {@link Kind#HASHED}, four bytes for each record
 * @param keyField where the key is, if {@code kind} is {@link Kind#KEY_FIELD}
 * @param times empty, or for each record its event time minus the previous one's, as signed varints
 * @param mark no record after the chunk has an earlier event time
 */
public record RecordAttributes(
    Kind kind, Bytes hashes, KeyField keyField, Bytes times, Optional<Long> mark) {
  public static final long NO_MARK = Long.MIN_VALUE;

  /** Those of all records of earlier releases, which an absent component decodes to. */
  public static final RecordAttributes NONE =
      new RecordAttributes(Kind.UNKNOWN, Bytes.EMPTY, KeyField.NONE, Bytes.EMPTY, Optional.empty());

  /** How readers may divide the records. It never changes for a stored record. */
  public enum Kind {
    /** The records may be ordered by keys that the sink's task did not have. */
    UNKNOWN,
    /** The sink promises no order. */
    UNORDERED,
    /** Each record has the routing hash of its key, which is within its partition's range. */
    HASHED,
    /** Each record is a source's line, whose key a reader can find, so no hash is stored. */
    KEY_FIELD
  }

  /** The zero-based {@code index} of a field between ASCII delimiters. */
  public record KeyField(int delimiter, int index) {
    public static final KeyField NONE = new KeyField(0, 0);
  }

  /** Collects the attributes of consecutive records. */
  public static final class Builder {
    private final WireWriter hashes = new WireWriter();
    private final WireWriter times = new WireWriter();
    private KeyField keyField = KeyField.NONE;
    private long lastTimeMillis;

    public void setKeyField(KeyField field) {
      keyField = field;
    }

    public void addHash(int routingHash) {
      hashes.writeFixedInt(routingHash);
    }

    public void addTime(long timeMillis) {
      times.writeSignedVarLong(timeMillis - lastTimeMillis);
      lastTimeMillis = timeMillis;
    }

    public int getByteCount() {
      return hashes.getSize() + times.getSize();
    }

    /** Returns the attributes that were added since the last call. */
    public RecordAttributes takeAttributes(Kind kind, long markMillis) {
      RecordAttributes attributes =
          new RecordAttributes(
                  kind,
                  hashes.toBytes(),
                  keyField,
                  times.toBytes(),
                  Optional.of(markMillis).filter(millis -> millis != NO_MARK))
              .copy();
      hashes.reset();
      times.reset();
      lastTimeMillis = 0;
      return attributes;
    }
  }

  /** Joins the attributes of consecutive chunks, which must {@link #canJoin}. */
  static RecordAttributes concatenate(List<RecordAttributes> parts) {
    Builder builder = new Builder();
    builder.setKeyField(parts.get(0).keyField);
    for (RecordAttributes part : parts) {
      if (!parts.get(0).canJoin(part)) {
        throw new IllegalArgumentException("parts have different kinds of attributes: " + parts);
      }
      builder.hashes.writeRaw(part.hashes);
      Arrays.stream(part.decodeTimes()).forEach(builder::addTime);
    }
    return builder.takeAttributes(parts.get(0).kind, parts.get(parts.size() - 1).getMarkMillis());
  }

  /** Returns whether the records of both can be in one chunk. An upgrade may change that. */
  public boolean canJoin(RecordAttributes other) {
    return kind == other.kind && keyField.equals(other.keyField) && hasTimes() == other.hasTimes();
  }

  public boolean hasHashes() {
    return kind == Kind.HASHED;
  }

  /** Returns the routing hash of the chunk's record at {@code index}. */
  public int getHash(int index) {
    return new WireReader(hashes.slice(index * Integer.BYTES, Integer.BYTES)).readFixedInt();
  }

  public boolean hasTimes() {
    return !times.isEmpty();
  }

  /** Returns each record's event time, or an empty array unless {@link #hasTimes}. */
  public long[] decodeTimes() {
    LongStream.Builder decoded = LongStream.builder();
    long timeMillis = 0;
    for (WireReader reader = new WireReader(times); reader.hasRemaining(); ) {
      timeMillis += reader.readSignedVarLong();
      decoded.add(timeMillis);
    }
    return decoded.build().toArray();
  }

  public long getMarkMillis() {
    return mark.orElse(NO_MARK);
  }

  public int getByteCount() {
    return hashes.length() + times.length();
  }

  /** Returns a copy that retains no larger array. */
  public RecordAttributes copy() {
    return new RecordAttributes(
        kind, Bytes.wrap(hashes.toArray()), keyField, Bytes.wrap(times.toArray()), mark);
  }

  /**
   * Returns the attributes of the records from {@code startIndex} up to {@code endIndex}, out of
   * {@code recordCount}. The mark holds only after the last record.
   */
  RecordAttributes slice(int startIndex, int endIndex, int recordCount) {
    Builder builder = new Builder();
    builder.setKeyField(keyField);
    if (hasHashes()) {
      builder.hashes.writeRaw(
          hashes.slice(startIndex * Integer.BYTES, (endIndex - startIndex) * Integer.BYTES));
    }
    if (hasTimes()) {
      Arrays.stream(decodeTimes(), startIndex, endIndex).forEach(builder::addTime);
    }
    return builder.takeAttributes(kind, endIndex == recordCount ? getMarkMillis() : NO_MARK);
  }
}
