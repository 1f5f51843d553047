package dev.gtflow.control.leader;

import dev.gtflow.control.failure.Prober;
import dev.gtflow.control.metadata.Command;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.control.raft.RaftGroup;
import dev.gtflow.control.raft.Voter;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Confirms suspicions on the leader. A node has failed when neither the leader nor any of a few
 * observers gets an answer to a probe, and at least one observer says so.
 */
final class FailureDetector {

  private static final class Suspicion {
    final NodeInfo node;
    final long silenceStartNanos;
    int pendingObserverCount;
    boolean isLeaderProbing;
    boolean isConfirmed;
    boolean hasAnswered;
    boolean hasExited;

    Suspicion(NodeInfo node, long silenceStartNanos) {
      this.silenceStartNanos = silenceStartNanos;
      this.node = node;
    }
  }

  private final ControlContext context;
  private final RaftGroup raft;
  private final Prober prober;
  private final HealthModel health;
  private final LoadTable loads;
  private final Consumer<Command> proposer;
  private final RandomGenerator random;
  private final Map<String, Suspicion> suspicions = new HashMap<>();

  /** Random observers alone would sooner or later all miss a node that has lost some links. */
  private final Map<String, NodeInfo> successfulObservers = new HashMap<>();

  /** Until a verdict is committed, reports would start probes and a wait for their verdicts. */
  private final Set<Long> declaredStartIds = new HashSet<>();

  FailureDetector(
      ControlContext context,
      RaftGroup raft,
      Prober prober,
      HealthModel health,
      LoadTable loads,
      Consumer<Command> proposer) {
    this.context = context;
    this.raft = raft;
    this.prober = prober;
    this.health = health;
    this.loads = loads;
    this.proposer = proposer;
    random = context.environment().createRandom();
  }

  /** Returns whether {@code node} is being probed and has not answered yet. */
  boolean isSilent(NodeInfo node) {
    Suspicion suspicion = suspicions.get(node.id());
    return suspicion != null && !suspicion.hasAnswered;
  }

  long countSilentNodes() {
    return suspicions.values().stream().filter(suspicion -> !suspicion.hasAnswered).count();
  }

  /** Probes {@code node} for the rest of its failure timeout, unless that is under way. */
  void suspectNode(NodeInfo node, long silenceNanos) {
    Suspicion suspicion = new Suspicion(node, context.getLoop().nowNanos() - silenceNanos);
    if (!node.isRunning()
        || declaredStartIds.contains(node.startId())
        || suspicions.putIfAbsent(node.id(), suspicion) != null) {
      return;
    }
    // A starved observer is suspected again and again, and would never finish a longer probe.
    if (!loads.isStarved(node.id())) {
      prober.cancelProbesThrough(node.address());
    }
    List<NodeInfo> otherWorkers =
        context.replica().getNodes().stream()
            .filter(
                other ->
                    other.role() == NodeRole.WORKER
                        && other.machine().equals(node.machine())
                        && !other.equals(node))
            .toList();
    boolean isStarved =
        node.role() == NodeRole.WORKER
            && 3 * otherWorkers.stream().filter(other -> loads.isStarved(other.id())).count()
                > otherWorkers.size();
    long timeoutNanos =
        isStarved
            ? Tuning.STARVED_TIMEOUT_FACTOR * context.timeouts().getFailureNanos()
            : health.getFailureNanos(node.id());
    startProbes(
        suspicion, Math.max(context.timeouts().getMinProbeNanos(), timeoutNanos - silenceNanos));
    if (node.role() == NodeRole.SERVER) {
      // The whole machine may be gone, and then nobody is watching its workers.
      otherWorkers.forEach(
          worker ->
              suspectNode(worker, Math.min(silenceNanos, context.timeouts().getSuspicionNanos())));
    }
  }

  private void startProbes(Suspicion suspicion, long durationNanos) {
    NodeInfo node = suspicion.node;
    List<NodeInfo> observers = chooseObservers(node);
    suspicion.pendingObserverCount = observers.size();
    suspicion.isConfirmed = observers.isEmpty();
    // After a mass failure, the leader must not dial hundreds of servers.
    suspicion.isLeaderProbing =
        observers.isEmpty() || !hasFixedObservers(node) || isConnected(node);
    if (suspicion.isLeaderProbing) {
      Futures.reportFailure(
          prober
              .probeNode(node, durationNanos)
              .thenAccept(
                  result -> {
                    suspicion.isLeaderProbing = false;
                    handleResult(suspicion, result);
                  }));
    }
    for (NodeInfo observer : observers) {
      Futures.reportFailure(
          prober
              .probeThrough(
                  findOpenRoute(observer).orElse(List.of(observer.address())),
                  node.address(),
                  node.startId(),
                  durationNanos,
                  getExtraTimeoutNanos(observer))
              .thenAccept(
                  result -> {
                    suspicion.pendingObserverCount--;
                    suspicion.isConfirmed |= result != Prober.Result.UNKNOWN;
                    if (result == Prober.Result.ALIVE) {
                      successfulObservers.put(node.id(), observer);
                    }
                    handleResult(suspicion, result);
                  }));
    }
  }

