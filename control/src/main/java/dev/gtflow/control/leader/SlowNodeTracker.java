package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.failure.BandwidthTester;
import dev.gtflow.control.failure.LoadReporter;
import dev.gtflow.control.follower.LeaderInput;
import dev.gtflow.control.metadata.Command;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.control.metadata.StateLimits;
import dev.gtflow.protocol.cluster.NodeInfo;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives symptoms from load reports. Every measure is compared with the median of the node's
 * peers, so an overload of all machines shows nowhere. Only a measurement ends a restriction.
 */
final class SlowNodeTracker {
  private static final Logger LOG = LoggerFactory.getLogger(SlowNodeTracker.class);
  private static final int SATURATED_CPU_PERCENT = 80;
  private static final int HEADROOM_CPU_PERCENT = 65;

  /** A task that works for more of the time causes its backlog itself. */
  private static final int HEAVY_TASK_PERMILLE = 500;

  /** For this long, a new epoch may be behind because it replays input on uncompiled code. */
  private static final long CATCH_UP_NANOS = SECONDS.toNanos(10);

  /** A pause began before its report. The bound keeps a single one from being confirmed. */
  private static final long MAX_PAUSE_CREDIT_NANOS = MILLISECONDS.toNanos(550);

  private static final long MIN_TEST_DELAY_NANOS = SECONDS.toNanos(5);
  private static final long MAX_TEST_DELAY_NANOS = MINUTES.toNanos(2);

  private static final int REQUIRED_PASS_COUNT = 3;

  /** One epoch of a task, which starts with a backlog. */
  private static final class CatchUp {
    final long epoch;
    final long startNanos;
    boolean isComplete;

    CatchUp(long epoch, long startNanos) {
      this.epoch = epoch;
      this.startNanos = startNanos;
    }
  }

  private final ControlContext context;
  private final EventLoop loop;
  private final HealthModel health;
  private final LoadTable loads;
  private final RandomGenerator random;
  private final Map<TaskId, CatchUp> catchUps = new HashMap<>();

  /** The node of each task that has been late ever since it moved. */
  private final Map<TaskId, String> unrecoveredTasks = new HashMap<>();

  private final Map<String, Double> capacities = new HashMap<>();
  private final Set<String> testedNodeIds = new HashSet<>();
  private final Map<String, String> pendingCauses = new TreeMap<>();

  SlowNodeTracker(ControlContext context, HealthModel health, LoadTable loads) {
    this.context = context;
    this.health = health;
    this.loads = loads;
    loop = context.getLoop();
    random = context.environment().createRandom();
  }

  /** Returns the node's share of tasks, relative to that of a normal node. */
  double getCapacity(String nodeId) {
    return capacities.getOrDefault(nodeId, 1.0);
  }

  /** Returns whether {@code report} confirms that its node is slow. */
  boolean addReport(LeaderInput.Load report) {
    String nodeId = report.nodeId();
    List<TaskLoad> lateTasks =
        report.tasks().stream().filter(load -> isLate(nodeId, load)).toList();
    updateCapacity(report, !lateTasks.isEmpty());
    Optional<String> cause = findCause(report, lateTasks);
    if (cause.isEmpty()) {
      health.weakenSymptom(nodeId, Symptom.SLOW);
      return false;
    }
    // A move must not cost more than the slowness has cost so far.
    long restoreNanos = StateLimits.estimateRestoreNanos(sumStateBytes(report));
    Replica replica = context.replica();
    // Among starved processes, some always pause longer than the median.
    int maxSlowCount =
        Math.min(
            (replica.getNodes().size() - 1) / 2,
            loads.getMedianCpuPercent() > HEADROOM_CPU_PERCENT ? 1 : Integer.MAX_VALUE);
    // While tasks that have moved stay late, the other nodes have shown no headroom.
    boolean mayConfirm =
        unrecoveredTasks.values().stream().allMatch(nodeId::equals)
            && !replica.getSlowNodes().containsKey(nodeId)
            && replica.getSlowNodes().size() + pendingCauses.size() < maxSlowCount;
    if (!health.recordSymptom(
        nodeId,
        Symptom.SLOW,
        loop.nowNanos(),
        mayConfirm
            ? restoreNanos
                - Math.min(MILLISECONDS.toNanos(report.pauseMillis()), MAX_PAUSE_CREDIT_NANOS)
            : Long.MAX_VALUE / 2)) {
      return false;
    }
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
    unrecoveredTasks.keySet().removeIf(draft.getJobTable()::isDeleted);
    catchUps.keySet().removeIf(draft.getJobTable()::isDeleted);
    capacities
        .keySet()
        .removeIf(
            nodeId -> draft.getNodeTable().findNode(nodeId).filter(NodeInfo::isRunning).isEmpty());
    for (String nodeId : draft.getHealthTable().getSlowNodes().keySet()) {
      if (testedNodeIds.add(nodeId)) {
        scheduleTest(nodeId, MIN_TEST_DELAY_NANOS);
      }
    }
  }

  /** A report omits the tasks that are restoring, whose sizes only the metadata has. */
  private long sumStateBytes(LeaderInput.Load report) {
    Replica replica = context.replica();
    return Math.max(
        report.tasks().stream().mapToLong(TaskLoad::stateBytes).sum(),
        replica.getMetadata().getJobTable().getAssignments().stream()
            .filter(owner -> owner.nodeId().equals(report.nodeId()))
            .mapToLong(owner -> replica.getStateBytes(owner.task()))
            .sum());
  }

