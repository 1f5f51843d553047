package dev.gtflow.runtime.host;

import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.protocol.cluster.JobInfo;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Supplies the user code of deployed jobs. */
@FunctionalInterface
public interface JobCodeLoader {
  /**
   * Called on the main loop for each starting task. The future may complete on any loop. A failure
   * suspends the task, so an implementation retries failures that are transient.
   */
  CompletableFuture<LoadedJob> loadJob(JobInfo job);

  /** Follows {@link #loadJob}. Supplies for how long that call has been in job code, or 0. */
  default LongSupplier watchBuildNanos(long jobId) {
    return () -> 0;
  }

  /**
   * Forgets the job's classes, so that their static fields are freed once its tasks stop. Its next
   * load waits for {@code collected}, and reuses the code if that is still in memory.
   */
  default void unloadJob(long jobId, CompletableFuture<Void> collected) {}

  /** Follows {@link #unloadJob}. Frees the job's functions, also if its classes stay in memory. */
  default void releaseFunctions(long jobId) {}
}
