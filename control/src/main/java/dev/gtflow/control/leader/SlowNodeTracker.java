package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.control.failure.BandwidthTester;
import dev.gtflow.control.follower.LeaderInput;
import dev.gtflow.control.metadata.Command;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.control.metadata.StateLimits;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.cluster.TaskLoad;
import dev.gtflow.protocol.env.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Empties slow nodes. Only a measurement undoes that. */
final class SlowNodeTracker {
  private static final Logger LOG = LoggerFactory.getLogger(SlowNodeTracker.class);

  /** See journal/bug-slow-node-interrupts-spilled-restore.md. */
  private static final int SPILLED_RESTORE_FACTOR = 100;

  private static final int COLLECTOR_BOUND_PERCENT = 25;
  private static final long MAX_WARM_UP_NANOS = MILLISECONDS.toNanos(15_000);

  private final ControlContext context;
  private final EventLoop loop;
  private final Replica replica;
  private final HealthModel health;
  private final LoadTable loads;
  private final RandomGenerator random;
  private final Map<String, Long> saturationNanosByNodeId = new HashMap<>();
  private final Set<String> testedNodeIds = new HashSet<>();
  private final Map<String, String> pendingCauses = new TreeMap<>();

  SlowNodeTracker(ControlContext context, HealthModel health, LoadTable loads) {
    this.context = context;
    this.health = health;
    this.loads = loads;
    loop = context.getLoop();
    replica = context.replica();
    random = context.environment().createRandom();
  }

  /** Returns whether {@code report} confirms that its node is slow. */
  boolean addReport(LeaderInput.Load report, List<TaskLoad> lateTasks) {
    String nodeId = report.nodeId();
    long now = loop.nowNanos();
    Optional<String> cause = findCause(report, lateTasks).map(each -> blameCollector(report, each));
    if (cause.isEmpty() || replica.getSlowNodes().containsKey(nodeId)) {
      health.weakenSymptom(nodeId, Symptom.SLOW);
      return false;
    }
    // A pause began before its report. The bound keeps a single one from being confirmed.
    long pauseNanos =
        Math.min(
            MILLISECONDS.toNanos(report.pauseMillis()), context.timeouts().getHeartbeatNanos());
    health.recordSymptom(nodeId, Symptom.SLOW, now - pauseNanos, now);
    // A move must not cost more than the slowness has cost so far.
    if (!canSpareNode(nodeId)
        || !health.tryConfirm(
            nodeId, Symptom.SLOW, estimateRestoreNanos(nodeId) + estimateWarmUpNanos(report))) {
      return false;
    }
    // The metadata holds it from now on, and the penalty follows the test that ends it.
    health.clearSymptom(nodeId, Symptom.SLOW);
    pendingCauses.put(nodeId, cause.get());
    return true;
  }

  /** Appends the pending changes to {@code batch}, and starts to test each slow node. */
  void publishChanges(Metadata draft, Consumer<Command> batch) {
    pendingCauses.forEach(
        (nodeId, cause) -> {
          LOG.warn("node {} is {}", nodeId, cause.isEmpty() ? "no longer slow" : "slow: " + cause);
          batch.accept(new Command.SetSlowness(nodeId, cause));
        });
    pendingCauses.clear();
    for (String nodeId : draft.getHealthTable().getSlowNodes().keySet()) {
      if (testedNodeIds.add(nodeId)) {
        scheduleTest(nodeId, Tuning.REPORT_LIFETIME_NANOS);
      }
    }
  }

  /** Returns whether the other nodes have shown room for this one's tasks. */
  private boolean canSpareNode(String nodeId) {
    // Among starved processes, some always pause longer than the median.
    int maxSlowCount =
        Math.min(
            (replica.getNodes().size() - 1) / 2,
            isSaturated(loads.getMedianCpuPercent()) ? 1 : Integer.MAX_VALUE);
    // The tested nodes include those whose slowness is still being committed.
    return Math.max(replica.getSlowNodes().size(), testedNodeIds.size()) + pendingCauses.size()
            < maxSlowCount
        && !loads.areOtherNodesRecovering(nodeId);
  }

