package dev.gtflow.storage.coding;

import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A log entry, possibly with the shards that its writer will need. Immutable. */
public final class CodedEntry {
  private final Bytes data;
  private final @Nullable ReedSolomon code;
  private final List<Bytes> shards;

  private CodedEntry(Bytes data, @Nullable ReedSolomon code, List<Bytes> shards) {
    this.data = data;
    this.code = code;
    this.shards = shards;
  }

  /** Returns an entry whose shards are computed when they are needed. */
  public static CodedEntry wrap(Bytes data) {
    return new CodedEntry(data, null, List.of());
  }

  public static CodedEntry encode(Bytes data, ReedSolomon code) {
    return new CodedEntry(data, code, code.encodeEntry(data));
  }

  public Bytes getData() {
    return data;
  }

  /**
   * Encodes the entry unless {@code segmentCode} did, since a new segment may have another shape.
   */
  public List<Bytes> toShards(ReedSolomon segmentCode) {
    return segmentCode == code ? shards : segmentCode.encodeEntry(data);
  }
}
