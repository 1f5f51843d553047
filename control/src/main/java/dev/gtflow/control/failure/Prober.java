package dev.gtflow.control.failure;

import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.Messenger;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Finds out whether one run of a node answers, from here or, on request, for the leader. */
public final class Prober {
  /** A probe lasts this many timers in sequence, so a pause of the prober consumes only one. */
  private static final int PING_COUNT = 4;

  private static final int MAX_EXTENSION_COUNT = 10 * PING_COUNT;

  /** The result of a probe. */
  public enum Result {
    ALIVE,
    /** No ping was answered. */
    SILENT,
    /** The address refuses connections, or belongs to another run. */
    EXITED,
    /** The observer did not respond. */
    UNKNOWN
  }

  @MessageType(id = 120, urgent = true)
  record Ping(long probeId) implements Message {}

  @MessageType(id = 121, urgent = true)
  record Pong(long probeId, long startId) implements Message {}

  /** With an {@code observer}, the receiver only relays the request to that node. */
  record ProbeRequest(
      long requestId, Peer address, long startId, long durationNanos, Optional<Peer> observer) {}

  record ProbeResult(long requestId, Result result) {}

  @MessageType(id = 152, urgent = true)
  record ProbeRequests(List<ProbeRequest> requests) implements Message {}

  @MessageType(id = 153, urgent = true)
  record ProbeResults(List<ProbeResult> results) implements Message {}

  private record RemoteProbe(List<Peer> route, CompletableFuture<Result> future) {}

  private static final class Probe {
    final ProbeRequest request;
    final CompletableFuture<Result> future = new CompletableFuture<>();
    final long durationNanos;
    int reconnectCount;
    int extensionCount;

    Probe(ProbeRequest request, long durationNanos) {
      this.durationNanos = durationNanos;
      this.request = request;
    }
  }

  private final EventLoop loop;
  private final Messenger messenger;
  private final Timeouts timeouts;
  private final ClusterView view;

  private final MessageBatcher<ProbeRequest> requestBatcher;
  private final Map<Long, RemoteProbe> remoteProbes = new LinkedHashMap<>();
  private final Map<Long, Probe> probes = new LinkedHashMap<>();

  /** Answers the leader's probe at once, since the transport delays a dial after a refused one. */
  private final Set<Long> recentlyExitedStartIds = new HashSet<>();

  private long nextProbeId;

  public Prober(ControlContext context) {
    loop = context.getLoop();
    messenger = context.messenger();
    timeouts = context.timeouts();
    view = context.replica();
    long startId = context.replica().getLocalStartId();
    nextProbeId = startId;
    messenger.subscribe(
        Ping.class,
        Permission.NODE,
        (peer, ping) -> messenger.send(peer, new Pong(ping.probeId(), startId)));
    messenger.subscribe(Pong.class, Permission.NODE, (peer, pong) -> handlePong(pong));

    requestBatcher = new MessageBatcher<>(context, ProbeRequests::new);
    MessageBatcher<ProbeResult> resultBatcher = new MessageBatcher<>(context, ProbeResults::new);
    messenger.subscribe(
        ProbeRequests.class,
        Permission.NODE,
        (peer, batch) -> {
          for (ProbeRequest request : batch.requests()) {
            Futures.reportFailure(
                request
                    .observer()
                    .map(
                        observer ->
                            probeThrough(
                                List.of(observer),
                                request.address(),
                                request.startId(),
                                request.durationNanos(),
                                /* extraTimeoutNanos= */ 0))
                    .orElseGet(() -> startProbe(request))
                    .thenAccept(
                        result ->
                            resultBatcher.addItem(
                                peer, new ProbeResult(request.requestId(), result))));
          }
        });
    messenger.subscribe(
        ProbeResults.class,
        Permission.NODE,
        (peer, batch) -> batch.results().forEach(this::finishRemoteProbe));
    messenger.addDisconnectListener((peer, cause, detail) -> handleDisconnect(peer, cause));
  }

  /** Pings {@code node} for up to {@code durationNanos}, and the time to connect. */
  public CompletableFuture<Result> probeNode(NodeInfo node, long durationNanos) {
    return startProbe(
        new ProbeRequest(0, node.address(), node.startId(), durationNanos, Optional.empty()));
  }

