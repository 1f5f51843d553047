package dev.gtflow.bench.check;

import dev.gtflow.bench.workload.EventFunction;
import dev.gtflow.bench.workload.LineSyntax;
import dev.gtflow.bench.workload.WorkloadOptions;
import java.util.Arrays;
import java.util.List;

/**
 * The job's parameters on which its output depends.
 *
 * @param events compresses the remembered events that it can reproduce. It has no effect on the
 *     expected output
 */
public record JobSettings(
    long windowMillis,
    long dedupMillis,
    long retireMillis,
    LineSyntax syntax,
    EventFunction events) {

  public JobSettings(WorkloadOptions workload, LineSyntax syntax) {
    this(
        workload.windowMillis,
        workload.dedupMillis,
        workload.retireMillis,
        syntax,
        new EventFunction(workload));
  }

  /** Returns the settings of a job that has only a window, and reads comma-separated lines. */
  public static JobSettings ofWindow(long windowMillis) {
    return new JobSettings(
        windowMillis, 0, 0, LineSyntax.CSV, new EventFunction(new WorkloadOptions()));
  }

  /** Returns the sinks that the job has, except {@code archive}. */
  public List<Sink> listSinks() {
    return Arrays.stream(Sink.values())
        .filter(sink -> sink != Sink.DUPLICATES || dedupMillis > 0)
        .filter(sink -> sink != Sink.RETIRED || retireMillis > 0)
        .toList();
  }
}
