package dev.gtflow.control.leader;

import dev.gtflow.control.follower.LeaderInput;
import dev.gtflow.control.metadata.Capacity;
import dev.gtflow.control.metadata.Command;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.protocol.cluster.NodeInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records each node's {@link Capacity} in the metadata when its CPU limit changes, or when its CPU
 * is saturated by less load than the others carry. Only a measurement raises that speed again.
 */
final class CapacityTracker {
  private static final Logger LOG = LoggerFactory.getLogger(CapacityTracker.class);

  /** A saturated node is compared with the median only if that is so much less busy. */
  private static final int MIN_DIFFERENCE_PERCENT = 15;

  private final ControlContext context;
  private final HealthModel health;
  private final LoadTable loads;
  private final Map<String, Long> headroomSinceNanos = new HashMap<>();
  private final Map<String, Capacity> pendingCapacities = new TreeMap<>();

  CapacityTracker(ControlContext context, HealthModel health, LoadTable loads) {
    this.context = context;
    this.health = health;
    this.loads = loads;
  }

  void addReport(LeaderInput.Load report, boolean hasLateTask) {
    NodeInfo node = context.replica().findNode(report.nodeId()).orElse(null);
    if (node == null) {
      return;
    }
    Capacity recorded = context.replica().getMetadata().getHealthTable().getCapacity(node);
    boolean isSaturated = isSaturatedAlone(report, hasLateTask);
    boolean hasHeadroom = hasLastingHeadroom(report, recorded);
    // The speed was measured under the former limit.
    int speedPermille =
        report.millicores() != recorded.millicores()
            ? Capacity.FULL_SPEED
            : isSaturated || hasHeadroom
                ? Capacity.limitSpeed(loads.computeRelativeSpeed(report))
                : recorded.speedPermille();
    Capacity capacity = new Capacity(node.startId(), report.millicores(), speedPermille);
    if (!capacity.equals(recorded)) {
      pendingCapacities.put(node.id(), capacity);
    }
  }

  /** Appends the pending changes to {@code batch}. */
  void publishChanges(Metadata draft, Consumer<Command> batch) {
    headroomSinceNanos.keySet().removeIf(id -> draft.getNodeTable().findNode(id).isEmpty());
    pendingCapacities.forEach(
        (nodeId, capacity) -> {
          LOG.info(
              "node {} has {} millicores, at {}% of the median speed",
              nodeId, capacity.millicores(), capacity.speedPermille() / 10);
          batch.accept(new Command.SetCapacity(nodeId, capacity));
        });
    pendingCapacities.clear();
  }

  private boolean isSaturatedAlone(LeaderInput.Load report, boolean hasLateTask) {
    String nodeId = report.nodeId();
    if (!hasLateTask
        || report.cpuPercent() < Tuning.SATURATED_CPU_PERCENT
        || report.cpuPercent() < loads.getMedianCpuPercent() + MIN_DIFFERENCE_PERCENT) {
      health.weakenSymptom(nodeId, Symptom.SATURATED);
      return false;
    }
    if (!health.reportSymptom(nodeId, Symptom.SATURATED)) {
      return false;
    }
    health.clearSymptom(nodeId, Symptom.SATURATED);
    health.addPenalty(nodeId, Tuning.SYMPTOM_FACTOR);
    return true;
  }

  /** Returns whether the node would still have headroom at a load that saturates the median. */
  private boolean hasLastingHeadroom(LeaderInput.Load report, Capacity recorded) {
    long medianPercent = loads.getMedianCpuPercent();
    if (recorded.speedPermille() == Capacity.FULL_SPEED
        || medianPercent < Tuning.MIN_COMPARABLE_CPU_PERCENT
        || 100L * report.cpuPercent() >= Tuning.SATURATED_CPU_PERCENT * medianPercent) {
      headroomSinceNanos.remove(report.nodeId());
      return false;
    }
    // When the load leaves, the first report is compared with the others' earlier ones.
    long now = context.getLoop().nowNanos();
    long sinceNanos = headroomSinceNanos.computeIfAbsent(report.nodeId(), id -> now);
    return now - sinceNanos >= Tuning.MIN_HEADROOM_NANOS
        && headroomSinceNanos.remove(report.nodeId(), sinceNanos);
  }
}
