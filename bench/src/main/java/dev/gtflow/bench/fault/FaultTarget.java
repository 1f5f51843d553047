package dev.gtflow.bench.fault;

import dev.gtflow.bench.load.JobHandle;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.ClusterStatus.NodeSummary;
import dev.gtflow.protocol.admin.TaskSummary;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The nodes among which a fault chooses. */
public enum FaultTarget {
  ANY,
  WORKER,
  CONTROLLER,
  /** The owners of the stage that receives every event over a channel, if the job is not fused. */
  JOIN,
  /** The owners of the stage that is keyed by truck. */
  WINDOW,
  LEDGER;

  boolean isStage() {
    return this == JOIN || this == WINDOW || this == LEDGER;
  }

  String getStageName() {
    return name().toLowerCase(Locale.ROOT);
  }

  List<String> listNodeIds(JobHandle job) {
    ClusterStatus status = job.fetchStatus();
    Stream<NodeSummary> nodes = status.nodes().stream();
    Stream<String> ids =
        switch (this) {
          case ANY -> nodes.map(NodeSummary::id);
          case WORKER -> nodes.filter(node -> node.role().equals("worker")).map(NodeSummary::id);
          case CONTROLLER -> nodes.filter(NodeSummary::controller).map(NodeSummary::id);
          case JOIN, WINDOW, LEDGER ->
              job.listTasks(status, getStageName()).stream().map(TaskSummary::node);
        };
    return ids.distinct().toList();
  }
}
