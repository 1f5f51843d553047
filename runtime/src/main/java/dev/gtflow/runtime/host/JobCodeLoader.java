package dev.gtflow.runtime.host;

import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.protocol.cluster.JobInfo;
import java.util.concurrent.CompletableFuture;

/** Supplies the user code of deployed jobs. */
@FunctionalInterface
public interface JobCodeLoader {
  /**
   * Called on the main loop for each starting task. The future may complete on any loop. A failure
   * suspends the task, so an implementation retries failures that are transient.
   */
  CompletableFuture<LoadedJob> loadJob(JobInfo job);
}
