package dev.gtflow.runtime.run.format;

import dev.gtflow.protocol.range.HashRange;
import java.util.List;

/**
 * What a reader and the compaction policy must know about a run's content.
 *
 * @param id a random number, which seeds the checksums of the pages
 * @param topIndexBytes the size of the run's last page, which lists its partitions
 * @param hashes the least range that has all its keys
 * @param maxKeyBytes the size of the records of its largest key
 */
public record RunDescriptor(
    long id,
    long byteCount,
    int topIndexBytes,
    HashRange hashes,
    long keyCount,
    long maxKeyBytes,
    List<ColumnSummary> columns) {
  public long getTopIndexOffset() {
    return byteCount - topIndexBytes;
  }
}
