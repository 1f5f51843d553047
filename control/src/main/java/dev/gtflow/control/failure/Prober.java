package dev.gtflow.control.failure;

import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Messenger;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Finds out whether one run of a node answers, from here or, on request, for the leader. */
public final class Prober {
  /** A probe lasts this many timers in sequence, so a pause of the prober consumes only one. */
  private static final int PING_COUNT = 4;

  /** The result of a probe. */
  public enum Verdict {
    ALIVE,
    /** No ping was answered. */
    SILENT,
    /** The address refuses connections, or belongs to another run. */
    EXITED
  }

  @MessageType(id = 120, urgent = true)
  record Ping(long probeId) implements Message {}

  @MessageType(id = 121, urgent = true)
  record Pong(long probeId, long startId) implements Message {}

  @MessageType(id = 122, urgent = true)
  record ProbeRequest(Peer address, long startId, long durationNanos) implements Message {}

  record ProbeResult(Verdict verdict) {}

  private static final class Probe {
    final ProbeRequest request;
    final CompletableFuture<Verdict> result = new CompletableFuture<>();
    int reconnectCount;

    Probe(ProbeRequest request) {
      this.request = request;
    }
  }

  private final EventLoop loop;
  private final Messenger messenger;
  private final Timeouts timeouts;
  private final Map<Long, Probe> probes = new LinkedHashMap<>();

  /** Answers the leader's probe at once, since the transport delays a dial after a refused one. */
  private final Set<Long> recentlyExitedStartIds = new HashSet<>();

  private long nextProbeId;

  public Prober(ControlContext context) {
    loop = context.getLoop();
    messenger = context.messenger();
    timeouts = context.timeouts();
    long startId = context.replica().getLocalStartId();
    nextProbeId = startId;
    messenger.subscribe(
        Ping.class,
        Permission.NODE,
        (peer, ping) -> messenger.send(peer, new Pong(ping.probeId(), startId)));
    messenger.subscribe(Pong.class, Permission.NODE, (peer, pong) -> handlePong(pong));
    messenger.serve(
        ProbeRequest.class,
        Permission.NODE,
        (peer, request) -> startProbe(request).thenApply(ProbeResult::new));
    messenger.addDisconnectListener((peer, cause, detail) -> handleDisconnect(peer, cause));
  }

  /** Pings {@code node} for up to {@code durationNanos}. */
  public CompletableFuture<Verdict> probeNode(NodeInfo node, long durationNanos) {
    return startProbe(new ProbeRequest(node.address(), node.startId(), durationNanos));
  }

  /** Has {@code observer} probe {@code node}. The future fails if the observer does not respond. */
  public CompletableFuture<Verdict> probeNodeFrom(
      NodeInfo observer, NodeInfo node, long durationNanos) {
    ProbeRequest request = new ProbeRequest(node.address(), node.startId(), durationNanos);
    return messenger
        .call(
            observer.address(),
            request,
            ProbeResult.class,
            durationNanos + timeouts.getHeartbeatNanos())
        .thenApply(ProbeResult::verdict);
  }

  private CompletableFuture<Verdict> startProbe(ProbeRequest request) {
    if (recentlyExitedStartIds.contains(request.startId())) {
      return CompletableFuture.supplyAsync(() -> Verdict.EXITED, loop);
    }
    Probe probe = new Probe(request);
    long probeId = nextProbeId++;
    probes.put(probeId, probe);
    sendPings(probeId, PING_COUNT);
    return probe.result;
  }

  private void sendPings(long probeId, int remainingCount) {
    Probe probe = probes.get(probeId);
    if (remainingCount == 0) {
      finishProbe(probeId, Verdict.SILENT);
    } else if (probe != null) {
      messenger.send(probe.request.address(), new Ping(probeId));
      loop.schedule(
          probe.request.durationNanos() / PING_COUNT, () -> sendPings(probeId, remainingCount - 1));
    }
  }

  private void handlePong(Pong pong) {
    Probe probe = probes.get(pong.probeId());
    if (probe != null) {
      finishProbe(
          pong.probeId(),
          pong.startId() == probe.request.startId() ? Verdict.ALIVE : Verdict.EXITED);
    }
  }

  private void handleDisconnect(Peer peer, DisconnectCause cause) {
    List<Long> affectedIds =
        probes.entrySet().stream()
            .filter(entry -> entry.getValue().request.address().equals(peer))
            .map(Map.Entry::getKey)
            .toList();
    for (long probeId : affectedIds) {
      Probe probe = probes.get(probeId);
      if (cause == DisconnectCause.REFUSED) {
        finishProbe(probeId, Verdict.EXITED);
      } else if (cause == DisconnectCause.CLOSED
          && probe != null
          && probe.reconnectCount++ < PING_COUNT) {
        // A dying process may close its listening socket last.
        messenger.send(peer, new Ping(probeId));
      }
    }
  }

  private void finishProbe(long probeId, Verdict verdict) {
    Probe probe = probes.remove(probeId);
    if (probe == null) {
      return;
    }
    long startId = probe.request.startId();
    if (verdict == Verdict.EXITED && recentlyExitedStartIds.add(startId)) {
      loop.schedule(
          Math.max(timeouts.getHeartbeatNanos() / 2, timeouts.getRedialDelayNanos()),
          () -> recentlyExitedStartIds.remove(startId));
    }
    probe.result.complete(verdict);
  }
}