  /**
   * Has the last of the one or two nodes of {@code route} probe. Requests of one moment share a
   * message. {@code extraTimeoutNanos} extends the wait for the result, but not the probe.
   */
  public CompletableFuture<Result> probeThrough(
      List<Peer> route, Peer address, long startId, long durationNanos, long extraTimeoutNanos) {
    long requestId = nextProbeId++;
    CompletableFuture<Result> future = new CompletableFuture<>();
    remoteProbes.put(requestId, new RemoteProbe(route, future));
    requestBatcher.addItem(
        route.get(0),
        new ProbeRequest(
            requestId, address, startId, durationNanos, route.stream().skip(1).findFirst()));
    // An observer that has to connect probes for longer.
    loop.schedule(
        durationNanos
            + extraTimeoutNanos
            + timeouts.getHeartbeatNanos()
            + timeouts.getConnectNanos(view.getServers().size()) / 2,
        () -> finishRemoteProbe(new ProbeResult(requestId, Result.UNKNOWN)));
    return future;
  }

  private void finishRemoteProbe(ProbeResult result) {
    RemoteProbe probe = remoteProbes.remove(result.requestId());
    if (probe != null) {
      probe.future().complete(result.result());
    }
  }

  /** Ends the probes that wait for an observer which may have failed itself. */
  public void cancelProbesThrough(Peer observer) {
    List<Long> requestIds =
        remoteProbes.entrySet().stream()
            .filter(probe -> probe.getValue().route().contains(observer))
            .map(Map.Entry::getKey)
            .toList();
    requestIds.forEach(requestId -> finishRemoteProbe(new ProbeResult(requestId, Result.UNKNOWN)));
  }

  private CompletableFuture<Result> startProbe(ProbeRequest request) {
    if (recentlyExitedStartIds.contains(request.startId())) {
      return CompletableFuture.supplyAsync(() -> Result.EXITED, loop);
    }
    boolean isConnected = messenger.getLastReceiveNanos(request.address()) != Network.NEVER;
    long connectNanos = isConnected ? 0 : timeouts.getConnectNanos(view.getServers().size()) / 2;
    Probe probe = new Probe(request, request.durationNanos() + connectNanos);
    long probeId = nextProbeId++;
    probes.put(probeId, probe);
    sendPings(probeId, PING_COUNT);
    return probe.future;
  }

  private void sendPings(long probeId, int remainingCount) {
    Probe probe = probes.get(probeId);
    if (remainingCount == 0
        && probe != null
        && messenger.isCongested(probe.request.address())
        && probe.extensionCount++ < MAX_EXTENSION_COUNT) {
      // The pings or their answers wait behind data that is still flowing.
      sendPings(probeId, 1);
    } else if (remainingCount == 0) {
      finishProbe(probeId, Result.SILENT);
    } else if (probe != null) {
      messenger.send(probe.request.address(), new Ping(probeId));
      loop.schedule(probe.durationNanos / PING_COUNT, () -> sendPings(probeId, remainingCount - 1));
    }
  }

  private void handlePong(Pong pong) {
    Probe probe = probes.get(pong.probeId());
    if (probe != null) {
      finishProbe(
          pong.probeId(), pong.startId() == probe.request.startId() ? Result.ALIVE : Result.EXITED);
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
        finishProbe(probeId, Result.EXITED);
      } else if (cause == DisconnectCause.CLOSED
          && probe != null
          && probe.reconnectCount++ < PING_COUNT) {
        // A dying process may close its listening socket last.
        messenger.send(peer, new Ping(probeId));
      }
    }
  }

  private void finishProbe(long probeId, Result result) {
    Probe probe = probes.remove(probeId);
    if (probe == null) {
      return;
    }
    long startId = probe.request.startId();
    if (result == Result.EXITED && recentlyExitedStartIds.add(startId)) {
      loop.schedule(timeouts.getHeartbeatNanos(), () -> recentlyExitedStartIds.remove(startId));
    }
    probe.future.complete(result);
  }
}
