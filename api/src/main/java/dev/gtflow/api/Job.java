package dev.gtflow.api;

/**
 * The entry point of a job jar, which names its one implementation in {@code
 * META-INF/services/dev.gtflow.api.Job}.
 */
@FunctionalInterface
public interface Job {
  /** Adds the job's stages. Every node calls it, so equal parameters must give equal graphs. */
  void define(Pipeline pipeline, JobParameters parameters);
}
