package dev.gtflow.protocol.cluster;

import dev.gtflow.protocol.range.RangeStep;
import java.util.concurrent.CompletableFuture;

/** Changes the layouts of task groups. Main loop only; see {@link JobCatalog}. */
@FunctionalInterface
public interface RangeCatalog {
  /**
   * Changes the layout of a group. New tasks are assigned. Neither the job's version nor any epoch
   * changes.
   */
  CompletableFuture<Void> changeRanges(long jobId, int groupId, RangeStep step);
}
