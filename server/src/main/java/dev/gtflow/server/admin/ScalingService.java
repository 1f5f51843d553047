package dev.gtflow.server.admin;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.control.leader.Controller;
import dev.gtflow.protocol.admin.Partitioning;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.server.scaling.ClusterLoad;
import dev.gtflow.server.scaling.ScalingLimits;
import dev.gtflow.server.status.StatusCollector.NodeReport;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;

/**
 * Measures the nodes for the jobs with {@code --partitions auto}, on the controller's leader. It
 * stores nothing, so the next leader measures again. The controller's load reports tell it when the
 * nodes' far larger status reports are worth polling. Main loop only.
 */
public final class ScalingService {
  private static final int SMOOTHING_SAMPLE_COUNT = 8;

  /** Sizes and merges need only one of this many samples. */
  private static final int SAMPLES_PER_SLOW_POLL = 15;

  /** The polls begin at this share of the load from which a range is split. */
  private static final double POLL_LOAD_FACTOR = 0.75;

  private final AdminContext context;
  private final ScalingLimits limits;
  private final Map<Long, AutoPartitioner> partitionersByJobId = new TreeMap<>();
  private boolean isMeasuring;
  private int skippedPollCount;
  private volatile OptionalDouble neededNodeCount = OptionalDouble.empty();

  public ScalingService(AdminContext context, ScalingLimits limits) {
    this.context = context;
    this.limits = limits;
  }

  public void start() {
    context.services().metrics().addCollector(this::listSamples);
    context.getCluster().addListener(this::updateJobs);
    updateJobs();
  }

  /** Returns, by job id, what this node has decided as the leader. */
  public Map<Long, Partitioning> getReports() {
    Map<Long, Partitioning> reports = new TreeMap<>();
    partitionersByJobId.forEach((jobId, each) -> reports.put(jobId, each.getReport()));
    return reports;
  }

  private void updateJobs() {
    partitionersByJobId.keySet().removeIf(jobId -> context.getCluster().findJob(jobId).isEmpty());
    if (!isMeasuring && !listManagedJobs().isEmpty()) {
      isMeasuring = true;
      scheduleMeasurement();
    }
  }

  private void scheduleMeasurement() {
    context.services().getMainLoop().schedule(limits.sampleInterval().toNanos(), this::measureLoad);
  }

  private void measureLoad() {
    if (listManagedJobs().isEmpty()) {
      partitionersByJobId.values().forEach(AutoPartitioner::recordGap);
      neededNodeCount = OptionalDouble.empty();
      isMeasuring = false;
      return;
    }
    Controller controller = context.control().findController().orElseThrow();
    updateNeededNodeCount(measureCluster(controller));
    if (++skippedPollCount < SAMPLES_PER_SLOW_POLL && !maySplitByLoad(controller)) {
      scheduleMeasurement();
      return;
    }
    skippedPollCount = 0;
    context
        .taskStatuses()
        .collectReports(context.getCluster().getNodes())
        .thenAccept(
            reports -> {
              scheduleMeasurement();
              // Outside the future, which would hide an exception.
              context.services().getMainLoop().execute(() -> applyReports(controller, reports));
            });
  }

  private List<JobInfo> listManagedJobs() {
    return context.control().findController().isEmpty()
        ? List.of()
        : context.getCluster().getJobs().stream()
            .filter(job -> !listAutomaticChains(job).isEmpty())
            .toList();
  }

  private static List<ChainPlan> listAutomaticChains(JobInfo job) {
    return JobDefinitions.decodeDefinition(job).plan().listAutomaticChains();
  }

  private boolean maySplitByLoad(Controller controller) {
    return listManagedJobs().stream()
        .flatMap(
            job ->
                listAutomaticChains(job).stream()
                    .flatMap(chain -> job.findGroup(chain.groupId()).stream())
                    .flatMap(group -> group.listTasks(job.id()).stream()))
        .anyMatch(
            task ->
                controller.getSurpluses().containsKey(task)
                    || controller.getTaskPermille(task)
                        >= POLL_LOAD_FACTOR * limits.maxSplitPermille());
  }

  private ClusterLoad measureCluster(Controller controller) {
    return new ClusterLoad(
        context.getCluster().getNodes().stream()
            .filter(node -> node.state() == NodeState.UP && !node.hasFault())
            .map(
                node ->
                    new ClusterLoad.Node(
                        context.control().getCapacityMillicores(node),
                        controller.getCpuPercent(node.id())))
            .toList());
  }

  private void updateNeededNodeCount(ClusterLoad cluster) {
    if (cluster.getNodeCount() > 0) {
      double sample = cluster.computeNeededNodeCount();
      double previous = neededNodeCount.orElse(sample);
      neededNodeCount = OptionalDouble.of(previous + (sample - previous) / SMOOTHING_SAMPLE_COUNT);
    }
  }

  private void applyReports(Controller controller, Map<String, NodeReport> reports) {
    ClusterLoad cluster = measureCluster(controller);
    List<JobInfo> jobs =
        cluster.getNodeCount() == 0 || !controller.isActive() ? List.of() : listManagedJobs();
    partitionersByJobId.forEach(
        (jobId, partitioner) -> {
          if (jobs.stream().noneMatch(job -> job.id() == jobId)) {
            partitioner.recordGap();
          }
        });
    Map<TaskId, TaskStatus> statuses = context.taskStatuses().mergeStatuses(reports.values());
    for (JobInfo job : jobs) {
      partitionersByJobId
          .computeIfAbsent(job.id(), jobId -> new AutoPartitioner(context, limits))
          .applyLoads(job, cluster, controller, reports.values(), statuses);
    }
  }

  private List<Metrics.Sample> listSamples() {
    return neededNodeCount.stream()
        .mapToObj(
            count ->
                new Metrics.Sample(
                    "gtflow_needed_nodes",
                    "Nodes of the present size that would carry the load at 60% of their CPU.",
                    /* isCounter= */ false,
                    List.of(),
                    Math.max(1, Math.ceil(count))))
        .toList();
  }
}
