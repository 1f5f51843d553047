package dev.gtflow.runtime.run.compaction;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.runtime.run.format.ColumnSummary;
import dev.gtflow.runtime.run.format.RunDescriptor;
import dev.gtflow.runtime.run.manifest.RunLocation.Logged;
import dev.gtflow.runtime.run.read.ExpiryTimes;
import dev.gtflow.runtime.run.read.Run;
import dev.gtflow.runtime.run.read.RunReference;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  /** Returns, for each log of another task, the first entry of the runs in it. */
  public Map<LogId, Long> listInheritedIndexes() {
    Map<LogId, Long> indexes = new TreeMap<>();
    for (RunReference reference : references) {
      if (reference.run().getContent() instanceof Run.InLog stored
          && !stored.location().isOwnedBy(task)) {
        indexes.merge(stored.log(), stored.location().firstIndex(), Math::min);
      }
    }
    return indexes;
  }

  int countRuns(int level) {
    return RunReference.listRuns(listLevel(level)).size();
  }

  long sumLevelBytes(int level) {
    return RunReference.sumRunBytes(listLevel(level));
  }

  /** Returns the size of the base level, and of the inherited records, which are older still. */
  long estimateBaseBytes() {
    double byteCount = (double) sumLevelBytes(Logged.BASE_LEVEL);
    for (RunReference reference : references) {
      if (reference.run().getContent() instanceof Run.InLog stored
          && !stored.location().isOwnedBy(task)) {
        RunDescriptor run = reference.run().getDescriptor();
        byteCount += run.byteCount() * computeShare(run.hashes(), reference.range());
      }
    }
    return (long) byteCount;
  }

  /** Returns the size of the task's own logged runs above the base. */
  long sumUpperBytes() {
    return IntStream.range(Logged.FLUSH_LEVEL, Logged.LEVEL_COUNT)
        .mapToLong(this::sumLevelBytes)
        .sum();
  }

  /**
   * Estimated bytes that a merge of all runs would drop.
   *
   * @param likelyBytes expired entries, and an average entry for each tombstone of one position
   * @param possibleBytes the size of as many keys as there are range tombstones, which may just as
   *     well hide nothing
   */
  record Garbage(double likelyBytes, double possibleBytes) {}

  Garbage estimateGarbage(ExpiryTimes expiryTimes) {
    List<RunDescriptor> runs =
        RunReference.listRuns(references).stream().map(Run::getDescriptor).toList();
    double likelyBytes = 0;
    double possibleBytes = 0;
    for (int i = 0; i < runs.size(); i++) {
      RunDescriptor run = runs.get(i);
      for (ColumnSummary column : run.columns()) {
        likelyBytes += column.estimateExpiredBytes(expiryTimes.getTime(column.column()));
        if (column.putCount() == 0) {
          likelyBytes += column.byteCount();
        }
        for (RunDescriptor older : runs.subList(i + 1, runs.size())) {
          double share = computeShare(run.hashes(), older.hashes());
          likelyBytes += estimateEntryBytes(older, column.column(), share * column.deletionCount());
          possibleBytes +=
              estimateKeyBytes(older, share > 0 ? (double) column.rangeDeletionCount() : 0);
        }
      }
    }
    return new Garbage(likelyBytes, possibleBytes);
  }

  /** Returns the fraction of {@code hashes} that lies in {@code other}. */
  static double computeShare(HashRange hashes, HashRange other) {
    return hashes.intersect(other).map(common -> common.end() - common.start()).orElse(0L)
        / (double) (hashes.end() - hashes.start());
  }

  private static double estimateEntryBytes(RunDescriptor run, int column, double entryCount) {
    for (ColumnSummary summary : run.columns()) {
      if (summary.column() == column && summary.putCount() > 0) {
        return summary.byteCount() * Math.min(1, entryCount / summary.putCount());
      }
    }
    return 0;
  }

  private static double estimateKeyBytes(RunDescriptor run, double keyCount) {
    return keyCount == 0
        ? 0
        : Math.min(
            (double) run.byteCount(),
            run.maxKeyBytes() + run.byteCount() * keyCount / run.keyCount());
  }
}