  /** Late timers prolong a probe. If its result always timed out, no failure would be confirmed. */
  private long getExtraTimeoutNanos(NodeInfo observer) {
    return loads.isStarved(observer.id()) || loads.isStarved(context.replica().getLocalNodeId())
        ? Tuning.STARVED_TIMEOUT_FACTOR * context.timeouts().getFailureNanos()
        : 0;
  }

  private void handleResult(Suspicion suspicion, Prober.Result result) {
    NodeInfo node = suspicion.node;
    suspicion.hasExited |= result == Prober.Result.EXITED;
    if (result == Prober.Result.ALIVE && !suspicion.hasAnswered) {
      suspicion.hasAnswered = true;
      // The delay limits the rate of probes of a node behind a broken link.
      context
          .getLoop()
          .schedule(
              context.timeouts().getHeartbeatNanos(),
              () -> suspicions.remove(node.id(), suspicion));
    }
    if (suspicion.hasAnswered || suspicion.isLeaderProbing) {
      return;
    }
    if (suspicion.isConfirmed && suspicions.remove(node.id(), suspicion)) {
      declaredStartIds.add(node.startId());
      context
          .getLoop()
          .schedule(
              context.timeouts().getStepNanos(), () -> declaredStartIds.remove(node.startId()));
      proposer.accept(
          new Command.MarkDown(
              node.id(),
              node.startId(),
              suspicion.hasExited ? "process exited" : "no response",
              context.environment().getWallClockMillis()));
    } else if (suspicion.pendingObserverCount == 0
        && suspicions.remove(node.id(), suspicion)
        && loads.isStarved(context.replica().getLocalNodeId())) {
      // A new leader learns of the starvation only now, and must not begin a longer timeout anew.
      suspectNode(node, context.getLoop().nowNanos() - suspicion.silenceStartNanos);
    }
  }

  /** Prefers recently heard servers, since many may fail together, and then connected ones. */
  private List<NodeInfo> chooseObservers(NodeInfo suspect) {
    List<NodeInfo> candidates = listCandidates(suspect);
    if (candidates.stream().anyMatch(this::isResponsive)) {
      candidates.removeIf(server -> !isResponsive(server));
    }
    NodeInfo successfulObserver = successfulObservers.remove(suspect.id());
    candidates.sort(
        Comparator.<NodeInfo, Boolean>comparing(server -> !server.equals(successfulObserver))
            .thenComparing(server -> !isConnected(server)));
    // Beyond the minimum, only observers that need no new connection are asked.
    long connectedCount =
        candidates.stream().filter(this::isConnected).limit(2L * Tuning.OBSERVER_COUNT).count();
    Stream<NodeInfo> preferred =
        candidates.stream()
            .filter(
                server -> server.equals(successfulObserver) || findOpenRoute(server).isPresent());
    return Stream.concat(preferred, candidates.stream())
        .distinct()
        .limit(Math.max(Tuning.OBSERVER_COUNT, connectedCount))
        .toList();
  }

  /** Dialing a hundred observers would starve the leader just after a mass failure. */
  private Optional<List<Peer>> findOpenRoute(NodeInfo observer) {
    if (isConnected(observer) || !hasFixedObservers(observer)) {
      return Optional.of(List.of(observer.address()));
    }
    return streamNeighbors(observer)
        .filter(relay -> isConnected(relay) && isResponsive(relay))
        .findFirst()
        .map(relay -> List.of(relay.address(), observer.address()));
  }

  private Stream<NodeInfo> streamNeighbors(NodeInfo server) {
    return raft.listNeighbors(Voter.of(server)).stream()
        .map(Voter::nodeId)
        .filter(nodeId -> !nodeId.equals(context.replica().getLocalNodeId()))
        .flatMap(nodeId -> context.replica().findNode(nodeId).stream())
        .filter(NodeInfo::isRunning);
  }

  private boolean isResponsive(NodeInfo server) {
    return !isSilent(server)
        && context.getLoop().nowNanos() - raft.getResponseNanos(server.id())
            < context.timeouts().getSuspicionNanos();
  }

  /**
   * Neighbors are connected to the suspect already. Their fixed order lets probes share messages.
   */
  private List<NodeInfo> listCandidates(NodeInfo suspect) {
    List<NodeInfo> candidates = new ArrayList<>();
    if (hasFixedObservers(suspect)) {
      streamNeighbors(suspect).forEach(candidates::add);
    }
    if (candidates.isEmpty()) {
      candidates.addAll(context.listOtherRunningServers());
      candidates.remove(suspect);
      Collections.shuffle(candidates, new Random(random.nextLong()));
    }
    return candidates;
  }

  private boolean hasFixedObservers(NodeInfo node) {
    return node.role() == NodeRole.SERVER
        && context.replica().getServers().size() > Timeouts.MIN_SPARSE_SERVER_COUNT;
  }

  private boolean isConnected(NodeInfo node) {
    return context.messenger().getLastReceiveNanos(node.address()) != Network.NEVER;
  }
}
