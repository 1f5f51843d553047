package dev.gtflow.api;

import dev.gtflow.api.internal.plan.LoadedJob;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;

/** Turns a {@link Job} into its graph and code. The result is not yet type-checked. */
public final class Jobs {
  private Jobs() {}

  /**
   * Builds the one job that {@code classLoader} provides.
   *
   * @throws IllegalArgumentException if there is not exactly one job, or a parameter is invalid
   */
  public static LoadedJob load(ClassLoader classLoader, Map<String, String> parameters) {
    try {
      // Jobs on the parent class path do not belong to this jar.
      List<ServiceLoader.Provider<Job>> providers =
          ServiceLoader.load(Job.class, classLoader).stream()
              .filter(provider -> provider.type().getClassLoader() == classLoader)
              .toList();
      if (providers.size() != 1) {
        throw new IllegalArgumentException(
            "the jar names %d job classes in META-INF/services/%s, but must name exactly 1"
                .formatted(providers.size(), Job.class.getName()));
      }
      return build(providers.get(0).get(), parameters);
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new IllegalArgumentException(
          "cannot load the job class: " + Objects.requireNonNullElse(e.getCause(), e), e);
    }
  }

  /**
   * Builds a job.
   *
   * @throws IllegalArgumentException if a parameter is unknown or invalid
   */
  public static LoadedJob build(Job job, Map<String, String> parameters) {
    Pipeline pipeline = new Pipeline();
    JobParameters jobParameters = new JobParameters(parameters);
    job.define(pipeline, jobParameters);
    DeadLetterSinks.addRequestedSinks(pipeline, jobParameters);
    jobParameters.checkAllRequested();
    return pipeline.buildJob(job.getClass().getClassLoader());
  }
}
