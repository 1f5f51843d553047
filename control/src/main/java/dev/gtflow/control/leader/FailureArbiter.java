package dev.gtflow.control.leader;

import dev.gtflow.control.failure.Prober;
import dev.gtflow.control.metadata.Command;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides suspicions on the leader. A node has failed when neither the leader nor any of a few
 * other servers gets an answer from it, and at least one of those servers says so.
 */
final class FailureArbiter {
  private static final int OBSERVER_COUNT = 3;

  private static final class Investigation {
    final NodeInfo node;
    int pendingObserverCount;
    boolean isCorroborated;
    boolean isAlive;
    Prober.@Nullable Verdict directVerdict;

    Investigation(NodeInfo node) {
      this.node = node;
    }
  }

  private final ControlContext context;
  private final Prober prober;
  private final FailureReporter reachability;
  private final Consumer<Command.MarkDown> failureHandler;
  private final RandomGenerator random;
  private final Map<String, Investigation> investigations = new HashMap<>();
  private final Set<String> recentlyAliveIds = new HashSet<>();

  /** Random observers alone would sooner or later all miss a node that has lost some links. */
  private final Map<String, NodeInfo> successfulObserversByNodeId = new HashMap<>();

  private final OverloadDetector overload = new OverloadDetector();

  FailureArbiter(
      ControlContext context,
      Prober prober,
      FailureReporter reachability,
      Consumer<Command.MarkDown> failureHandler) {
    this.context = context;
    this.prober = prober;
    this.reachability = reachability;
    this.failureHandler = failureHandler;
    random = context.environment().createRandom();
  }

  /** Returns whether the node is being probed, and no earlier probes have found it alive. */
  boolean isUnderInvestigation(NodeInfo node) {
    return isUndecided(node) && !recentlyAliveIds.contains(node.id());
  }

  /** Returns whether the node may be about to be declared down. */
  boolean isInDoubt(NodeInfo node) {
    // A run that is only now being registered is not the one in doubt.
    return (isUndecided(node) || reachability.isSuspected(node.id()))
        && context.replica().getMetadata().getNodeTable().isRunning(node.id(), node.startId());
  }

  /**
   * Probes {@code node} for {@code durationNanos}, and returns false if that is already under way.
   */
  boolean investigateNode(NodeInfo node, long durationNanos) {
    Investigation investigation = new Investigation(node);
    if (investigations.putIfAbsent(node.id(), investigation) != null) {
      return false;
    }
    List<NodeInfo> observers = chooseObservers(node);
    investigation.pendingObserverCount = observers.size();
    investigation.isCorroborated = observers.isEmpty();
    prober
        .probeNode(node, durationNanos)
        .thenAccept(
            verdict -> {
              investigation.directVerdict = verdict;
              weighVerdict(investigation, verdict);
            });
    for (NodeInfo observer : observers) {
      prober
          .probeNodeFrom(observer, node, durationNanos)
          .whenComplete(
              (verdict, failure) -> {
                investigation.pendingObserverCount--;
                investigation.isCorroborated |= failure == null;
                if (verdict == Prober.Verdict.ALIVE) {
                  successfulObserversByNodeId.put(node.id(), observer);
                }
                weighVerdict(investigation, verdict);
              });
    }
    return true;
  }

  private boolean isUndecided(NodeInfo node) {
    Investigation investigation = investigations.get(node.id());
    return investigation != null && !investigation.isAlive;
  }

  private void weighVerdict(Investigation investigation, Prober.@Nullable Verdict verdict) {
    NodeInfo node = investigation.node;
    if (verdict == Prober.Verdict.ALIVE && recentlyAliveIds.add(node.id())) {
      context
          .getLoop()
          .schedule(context.timeouts().getFailureNanos(), () -> recentlyAliveIds.remove(node.id()));
      if (node.role() == NodeRole.WORKER) {
        overload.recordLateWorker(
            node.id(), context.getLoop().nowNanos(), context.timeouts().getFailureNanos());
      }
    }
    investigation.isAlive |= verdict == Prober.Verdict.ALIVE;
    // Waiting for the direct probe limits the rate of investigations of a node behind a broken
    // link.
    if (investigation.directVerdict == null) {
      return;
    }

    if (!investigation.isAlive && investigation.isCorroborated) {
      if (investigations.remove(node.id(), investigation) && !deferFailover(investigation)) {
        String cause =
            investigation.directVerdict == Prober.Verdict.EXITED ? "process exited" : "no response";
        failureHandler.accept(
            new Command.MarkDown(
                node.id(), node.startId(), cause, context.environment().getWallClockMillis()));
      }
    } else if (investigation.isAlive || investigation.pendingObserverCount == 0) {
      investigations.remove(node.id(), investigation);
    }
  }

  /** The worker's watcher repeats its suspicion, which starts the next investigation. */
  private boolean deferFailover(Investigation investigation) {
    return investigation.node.role() == NodeRole.WORKER
        && investigation.directVerdict == Prober.Verdict.SILENT
        && overload.deferFailover(
            investigation.node.id(),
            context.getLoop().nowNanos(),
            context.timeouts().getFailureNanos());
  }

  /** Chooses at random, among recently heard servers if possible, since many may fail together. */
  private List<NodeInfo> chooseObservers(NodeInfo suspect) {
    List<NodeInfo> candidates = new ArrayList<>(context.listOtherRunningServers());
    candidates.remove(suspect);
    long oldestNanos = context.getLoop().nowNanos() - 2 * context.timeouts().getHeartbeatNanos();
    Predicate<NodeInfo> isDoubtful =
        server ->
            isInDoubt(server)
                || context.messenger().getLastReceiveNanos(server.address()) < oldestNanos;
    if (!candidates.stream().allMatch(isDoubtful)) {
      candidates.removeIf(isDoubtful);
    }
    List<NodeInfo> observers = new ArrayList<>();
    NodeInfo successfulObserver = successfulObserversByNodeId.remove(suspect.id());
    if (successfulObserver != null && candidates.remove(successfulObserver)) {
      observers.add(successfulObserver);
    }
    while (observers.size() < OBSERVER_COUNT && !candidates.isEmpty()) {
      observers.add(candidates.remove(random.nextInt(candidates.size())));
    }
    return observers;
  }
}
