package dev.gtflow.bench.fault;

import dev.gtflow.bench.load.JobHandle;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.ClusterStatus.NodeSummary;
import dev.gtflow.protocol.admin.TaskSummary;
import java.util.List;
import java.util.stream.Stream;

/** The nodes among which a fault chooses. */
public enum FaultTarget {
  ANY,
  WORKER,
  CONTROLLER,
  /** The owners of the stage that is keyed by truck. */
  WINDOW,
  LEDGER;

  List<String> listNodeIds(JobHandle job) {
    ClusterStatus status = job.fetchStatus();
    Stream<NodeSummary> nodes = status.nodes().stream();
    Stream<String> ids =
        switch (this) {
          case ANY -> nodes.map(NodeSummary::id);
          case WORKER -> nodes.filter(node -> node.role().equals("worker")).map(NodeSummary::id);
          case CONTROLLER -> nodes.filter(NodeSummary::controller).map(NodeSummary::id);
          case WINDOW -> job.listTasks(status, "window").stream().map(TaskSummary::node);
          case LEDGER -> job.listTasks(status, "ledger").stream().map(TaskSummary::node);
        };
    return ids.distinct().toList();
  }
}
