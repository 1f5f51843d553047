package dev.gtflow.protocol.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The state for one peer, from the first frame until a disconnection. It has two sockets only if
 * both sides connected at once; it then writes to the first, so that frames stay in order.
 */
final class PeerSession {
  /** A dial that crosses this side's own arrives within this time after the session starts. */
  private static final long CROSSED_DIAL_NANOS = SECONDS.toNanos(1);

  private final Peer peer;
  private final CongestionDetector congestion = new CongestionDetector();
  private final List<Connection> connections = new ArrayList<>(1);
  private final SilenceMonitor.Activity activity = new SilenceMonitor.Activity();
  private long establishedNanos;
  private FrameQueue queue = new FrameQueue();
  private Handshake.@Nullable Identity identity;
  private long lastReceiveNanos = Network.NEVER;
  private boolean isClosed;
  private @Nullable ProcessIdentity process;
  private @Nullable CompletableFuture<Handshake.Result> probeResult;

  PeerSession(Peer peer) {
    this.peer = peer;
  }

  /** Creates a session that ends with its handshake, and carries no frames. */
  static PeerSession createProbe(Peer peer) {
    PeerSession session = new PeerSession(peer);
    session.probeResult = new CompletableFuture<>();
    return session;
  }

  boolean isProbe() {
    return probeResult != null;
  }

  CompletableFuture<Handshake.Result> getProbeResult() {
    return Objects.requireNonNull(probeResult);
  }

  /** Returns the identity that the peer stated last, or null before the handshake. */
  @Nullable ProcessIdentity getProcess() {
    return process;
  }

  void setProcess(ProcessIdentity process) {
    this.process = process;
  }

  Peer getPeer() {
    return peer;
  }

  SilenceMonitor.Activity getActivity() {
    return activity;
  }

  FrameQueue getQueue() {
    return queue;
  }

  boolean isEstablished() {
    return identity != null;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns whether a socket with this identity belongs to the same run of the peer. */
  boolean matchesIdentity(Handshake.Identity candidate) {
    return identity == null || identity.equals(candidate);
  }

  Principal getPrincipal() {
    return Objects.requireNonNull(identity).principal();
  }

  long getLastReceiveNanos() {
    return lastReceiveNanos;
  }

  long getEstablishedNanos() {
    return establishedNanos;
  }

  CongestionDetector getCongestion() {
    return congestion;
  }

  void recordReceive(long nowNanos) {
    lastReceiveNanos = nowNanos;
  }

  /** Returns whether {@code connection} shows that the peer has ended this session on its side. */
  boolean isSupersededBy(Connection connection) {
    return isEstablished()
        && connection.isInbound()
        && (connections.stream().anyMatch(Connection::isInbound)
            || connection.getStartNanos() - establishedNanos > CROSSED_DIAL_NANOS);
  }

  void addConnection(Connection connection, Handshake.Identity connectionIdentity, long nowNanos) {
    identity = connectionIdentity;
    establishedNanos = nowNanos;
    connections.add(connection);
  }

  List<Connection> getConnections() {
    return connections;
  }

  /** Has the socket write as much as it accepts. */
  void flush() {
    if (!connections.isEmpty() && !isClosed) {
      connections.get(0).writeFrames(queue);
    }
  }

  /** Closes the sockets, and returns the byte count of the frames that it drops. */
  long close() {
    long droppedBytes = queue.reserveBytes(Long.MAX_VALUE);
    isClosed = true;
    queue = new FrameQueue();
    connections.forEach(Connection::closeSocket);
    return droppedBytes;
  }
}
