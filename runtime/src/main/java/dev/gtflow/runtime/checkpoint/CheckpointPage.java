package dev.gtflow.runtime.checkpoint;

import dev.gtflow.protocol.wire.Bytes;
import java.util.List;

/** Consecutive durable entries of a checkpoint log. */
public record CheckpointPage(long firstIndex, List<Bytes> entries) {
  public long getNextIndex() {
    return firstIndex + entries.size();
  }
}
