package dev.gtflow.server.artifact;

import dev.gtflow.api.plan.JobDefinition;
import dev.gtflow.api.plan.LoadedJob;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.runtime.task.JobCodeLoader;
import dev.gtflow.runtime.task.JobDefinitions;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Fetches and loads each job's jar once per node, and forgets it when the job is deleted. */
public final class JobCodeCache implements JobCodeLoader {

  private record Entry(long deploymentId, CompletableFuture<LoadedJob> code) {}

  private final ArtifactClient artifacts;
  private final JobBuilder builder;
  private final Map<Long, Entry> entriesByJobId = new HashMap<>();

  public JobCodeCache(ClusterView cluster, ArtifactClient artifacts, JobBuilder builder) {
    this.artifacts = artifacts;
    this.builder = builder;
    cluster.addListener(
        () -> entriesByJobId.keySet().removeIf(jobId -> cluster.findJob(jobId).isEmpty()));
  }

  @Override
  public CompletableFuture<LoadedJob> loadJob(JobInfo job) {
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    Optional<Entry> cached =
        findEntry(job, definition).filter(entry -> !entry.code().isCompletedExceptionally());
    if (cached.isPresent()) {
      return cached.get().code();
    }
    BooleanSupplier isNeeded = () -> findEntry(job, definition).isPresent();
    CompletableFuture<LoadedJob> code =
        artifacts
            .fetchJar(job.id(), definition.artifact(), isNeeded)
            .thenCompose(
                jar ->
                    builder.retryBuild(
                        jar,
                        definition.parameters(),
                        loaded -> requireSameGraph(loaded, definition),
                        isNeeded));
    entriesByJobId.put(job.id(), new Entry(definition.deploymentId(), code));
    return code;
  }

  private Optional<Entry> findEntry(JobInfo job, JobDefinition definition) {
    return Optional.ofNullable(entriesByJobId.get(job.id()))
        .filter(entry -> entry.deploymentId() == definition.deploymentId());
  }

  /** Only the graph that was type-checked may run. */
  private static LoadedJob requireSameGraph(LoadedJob loaded, JobDefinition definition) {
    if (!loaded.graph().equals(definition.plan().graph())) {
      throw new IllegalArgumentException(
          "the job defines another graph on this node than at its deploy; its graph must depend on its parameters only");
    }
    return loaded;
  }
}
