package dev.gtflow.server.artifact;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.host.JobCodeLoader;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Fetches and loads each job's jar once per node, and forgets it when the job is deleted. */
public final class JobCodeCache implements JobCodeLoader {

  /** A jar that is damaged in this many copies is damaged in its log. */
  private static final int MAX_FETCH_COUNT = 3;

  private record Entry(
      long deploymentId, CompletableFuture<LoadedJob> code, JobBuilder.Stopwatch stopwatch) {}

  /** Code that a thread of the job may keep in memory, with its static fields. */
  private record UnloadedEntry(
      long deploymentId, WeakReference<LoadedJob> code, CompletableFuture<Void> collected) {}

  private final ClusterView cluster;
  private final ArtifactClient artifacts;
  private final JobBuilder builder;
  private final Map<Long, Entry> entriesByJobId = new HashMap<>();
  private final Map<Long, UnloadedEntry> unloadedByJobId = new HashMap<>();

  public JobCodeCache(ClusterView cluster, ArtifactClient artifacts, JobBuilder builder) {
    this.cluster = cluster;
    this.artifacts = artifacts;
    this.builder = builder;
    cluster.addListener(
        () -> {
          entriesByJobId.keySet().removeIf(jobId -> cluster.findJob(jobId).isEmpty());
          unloadedByJobId.keySet().removeIf(jobId -> cluster.findJob(jobId).isEmpty());
        });
  }

  @Override
  public CompletableFuture<LoadedJob> loadJob(JobInfo job) {
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    Optional<Entry> cached =
        findEntry(job, definition).filter(entry -> !entry.code().isCompletedExceptionally());
    if (cached.isPresent()) {
      return cached.get().code();
    }
    JobBuilder.Stopwatch stopwatch = builder.createStopwatch();
    UnloadedEntry unloaded = unloadedByJobId.remove(job.id());
    CompletableFuture<LoadedJob> code =
        unloaded == null || unloaded.deploymentId() != definition.deploymentId()
            ? fetchCode(job, definition, stopwatch, MAX_FETCH_COUNT)
            : unloaded
                .collected()
                .thenCompose(
                    ignored ->
                        Optional.ofNullable(unloaded.code().get())
                            .map(CompletableFuture::completedFuture)
                            .orElseGet(
                                () -> fetchCode(job, definition, stopwatch, MAX_FETCH_COUNT)));
    entriesByJobId.put(job.id(), new Entry(definition.deploymentId(), code, stopwatch));
    return code;
  }

  @Override
  public LongSupplier watchBuildNanos(long jobId) {
    return Objects.requireNonNull(entriesByJobId.get(jobId)).stopwatch()::getElapsedNanos;
  }

  @Override
  public void unloadJob(long jobId, CompletableFuture<Void> collected) {
    Entry entry = entriesByJobId.get(jobId);
    if (entry == null || !entry.code().isDone()) {
      return;
    }
    entriesByJobId.remove(jobId);
    if (!entry.code().isCompletedExceptionally()) {
      unloadedByJobId.put(
          jobId,
          new UnloadedEntry(
              entry.deploymentId(), new WeakReference<>(entry.code().join()), collected));
    }
  }

  @Override
  public void releaseFunctions(long jobId) {
    UnloadedEntry unloaded = unloadedByJobId.get(jobId);
    LoadedJob code = unloaded == null ? null : unloaded.code().get();
    if (code != null && code.classLoader() instanceof JobClassLoader loader) {
      loader.releaseJob();
    }
  }

  private CompletableFuture<LoadedJob> fetchCode(
      JobInfo job, JobDefinition definition, JobBuilder.Stopwatch stopwatch, int remainingCount) {
    return artifacts
        .fetchJar(job.id(), definition.artifact(), () -> hasJar(job.id(), definition))
        .thenCompose(
            jar ->
                builder.buildJob(
                    jar,
                    definition.parameters(),
                    stopwatch,
                    loaded -> requireSameGraph(loaded, definition)))
        .exceptionallyCompose(
            cause ->
                remainingCount > 1
                        && RequestException.from(cause).getCode().equals(AdminErrors.DAMAGED_JAR)
                    ? fetchCode(job, definition, stopwatch, remainingCount - 1)
                    : CompletableFuture.failedFuture(cause));
  }

  /**
   * A request for another deployment replaces the job's entry, but tasks may still await this one.
   */
  private boolean hasJar(long jobId, JobDefinition definition) {
    return cluster.findJob(jobId).stream()
        .flatMap(job -> job.groups().stream())
        .anyMatch(group -> group.id() == definition.artifact().groupId());
  }

  private Optional<Entry> findEntry(JobInfo job, JobDefinition definition) {
    return Optional.ofNullable(entriesByJobId.get(job.id()))
        .filter(entry -> entry.deploymentId() == definition.deploymentId());
  }

  /** Only the graph that was type-checked may run. */
  private static LoadedJob requireSameGraph(LoadedJob loaded, JobDefinition definition) {
    if (!loaded.graph().implementsGraph(definition.plan().graph())) {
      throw new IllegalArgumentException(
          "the job defines another graph on this node than at its deploy; its graph must depend on its parameters only");
    }
    return loaded;
  }
}
