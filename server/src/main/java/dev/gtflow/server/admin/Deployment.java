package dev.gtflow.server.admin;

import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.LinkedJob;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.internal.plan.SinkClock;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.DeployJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.Latencies;
import dev.gtflow.protocol.admin.Names;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.server.access.Caller;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Deploys one job: type check, reserve the name, store the jar, create the tasks. Each step is
 * chosen from the metadata and made by compare-and-set, so any node can continue after this one
 * fails.
 */
final class Deployment {
  private static final int MAX_DEFAULT_PARTITIONS = 64;
  private static final int MAX_RELAY_PARTITIONS = 8;

  private final AdminContext context;
  private final DeployJob request;
  private final Caller caller;
  private final Bytes jar;
  private final BooleanSupplier isActive;

  Deployment(
      AdminContext context, DeployJob request, Caller caller, Bytes jar, BooleanSupplier isActive) {
    this.caller = caller;
    this.context = context;
    this.request = request;
    this.jar = jar;
    this.isActive = isActive;
  }

  CompletableFuture<Void> start() {
    int defaultPartitionCount =
        Math.min(MAX_DEFAULT_PARTITIONS, context.getCluster().getNodes().size());
    return context
        .builder()
        .buildJob(
            jar,
            request.options().parameters(),
            job -> createPlan(job.graph(), defaultPartitionCount))
        .thenCompose(plan -> context.retryConflicts(isActive, () -> reserveName(plan)))
        .thenCompose(
            job -> context.retryConflicts(isActive, () -> createTasks(context.getJob(job.id()))))
        .thenCompose(job -> context.waitUntilStarted(job.id(), isActive));
  }

  /** Requires that each retention names a sink and is positive. */
  static void checkRetention(ExecutionPlan plan, Map<String, Long> retentionMillis) {
    retentionMillis.forEach(
        (sink, millis) -> {
          if (plan.findSink(sink).isEmpty()) {
            throw new IllegalArgumentException(
                "retention must name a sink of the job, got \"" + sink + "\"");
          }
          if (millis <= 0) {
            throw new IllegalArgumentException(
                "retention of sink \"" + sink + "\" must be positive, got " + millis + " ms");
          }
        });
  }

  /**
   * Returns a group for a jar, with an id that the job has never had. A restored job's versions
   * start again, so its jar may have a higher id than its version gives.
   */
  static TaskGroup createArtifactGroup(AdminContext context, @Nullable JobInfo job) {
    int groupId = JobDefinition.RELAY_GROUP_ID + 1;
    if (job != null) {
      groupId =
          Math.max(
              Math.toIntExact(groupId + job.version()),
              job.groups().stream().mapToInt(TaskGroup::id).max().orElse(0) + 1);
      while (context
          .control()
          .getLogCatalog()
          .isDeleted(new LogId(new TaskId(job.id(), groupId, 0), LogId.Kind.CHECKPOINT))) {
        groupId++;
      }
    }
    return new TaskGroup(groupId, TaskGroup.Kind.ARTIFACT, 1);
  }

  private ExecutionPlan createPlan(JobGraph graph, int defaultPartitionCount) {
    Names.checkName(request.name());
    DeployOptions options = request.options();
    ExecutionPlan plan =
        Planner.createPlan(
            graph,
            new PlanOptions(
                    options.partitionCount().orElse(defaultPartitionCount),
                    options.stagePartitionCounts(),
                    options.isFusionEnabled(),
                    0)
                .withAutomatic(
                    options.hasAutomaticPartitions(), options.stagePartitionCounts().keySet()));
    LinkGuard.requireReadAccess(caller, plan);
    checkRetention(plan, options.retentionMillis());
    Latencies.checkMillis(options.latencyMillis());
    TaskLimit.checkDefinitionSize(plan, List.of(), options.parameters(), JobCatalog.JOB_CONFLICT);
    return plan;
  }

  /** Creates the job with only its artifact task, or takes over one whose deploy was abandoned. */
  private CompletableFuture<JobInfo> reserveName(ExecutionPlan plan) {
    JobInfo job = context.getCluster().findJob(request.name()).orElse(null);
    if (job != null
        && (job.state() != JobState.DEPLOYING
            || isOwnJob(job)
            || JobRestoration.isUnfinished(job))) {
      return CompletableFuture.completedFuture(job);
    }
    context.requireNoJobDeletedSince(request.minJobId());
    new LinkGuard(context).checkChange(request.name(), LinkedJob.of(plan));
    int addedArtifactCount = job == null ? 1 : 0;
    TaskLimit.checkAddedTasks(
        context.getCluster(), plan.countTasks() + countRelays() + addedArtifactCount);
    TaskGroup group = createArtifactGroup(context, job);
    Bytes definition =
        context.encodeDefinition(
            new JobDefinition(
                JobDefinition.FORMAT_VERSION,
                request.operationId(),
                plan,
                request.options().parameters(),
                request.options().retentionMillis(),
                new JobDefinition.Artifact(group.id(), jar.length()),
                List.of(),
                Optional.empty(),
                List.of(),
                List.of(),
                SinkClock.DEFAULT,
                /* regroupingId= */ 0,
                /* firstProducerGroupId= */ 0,
                request.options().latencyMillis()));
    return job == null
        ? context
            .getJobCatalog()
            .createJob(request.name(), JobState.DEPLOYING, List.of(group), definition)
        : context
            .getJobCatalog()
            .updateJob(job.withContent(job.state(), List.of(group), definition), false);
  }

  private CompletableFuture<JobInfo> createTasks(JobInfo job) {
    if (!isOwnJob(job)) {
      throw new RequestException(
          AdminErrors.JOB_EXISTS,
          "job \""
              + job.name()
              + "\" already exists; upgrade it, delete it or choose another name");
    }
    if (job.state() != JobState.DEPLOYING) {
      return CompletableFuture.completedFuture(job);
    }
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    List<TaskGroup> groups = new ArrayList<>(JobDefinitions.listChainGroups(definition.plan()));
    groups.add(new TaskGroup(JobDefinition.RELAY_GROUP_ID, TaskGroup.Kind.RELAY, countRelays()));
    groups.addAll(job.groups());
    JobInfo runningJob = job.withContent(JobState.RUNNING, groups, job.definition());
    return context
        .storeJar(job, definition.artifact(), jar, isActive)
        .thenCompose(stored -> context.getJobCatalog().updateJob(runningJob, false));
  }

  private int countRelays() {
    return Math.min(MAX_RELAY_PARTITIONS, context.getCluster().getServers().size());
  }

  private boolean isOwnJob(JobInfo job) {
    return JobDefinitions.decodeDefinition(job).deploymentId() == request.operationId();
  }
}
