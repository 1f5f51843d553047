package dev.gtflow.runtime.run.read;

import dev.gtflow.protocol.range.HashRange;
import java.util.ArrayList;
import java.util.List;

/** The records of {@code run} whose hashes are in {@code range}. */
public record RunReference(Run run, HashRange range) {
  public boolean coversRun() {
    return range.containsRange(run.getDescriptor().hashes());
  }

  /**
   * Returns the share of the run's hashes that are in the range, and so about that of its bytes.
   */
  public double computeShare() {
    HashRange hashes = run.getDescriptor().hashes();
    return range
        .intersect(hashes)
        .map(
            common ->
                (double) (common.end() - common.start()) / (double) (hashes.end() - hashes.start()))
        .orElse(0.0);
  }

  /** Returns what remains without the hashes of {@code removed}: up to two references. */
  public List<RunReference> subtractRange(HashRange removed) {
    if (!range.overlaps(removed)) {
      return List.of(this);
    }
    List<RunReference> parts = new ArrayList<>(2);
    if (range.start() < removed.start()) {
      parts.add(new RunReference(run, new HashRange(range.start(), removed.start())));
    }
    if (removed.end() < range.end()) {
      parts.add(new RunReference(run, new HashRange(removed.end(), range.end())));
    }
    return parts;
  }

  /** Returns the distinct runs of {@code references}, in their order. */
  public static List<Run> listRuns(List<RunReference> references) {
    return references.stream().map(RunReference::run).distinct().toList();
  }

  /** Returns the size of the runs, including the parts that are outside the references' ranges. */
  public static long sumRunBytes(List<RunReference> references) {
    return listRuns(references).stream().mapToLong(run -> run.getDescriptor().byteCount()).sum();
  }
}
