package dev.gtflow.storage;

import dev.gtflow.protocol.cluster.LogId;
import java.util.Objects;

/**
 * A part of a durable entry. Its shards follow from {@code entryLength} and the present segment, so
 * the address stays valid when a segment is copied into another shape.
 */
public record EntryRange(LogId log, long index, int entryLength, int offset, int length) {
  public EntryRange {
    Objects.checkFromIndexSize(offset, length, entryLength);
  }
}
