package dev.gtflow.runtime.run.format;

import java.util.List;

/**
 * What a reader and the compaction policy must know about a run's content.
 *
 * @param id a random number, which seeds the checksums of the pages
 * @param topIndexBytes the size of the run's last page, which lists its partitions
 */
public record RunDescriptor(
    long id, long byteCount, int topIndexBytes, long keyCount, List<ColumnSummary> columns) {
  public long getTopIndexOffset() {
    return byteCount - topIndexBytes;
  }
}
