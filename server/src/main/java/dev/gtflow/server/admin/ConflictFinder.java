package dev.gtflow.server.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.StateConflict;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.upgrade.CodeChange;
import dev.gtflow.runtime.upgrade.GroupingCheck;
import dev.gtflow.server.artifact.JarComparison;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs the {@link GroupingCheck} of an upgrade while the old code still processes records.
 *
 * @param parameters those of the new version
 */
record ConflictFinder(
    AdminContext context,
    long jobId,
    JobDefinition oldDefinition,
    Map<String, String> parameters,
    UpgradeOptions options) {
  /** Slow job code gets no further sample after this time. */
  private static final long TRACE_NANOS = SECONDS.toNanos(3);

  /** Never fails: an old jar that cannot be read or run leaves the keys undecided. */
  CompletableFuture<List<StateConflict>> findConflicts(
      LoadedJob newJob, boolean isOldJar, Supplier<CompletableFuture<Bytes>> oldJarFetcher) {
    GroupingCheck check =
        new GroupingCheck(
            oldDefinition.plan().graph(),
            newJob,
            new MigrationRules(options.renames(), options.defaults()),
            options.areKeysUnchanged());
    if (options.allowsRegrouping() || !check.hasKeyedStages()) {
      return CompletableFuture.completedFuture(List.of());
    }
    CompletableFuture<Bytes> oldJar = oldJarFetcher.get();
    return SampleCollector.collectSamples(context.services(), context.getJob(jobId))
        .thenCompose(
            samples ->
                oldJar.thenCompose(jar -> compareJobs(check, jar, newJob, isOldJar, samples)))
        .exceptionally(
            cause ->
                check.compareGraphs(
                    oldDefinition.plan().graph(),
                    "the comparison with the deployed jar failed (%s)"
                        .formatted(RequestException.from(cause).getMessage())));
  }

  private CompletableFuture<List<StateConflict>> compareJobs(
      GroupingCheck check,
      Bytes oldJar,
      LoadedJob newJob,
      boolean isOldJar,
      Map<String, List<Bytes>> samples) {
    EventLoop mainLoop = context.services().getMainLoop();
    long timeMillis = context.services().clock().getTimeMillis();
    return context
        .builder()
        .buildJob(
            oldJar,
            oldDefinition.parameters(),
            oldJob -> {
              CodeChange change =
                  JarComparison.describeChange(
                      oldJob, oldDefinition.parameters(), newJob, parameters, isOldJar);
              return check.compareVersions(
                  oldJob,
                  samples,
                  change,
                  timeMillis,
                  () -> {
                    long deadlineNanos = mainLoop.nowNanos() + TRACE_NANOS;
                    return () -> mainLoop.nowNanos() < deadlineNanos;
                  });
            });
  }
}
