package dev.gtflow.runtime.run.compaction;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.runtime.run.format.ColumnSummary;
import dev.gtflow.runtime.run.format.RunDescriptor;
import dev.gtflow.runtime.run.manifest.RunLocation.Logged;
import dev.gtflow.runtime.run.read.ExpiryTimes;
import dev.gtflow.runtime.run.read.Run;
import dev.gtflow.runtime.run.read.RunReference;
import java.util.List;
import java.util.stream.IntStream;

/** The references of a store, newest first, as the compaction policy sees them. */
public record RunInventory(TaskId task, List<RunReference> references) {
  public List<RunReference> listLogged() {
    return references.stream().filter(reference -> !reference.run().isInMemory()).toList();
  }

  /** Returns the references to the task's own log of {@code level}. */
  public List<RunReference> listLevel(int level) {
    return references.stream()
        .filter(
            reference ->
                reference.run().getContent() instanceof Run.InLog stored
                    && stored.location().level() == level
                    && stored.location().isOwnedBy(task))
        .toList();
  }

  /** Returns whether a run is in another task's log. */
  public boolean hasInheritedRuns() {
    return references.stream()
        .anyMatch(
            reference ->
                reference.run().getContent() instanceof Run.InLog stored
                    && !stored.location().isOwnedBy(task));
  }

  int countRuns(int level) {
    return RunReference.listRuns(listLevel(level)).size();
  }

  long sumLevelBytes(int level) {
    return RunReference.sumRunBytes(listLevel(level));
  }

  /** Returns the size of the task's own logged runs above the base. */
  long sumUpperBytes() {
    return IntStream.range(Logged.FLUSH_LEVEL, Logged.LEVEL_COUNT)
        .mapToLong(this::sumLevelBytes)
        .sum();
  }

  /**
   * Returns the bytes that have expired, or that tombstones may hide. A tombstone is assumed to
   * hide an average entry of its column, and a range tombstone an average key.
   */
  long estimateGarbageBytes(ExpiryTimes expiryTimes) {
    List<RunDescriptor> runs =
        RunReference.listRuns(references).stream().map(Run::getDescriptor).toList();
    double garbageBytes = 0;
    for (int i = 0; i < runs.size(); i++) {
      for (ColumnSummary column : runs.get(i).columns()) {
        garbageBytes += column.estimateExpiredBytes(expiryTimes.getTime(column.column()));
        garbageBytes += estimateHiddenBytes(column, runs.subList(i + 1, runs.size()));
      }
    }
    return (long) garbageBytes;
  }

  private static double estimateHiddenBytes(
      ColumnSummary tombstones, List<RunDescriptor> olderRuns) {
    if (tombstones.deletionCount() + tombstones.rangeDeletionCount() == 0) {
      return 0;
    }
    double runBytes = 0;
    double keyCount = 0;
    double columnBytes = 0;
    double putCount = 0;
    for (RunDescriptor run : olderRuns) {
      runBytes += run.byteCount();
      keyCount += run.keyCount();
      for (ColumnSummary column : run.columns()) {
        if (column.column() == tombstones.column()) {
          columnBytes += column.byteCount();
          putCount += column.putCount();
        }
      }
    }
    return tombstones.deletionCount() * columnBytes / Math.max(1, putCount)
        + tombstones.rangeDeletionCount() * runBytes / Math.max(1, keyCount);
  }
}