  private boolean isLate(String nodeId, TaskLoad load) {
    long now = loop.nowNanos();
    CatchUp catchUp =
        catchUps.merge(
            load.task(),
            new CatchUp(load.epoch(), now),
            (known, reported) -> known.epoch == reported.epoch ? known : reported);
    boolean isLate =
        hasLateCommits(load)
            || loads
                .findGroupLoad(load)
                .filter(
                    group ->
                        load.inputBytesPerSecond() > 0
                            && isOutlier(load.inputLagMillis(), group.inputLagMillis()))
                .isPresent();
    boolean hasHadTime = now - catchUp.startNanos >= CATCH_UP_NANOS;
    catchUp.isComplete |= hasHadTime && !isLate;
    if (isLate && !catchUp.isComplete) {
      unrecoveredTasks.put(load.task(), nodeId);
    } else {
      unrecoveredTasks.remove(load.task());
    }
    return isLate && hasHadTime;
  }

  private boolean hasLateCommits(TaskLoad load) {
    return loads
        .findGroupLoad(load)
        .filter(group -> isOutlier(load.commitMillis(), group.commitMillis()))
        .isPresent();
  }

  private boolean isHeavy(TaskLoad load) {
    return load.busyPermille() > HEAVY_TASK_PERMILLE
        || loads
            .findGroupLoad(load)
            .filter(group -> load.inputBytesPerSecond() > 2 * group.inputBytesPerSecond())
            .isPresent();
  }

  private Optional<String> findCause(LeaderInput.Load report, List<TaskLoad> lateTasks) {
    // Short pauses are normal on a busy machine, whose capacity is lowered instead.
    if (isOutlier(
        report.pauseMillis() / (isCpuBound(report) ? 3 : 1), loads.getMedianPauseMillis())) {
      return Optional.of("CPU: its process paused for " + report.pauseMillis() + " ms");
    }
    return lateTasks.stream()
        .filter(load -> !isCpuBound(report) && !isHeavy(load))
        .findFirst()
        .map(
            load ->
                hasLateCommits(load)
                    ? "network: its commits took " + load.commitMillis() + " ms"
                    : "network: its input waited " + load.inputLagMillis() + " ms at producers");
  }

  private void updateCapacity(LeaderInput.Load report, boolean hasLateTask) {
    String nodeId = report.nodeId();
    long medianPercent = Math.max(1, loads.getMedianCpuPercent());
    if (!hasLateTask || !isCpuBound(report) || medianPercent > HEADROOM_CPU_PERCENT) {
      health.clearSymptom(nodeId, Symptom.SATURATED);
    } else if (health.recordSymptom(nodeId, Symptom.SATURATED)) {
      capacities.put(nodeId, getCapacity(nodeId) * (double) medianPercent / report.cpuPercent());
      health.clearSymptom(nodeId, Symptom.SATURATED);
      health.recordEvacuation(nodeId);
    }
    if (report.cpuPercent()
        < Math.max((double) medianPercent / 2, HEADROOM_CPU_PERCENT * getCapacity(nodeId))) {
      capacities.remove(nodeId);
    }
  }

  private static boolean isCpuBound(LeaderInput.Load report) {
    return report.cpuPercent() >= SATURATED_CPU_PERCENT;
  }

  private static boolean isOutlier(long millis, long medianMillis) {
    return millis > 2 * medianMillis + LoadReporter.NOTICEABLE_DELAY_MILLIS;
  }

  private void scheduleTest(String nodeId, long delayNanos) {
    int term = context.replica().getMetadata().getTerm();
    loop.schedule(
        delayNanos,
        () -> {
          Optional<NodeInfo> node = context.replica().findNode(nodeId);
          if (node.isEmpty() || context.replica().getMetadata().getTerm() != term) {
            testedNodeIds.remove(nodeId);
            return;
          }
          testNode(node.get(), REQUIRED_PASS_COUNT)
              .thenAccept(
                  hasPassed -> {
                    if (hasPassed && !loads.isStarved(nodeId)) {
                      testedNodeIds.remove(nodeId);
                      health.recordEvacuation(nodeId);
                      pendingCauses.put(nodeId, "");
                    } else {
                      scheduleTest(nodeId, Math.min(2 * delayNanos, MAX_TEST_DELAY_NANOS));
                    }
                  });
        });
  }

  private CompletableFuture<Boolean> testNode(NodeInfo node, int passCount) {
    List<NodeInfo> peers =
        context.replica().getNodes().stream()
            .filter(peer -> peer.isRunning() && !testedNodeIds.contains(peer.id()))
            .toList();
    if (!node.isRunning() || peers.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    // Half as much again covers shards and shuffles.
    return BandwidthTester.testNode(
            context,
            node,
            peers.get(random.nextInt(peers.size())),
            loads.computeMeanInputBytesPerSecond() * 3 / 2)
        .thenCompose(
            hasPassed ->
                hasPassed && passCount > 1
                    ? testNode(node, passCount - 1)
                    : CompletableFuture.completedFuture(hasPassed));
  }
}
