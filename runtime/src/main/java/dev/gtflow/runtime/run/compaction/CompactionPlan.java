package dev.gtflow.runtime.run.compaction;

import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.runtime.run.manifest.RunLocation.Logged;
import dev.gtflow.runtime.run.read.Run;
import dev.gtflow.runtime.run.read.RunReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One merge.
 *
 * @param inputs newest first
 * @param level the log of the output, unless that is inline
 * @param maxOutputBytes the size after which the merge ends at the next hash
 */
public record CompactionPlan(
    Kind kind, List<RunReference> inputs, HashRange range, int level, long maxOutputBytes) {

  /** What a merge consumes. */
  public enum Kind {
    /** All runs, into one in the manifest. */
    INLINE,
    /** The runs of one level, into one of the next. */
    LEVEL,
    /** The next hashes of all logged runs, into the base level. */
    SWEEP
  }

  static CompactionPlan createInlineMerge(List<RunReference> inputs, HashRange range) {
    return new CompactionPlan(Kind.INLINE, inputs, range, Logged.BASE_LEVEL, Long.MAX_VALUE);
  }

  /** Tombstones must stay while an older run that is no input may have what they hide. */
  boolean keepsTombstones() {
    return kind == Kind.LEVEL;
  }

  /**
   * Returns {@code references} with the inputs' hashes of {@code mergedRange} replaced by {@code
   * output}. Flushes may have been added since the plan was made.
   */
  public List<RunReference> applyResult(
      List<RunReference> references, HashRange mergedRange, Optional<Run> output) {
    List<RunReference> result = new ArrayList<>();
    for (RunReference reference : references) {
      if (keepsTombstones() && reference.equals(inputs.get(0))) {
        output.ifPresent(run -> result.add(new RunReference(run, mergedRange)));
      }
      result.addAll(
          inputs.contains(reference) ? reference.subtractRange(mergedRange) : List.of(reference));
    }
    if (!keepsTombstones()) {
      output.ifPresent(run -> result.add(new RunReference(run, mergedRange)));
    }
    return result;
  }
}
