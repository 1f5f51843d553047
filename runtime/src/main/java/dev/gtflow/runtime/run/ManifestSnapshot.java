package dev.gtflow.runtime.run;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.wire.Bytes;
import java.util.Map;

/**
 * A manifest for a checkpoint.
 *
 * @param flushNumber the last flush whose writes it contains
 * @param trimIndexes by level, the entries below which neither it nor a later manifest has a run
 * @param inheritedIndexes the same for the logs of other tasks that it refers to
 */
public record ManifestSnapshot(
    Bytes bytes, long flushNumber, long[] trimIndexes, Map<LogId, Long> inheritedIndexes) {
  public ManifestSnapshot withoutBytes() {
    return new ManifestSnapshot(Bytes.EMPTY, flushNumber, trimIndexes, inheritedIndexes);
  }
}