  private long estimateRestoreNanos(String nodeId) {
    List<TaskId> tasks =
        replica.getMetadata().getJobTable().getAssignments().stream()
            .filter(owner -> owner.nodeId().equals(nodeId))
            .map(TaskAssignment::task)
            .filter(task -> replica.getResidentStateBytes(task) > 0)
            .toList();
    long stateBytes = tasks.stream().mapToLong(replica::getResidentStateBytes).sum();
    List<TaskLoad> knownLoads =
        tasks.stream().flatMap(task -> loads.findLoad(task).stream()).toList();
    // The log of an earlier release is converted, with all that it spilled at 15/16 of the limit.
    boolean mayHaveUnreportedSpills =
        knownLoads.size() < tasks.size()
            && replica
                .findNode(nodeId)
                .filter(node -> stateBytes > node.profile().stateLimitBytes() / 8 * 7)
                .isPresent();
    return StateLimits.estimateRestoreNanos(stateBytes)
        * (mayHaveUnreportedSpills ? SPILLED_RESTORE_FACTOR : 1);
  }

  /**
   * Moved tasks with large state run on cold caches, and displace those of their new node. Only a
   * node whose process pauses is certainly worse.
   */
  private long estimateWarmUpNanos(LeaderInput.Load report) {
    long storedBytes = loads.sumStoredBytes(report.nodeId());
    return loads.isLongPause(report.pauseMillis())
        ? 0
        : Math.min(MAX_WARM_UP_NANOS, StateLimits.estimateRestoreNanos(storedBytes));
  }

  private Optional<String> findCause(LeaderInput.Load report, List<TaskLoad> lateTasks) {
    // Lag and short pauses are normal on a saturated machine, whose capacity is lowered instead.
    boolean isSaturated = isSaturated(report.cpuPercent());
    if (isSaturated) {
      saturationNanosByNodeId.put(report.nodeId(), loop.nowNanos());
    }
    // Its tasks are the last to finish a backlog, also when the others no longer take its cores.
    saturationNanosByNodeId
        .values()
        .removeIf(nanos -> loop.nowNanos() - nanos > Tuning.RECOVERY_NANOS);
    boolean wasSaturated = saturationNanosByNodeId.containsKey(report.nodeId());
    if (loads.isLongPause(report.pauseMillis() / (isSaturated ? 3 : 1))) {
      return Optional.of("CPU: its process paused for " + report.pauseMillis() + " ms");
    }
    return lateTasks.stream()
        .filter(load -> !wasSaturated && !loads.isHeavy(load))
        .findFirst()
        .map(
            load ->
                loads.hasLateCommits(load)
                    ? "network: its commits took " + load.commitMillis() + " ms"
                    : "network: its input waited " + load.inputLagMillis() + " ms at producers");
  }

  /** Frequent short collections delay commits and input as a slow network does. */
  private static String blameCollector(LeaderInput.Load report, String cause) {
    return report.collectorPercent() >= COLLECTOR_BOUND_PERCENT
        ? "memory: the garbage collector paused it %d%% of the time"
            .formatted(report.collectorPercent())
        : cause;
  }

  private static boolean isSaturated(long cpuPercent) {
    return cpuPercent >= Tuning.SATURATED_CPU_PERCENT;
  }

  private void scheduleTest(String nodeId, long delayNanos) {
    int term = replica.getMetadata().getTerm();
    loop.schedule(
        delayNanos,
        () -> {
          Optional<NodeInfo> node = replica.findNode(nodeId);
          if (node.isEmpty() || replica.getMetadata().getTerm() != term) {
            testedNodeIds.remove(nodeId);
          } else {
            testNode(
                node.get(),
                Tuning.OBSERVER_COUNT,
                Math.min(2 * delayNanos, Tuning.BASE_PENALTY_NANOS));
          }
        });
  }

  private void testNode(NodeInfo node, int remainingCount, long retryNanos) {
    List<NodeInfo> peers =
        replica.getNodes().stream()
            .filter(peer -> peer.isRunning() && !testedNodeIds.contains(peer.id()))
            .toList();
    if (loads.hasRecurringPauses(node.id())) {
      // It would pass a test between two pauses.
      scheduleTest(node.id(), Tuning.REPORT_LIFETIME_NANOS);
    } else if (!node.isRunning() || peers.isEmpty() || loads.isStarved(node.id())) {
      scheduleTest(node.id(), retryNanos);
    } else if (remainingCount == 0) {
      testedNodeIds.remove(node.id());
      health.addPenalty(node.id(), Tuning.SYMPTOM_FACTOR);
      pendingCauses.put(node.id(), "");
    } else {
      // Half as much again covers shards and shuffles.
      long bytesPerSecond = loads.computeMeanInputBytesPerSecond() * 3 / 2;
      BandwidthTester.testNode(
              context, node, peers.get(random.nextInt(peers.size())), bytesPerSecond)
          .thenAccept(
              hasPassed -> {
                if (hasPassed) {
                  testNode(node, remainingCount - 1, retryNanos);
                } else {
                  scheduleTest(node.id(), retryNanos);
                }
              });
    }
  }
}
