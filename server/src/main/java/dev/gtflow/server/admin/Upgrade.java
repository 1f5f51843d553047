package dev.gtflow.server.admin;

import dev.gtflow.api.graph.JobGraph;
import dev.gtflow.api.plan.ExecutionPlan;
import dev.gtflow.api.plan.JobDefinition;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.UpgradeJob;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.task.JobDefinitions;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Replaces a job's code. The new jar is checked and stored while the old code runs; then one commit
 * switches the definition and restarts every task from its checkpoints.
 */
final class Upgrade {
  private final AdminContext context;
  private final UpgradeJob request;
  private final Bytes jar;
  private final BooleanSupplier isActive;
  private final JobDefinition oldDefinition;
  private final Map<String, String> parameters;
  private final Map<String, Long> retentionMillis;

  Upgrade(AdminContext context, UpgradeJob request, Bytes jar, BooleanSupplier isActive) {
    this.context = context;
    this.request = request;
    this.jar = jar;
    this.isActive = isActive;
    oldDefinition = JobDefinitions.decodeDefinition(context.getJob(request.job()));
    parameters = mergeSettings(oldDefinition.parameters(), request.options().parameters());
    retentionMillis =
        mergeSettings(oldDefinition.retentionMillis(), request.options().retentionMillis());
  }

  CompletableFuture<Void> start() {
    return context
        .builder()
        .buildJob(jar, parameters, job -> createPlan(job.graph()))
        .thenCompose(plan -> context.retryConflicts(isActive, () -> replaceCode(plan)))
        .thenCompose(job -> context.waitUntilStarted(job.id(), isActive));
  }

  private <V> Map<String, V> mergeSettings(Map<String, V> deployed, Map<String, V> requested) {
    Map<String, V> settings = new TreeMap<>(request.options().isReset() ? Map.of() : deployed);
    settings.putAll(requested);
    return settings;
  }

  private ExecutionPlan createPlan(JobGraph graph) {
    ExecutionPlan plan = UpgradePlanner.createPlan(oldDefinition, graph);
    Deployment.checkRetention(plan, retentionMillis);
    return plan;
  }

  private CompletableFuture<JobInfo> replaceCode(ExecutionPlan plan) {
    JobInfo job = context.getJob(request.job());
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    if (definition.deploymentId() == request.operationId()) {
      return CompletableFuture.completedFuture(job);
    }
    if (definition.deploymentId() != request.job().deploymentId()
        || !definition.equals(oldDefinition)
        || !AdminContext.isSettled(job)) {
      throw AdminContext.createConcurrentChangeError(job);
    }
    TaskLimit.checkPlanChange(context.getCluster(), definition.plan(), plan);
    // A fresh group for each attempt. It replaces that of an abandoned attempt, if there is one.
    TaskGroup newGroup = Deployment.createArtifactGroup(job.groups());
    List<TaskGroup> groups = retainArtifact(job, definition.artifact().groupId());
    groups.add(newGroup);
    JobDefinition.Artifact artifact = new JobDefinition.Artifact(newGroup.id(), jar.length());
    return context
        .getJobCatalog()
        .updateJob(job.withContent(job.state(), groups, job.definition()), false)
        .thenCompose(
            staged ->
                context
                    .storeJar(staged, artifact, jar, isActive)
                    .thenCompose(stored -> commitUpgrade(staged, plan, artifact)));
  }

  private CompletableFuture<JobInfo> commitUpgrade(
      JobInfo job, ExecutionPlan plan, JobDefinition.Artifact artifact) {
    Set<TaskGroup> groups = new LinkedHashSet<>(JobDefinitions.listChainGroups(plan));
    groups.addAll(retainArtifact(job, artifact.groupId()));
    JobDefinition definition =
        new JobDefinition(
            JobDefinition.FORMAT_VERSION,
            request.operationId(),
            plan,
            parameters,
            retentionMillis,
            artifact,
            oldDefinition.retiredPlans(),
            oldDefinition.repartition());
    return context
        .getJobCatalog()
        .updateJob(
            job.withContent(
                job.state(), List.copyOf(groups), JobDefinitions.encodeDefinition(definition)),
            true)
        .exceptionally(
            cause -> {
              throw convertRefusal(job, RequestException.from(cause));
            });
  }

  /** Staging changed the job, so {@code retryConflicts} would also retry an exceeded limit. */
  private RequestException convertRefusal(JobInfo staged, RequestException refusal) {
    return context.getJob(staged.id()).version() == staged.version()
        ? new RequestException(AdminErrors.INVALID_JOB, refusal.getMessage())
        : refusal;
  }

  /** Returns the job's groups without any artifact other than {@code groupId}. */
  private static List<TaskGroup> retainArtifact(JobInfo job, int groupId) {
    List<TaskGroup> groups = new ArrayList<>(job.groups());
    groups.removeIf(group -> group.kind() == TaskGroup.Kind.ARTIFACT && group.id() != groupId);
    return groups;
  }
}
