package dev.gtflow.simulation;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskId;
import java.util.HashMap;
import java.util.Map;

/** Checks that no two replicas, at any times, hold different values for one version of an item. */
final class MetadataAgreement {
  private record Version(long clusterId, Object item, long number) {}

  private final Map<Version, Object> values = new HashMap<>();

  void checkReplica(SimulatedNode node) {
    ClusterView view = node.getView();
    for (JobInfo job : view.getJobs()) {
      checkValue(
          node,
          "job " + job.id() + " at layout revision " + job.sumLayoutRevisions(),
          job.version(),
          job);
      for (TaskId task : job.listTasks()) {
        view.findAssignment(task).ifPresent(owner -> checkValue(node, task, owner.epoch(), owner));
      }
    }
    node.getNode()
        .getControl()
        .getLogCatalog()
        .getSegmentLists()
        .forEach((log, segments) -> checkValue(node, log, segments.version(), segments));
  }

  private void checkValue(SimulatedNode node, Object item, long number, Object value) {
    Object other =
        values.putIfAbsent(new Version(node.getView().getClusterId(), item, number), value);
    if (other != null && !other.equals(value)) {
      throw new Violation(
          "the metadata diverged: version %d of %s is %s on %s, but was %s"
              .formatted(number, item, value, node, other));
    }
  }
}
