package dev.gtflow.server.admin;

import dev.gtflow.protocol.admin.Partitioning;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.server.scaling.ClusterLoad;
import dev.gtflow.server.scaling.ScalingLimits;
import dev.gtflow.server.status.StatusCollector.NodeReport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;

/**
 * Measures the nodes for the jobs with {@code --partitions auto}, on the controller's leader. It
 * stores nothing, so the next leader measures again. Main loop only.
 */
public final class ScalingService {
  private static final int SMOOTHING_SAMPLE_COUNT = 8;

  private final AdminContext context;
  private final ScalingLimits limits;
  private final Map<Long, AutoPartitioner> partitionersByJobId = new TreeMap<>();
  private boolean isMeasuring;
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
    context
        .taskStatuses()
        .collectReports(context.getCluster().getNodes())
        .thenAccept(
            reports -> {
              scheduleMeasurement();
              // Outside the future, which would hide an exception.
              context.services().getMainLoop().execute(() -> applyReports(reports));
            });
  }

  private List<JobInfo> listManagedJobs() {
    return !context.control().isLeader()
        ? List.of()
        : context.getCluster().getJobs().stream()
            .filter(job -> JobDefinitions.decodeDefinition(job).plan().options().isAutomatic())
            .toList();
  }

  private void applyReports(Map<String, NodeReport> reports) {
    Map<String, ClusterLoad.Node> nodesById = new LinkedHashMap<>();
    for (NodeInfo node : context.getCluster().getNodes()) {
      NodeReport report = reports.get(node.id());
      if (report != null && node.state() == NodeState.UP && !node.hasFault()) {
        nodesById.put(
            node.id(),
            new ClusterLoad.Node(
                context.control().getCapacityMillicores(node), report.cpuPercent()));
      }
    }
    ClusterLoad cluster = new ClusterLoad(List.copyOf(nodesById.values()));
    List<JobInfo> jobs = cluster.getNodeCount() == 0 ? List.of() : listManagedJobs();
    partitionersByJobId.forEach(
        (jobId, partitioner) -> {
          if (jobs.stream().noneMatch(job -> job.id() == jobId)) {
            partitioner.recordGap();
          }
        });
    if (jobs.isEmpty()) {
      return;
    }
    double sample = cluster.computeNeededNodeCount();
    double previous = neededNodeCount.orElse(sample);
    neededNodeCount = OptionalDouble.of(previous + (sample - previous) / SMOOTHING_SAMPLE_COUNT);
    Map<TaskId, TaskStatus> statuses = context.taskStatuses().mergeStatuses(reports.values());
    for (JobInfo job : jobs) {
      partitionersByJobId
          .computeIfAbsent(job.id(), jobId -> new AutoPartitioner(context, limits))
          .applyLoads(job, cluster, reports, statuses);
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
