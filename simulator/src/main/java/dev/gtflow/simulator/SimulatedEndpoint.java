package dev.gtflow.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.identity.PeerFilter;
import dev.gtflow.protocol.identity.ProbeResult;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One process's connections. */
final class SimulatedEndpoint implements Network {
  private static final class Connection {
    final SimulatedEndpoint remote;

    // The accepting end is known by the address that was dialed, which a redirection makes differ
    // from its own.
    final Peer localName;
    final Peer remoteName;
    long connectNanos = NEVER;
    long lastArrivalNanos;
    long lastReceiveNanos = NEVER;
    long lastSendNanos;
    long queuedBytes;
    boolean isAdmitted;

    Connection(SimulatedEndpoint remote, Peer localName, Peer remoteName) {
      this.localName = localName;
      this.remoteName = remoteName;
      this.remote = remote;
    }
  }

  private static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private static final long SILENCE_TIMEOUT_NANOS = SECONDS.toNanos(4);

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final Peer address;
  private final Principal principal;
  private final SimulatedLoop loop;
  private final SimulatedAdmission admission;
  private final Map<Peer, Connection> connections = new LinkedHashMap<>();
  private final Set<Peer> peersWithOpenPacket = new HashSet<>();
  private @Nullable Receiver receiver;
  private boolean isOpen = true;
  private boolean sendsResets;
  private long frameCount;
  private long sentByteCount;
  private long receivedByteCount;
  private long writeCount;
  private long readCount;

  SimulatedEndpoint(
      Simulator simulator,
      SimulatedNetwork network,
      Peer address,
      Principal principal,
      SimulatedLoop loop) {
    this.simulator = simulator;
    this.network = network;
    this.address = address;
    this.principal = principal;
    this.loop = loop;
    admission = new SimulatedAdmission(loop, address);
  }

  @Override
  public Peer getLocalPeer() {
    return address;
  }

  @Override
  public void setReceiver(Receiver receiver) {
    this.receiver = receiver;
  }

  @Override
  public PeerFilter getPeerFilter() {
    return admission;
  }

  @Override
  public CompletableFuture<ProbeResult> probeAddress(Peer peer) {
    CompletableFuture<ProbeResult> result = new CompletableFuture<>();
    Runnable fail =
        () ->
            result.completeExceptionally(
                new RequestException(RequestException.DISCONNECTED, "no process answers"));
    SimulatedEndpoint listener = network.findEndpoint(peer);
    loop.schedule(listener == null ? 0 : PROBE_TIMEOUT_NANOS, fail);
    if (listener != null) {
      network.transmitControl(
          address,
          listener.address,
          () -> listener.loop.enqueue(() -> listener.answerProbe(this, result)));
    }
    return result;
  }

  @Override
  public void closeConnection(Peer peer, String reason) {
    Connection connection = connections.remove(peer);
    if (connection != null) {
      connection.remote.receiveReset(this, connection.localName, DisconnectCause.CLOSED);
      reportDisconnect(peer, DisconnectCause.UNREACHABLE);
    }
  }

  @Override
  public void send(Peer peer, List<Bytes> parts, boolean isUrgent) {
    network.getFrameListener().onSend(address, Bytes.sumLengths(parts));
    if (!isOpen) {
      return;
    }
    frameCount++;
    boolean startsPacket = openPacket(peer);
    writeCount += startsPacket ? 1 : 0;
    simulator.chargeTime(network.computeSendCostNanos(Bytes.sumLengths(parts), startsPacket));
    SimulatedEndpoint listener = network.findEndpoint(peer);
    if (listener == null) {
      network.transmitControl(peer, address, () -> reportDisconnect(peer, DisconnectCause.REFUSED));
      return;
    }
    closeIfAbandoned(peer, listener);
    boolean isEstablished = connections.containsKey(peer);
    Connection connection =
        connections.computeIfAbsent(peer, key -> new Connection(listener, address, peer));
    if (!isEstablished) {
      connection.lastArrivalNanos = network.chargeConnection();
    }
    WireWriter frame = new WireWriter((int) Bytes.sumLengths(parts));
    parts.forEach(frame::writeRaw);
    sentByteCount += frame.getSize();
    connection.queuedBytes = getUnflushedBytes(connection) + frame.getSize();
    connection.lastSendNanos = simulator.nowNanos();
    connection.lastArrivalNanos =
        network.transmitFrame(
            address,
            connection.remote.address,
            frame.getSize(),
            connection.lastArrivalNanos,
            () -> handleArrival(connection, frame.toBytes(), isEstablished, startsPacket));
  }

  /** Returns whether a frame starts a packet. Without a cost for packets, each frame does. */
  private boolean openPacket(Peer peer) {
    if (!network.hasPacketCost()) {
      return true;
    }
    if (peersWithOpenPacket.isEmpty()) {
      loop.execute(peersWithOpenPacket::clear);
    }
    return peersWithOpenPacket.add(peer);
  }

  @Override
  public long getLastReceiveNanos(Peer peer) {
    Connection connection = connections.get(peer);
    return connection == null ? NEVER : connection.lastReceiveNanos;
  }

  @Override
  public long getConnectNanos(Peer peer) {
    Connection connection = connections.get(peer);
    return connection == null ? NEVER : connection.connectNanos;
  }

  @Override
  public boolean isCongested(Peer peer) {
    return network.isCongested();
  }

  /** As with sockets, the frames of one pass of the loop are queued until that pass ends. */
  @Override
  public long getQueuedBytes(Peer peer) {
    Connection connection = connections.get(peer);
    return connection == null
        ? 0
        : network.getBackgroundQueueBytes() + getUnflushedBytes(connection);
  }

  private long getUnflushedBytes(Connection connection) {
    return connection.lastSendNanos == simulator.nowNanos() ? connection.queuedBytes : 0;
  }

  @Override
  public List<Peer> listPeers() {
    return List.copyOf(connections.keySet());
  }

  @Override
  public long getSentByteCount() {
    return sentByteCount;
  }

  @Override
  public long getReceivedByteCount() {
    return receivedByteCount;
  }

  @Override
  public long getWriteCount() {
    return writeCount;
  }

  @Override
  public long getReadCount() {
    return readCount;
  }

  long getFrameCount() {
    return frameCount;
  }

  boolean isOpen() {
    return isOpen;
  }

  void close(boolean resetsConnections) {
    isOpen = false;
    sendsResets = resetsConnections;
    if (resetsConnections) {
      for (Connection connection : connections.values()) {
        connection.remote.receiveReset(this, connection.localName, DisconnectCause.CLOSED);
      }
    }
    connections.clear();
    admission.close();
    receiver = null;
  }

  /** As with sockets, a silent connection ends if another process answers at its address. */
  private void closeIfAbandoned(Peer peer, SimulatedEndpoint listener) {
    Connection connection = connections.get(peer);
    if (connection != null
        && connection.remote != listener
        && connection.remote.isOpen
        && loop.nowNanos() - connection.lastReceiveNanos > SILENCE_TIMEOUT_NANOS) {
      receiveReset(connection.remote, peer, DisconnectCause.UNREACHABLE);
    }
  }

  private void answerProbe(SimulatedEndpoint caller, CompletableFuture<ProbeResult> result) {
    ProbeResult answer =
        new ProbeResult(
            getPeerFilter().getPolicy().getLocalIdentity(),
            getPeerFilter().getPolicy().getMembership());
    network.transmitControl(
        address, caller.address, () -> caller.loop.enqueue(() -> result.complete(answer)));
  }

  private void handleArrival(
      Connection connection, Bytes frame, boolean wasEstablished, boolean startsPacket) {
    SimulatedEndpoint remote = connection.remote;
    if (remote.isOpen) {
      remote.receiveFrame(this, connection, frame, startsPacket);
    } else if (remote.sendsResets || network.findEndpoint(connection.remoteName) != remote) {
      receiveReset(
          remote,
          connection.remoteName,
          wasEstablished ? DisconnectCause.CLOSED : DisconnectCause.REFUSED);
    }
  }

  private void receiveFrame(
      SimulatedEndpoint sender, Connection outbound, Bytes frame, boolean startsPacket) {
    loop.enqueue(
        () -> {
          frameCount++;
          simulator.chargeTime(network.computeReceiveCostNanos(frame.length(), startsPacket));
          receivedByteCount += frame.length();
          readCount += startsPacket ? 1 : 0;
          // A connection to another name is another socket, with a handshake of its own.
          Connection inbound = connections.get(outbound.localName);
          boolean isAccepted =
              outbound.isAdmitted
                  && admission.hasAccepted(sender.admission, outbound.localName)
                  && outbound.remoteName.equals(inbound == null ? address : inbound.localName);
          if (!isAccepted && refuseConnection(sender, outbound)) {
            return;
          }
          acceptConnection(sender, outbound.localName, outbound.remoteName);
          if (!isAccepted) {
            outbound.isAdmitted = true;
            admission.acceptPeer(sender.admission, outbound.localName);
          }
          if (receiver != null && !receiver.onFrame(outbound.localName, sender.principal, frame)) {
            throw new AssertionError(
                address + " received a malformed frame from " + sender.address);
          }
        });
  }

  /** Asks both sides' policies, and ends the connection if either refuses. */
  private boolean refuseConnection(SimulatedEndpoint sender, Connection outbound) {
    Peer senderName = outbound.localName;
    Connection previous = connections.get(senderName);
    boolean isDuplicate =
        sender.isOpen
            && previous != null
            && previous.remote != sender
            && previous.remote.isOpen
            && previous.remote.address.equals(senderName)
            && previous.remote == network.findEndpoint(senderName);
    boolean isSenderRefused = admission.refusePeer(sender.admission, senderName, isDuplicate);
    boolean isRefusedBySender =
        sender.admission.refusePeer(admission, outbound.remoteName, /* isDuplicate= */ false);
    if (!isSenderRefused && !isRefusedBySender) {
      return false;
    }
    sender.receiveReset(
        this,
        outbound.remoteName,
        isRefusedBySender ? DisconnectCause.REFUSED : DisconnectCause.UNREACHABLE);
    receiveReset(
        sender,
        senderName,
        isSenderRefused ? DisconnectCause.REFUSED : DisconnectCause.UNREACHABLE);
    return true;
  }

  private void acceptConnection(SimulatedEndpoint sender, Peer senderName, Peer localName) {
    if (!sender.isOpen) {
      return;
    }
    Connection previous = connections.get(senderName);
    if (previous == null) {
      network.chargeConnection();
    }
    if (previous != null && previous.remote != sender && receiver != null) {
      connections.remove(senderName);
      if (previous.remote.isOpen) {
        previous.remote.receiveReset(this, previous.localName, DisconnectCause.CLOSED);
      }
      receiver.onDisconnect(senderName, DisconnectCause.CLOSED, "the peer restarted");
    }
    Connection connection =
        connections.computeIfAbsent(
            senderName, key -> new Connection(sender, localName, senderName));
    if (connection.connectNanos == NEVER) {
      connection.connectNanos = loop.nowNanos();
    }
    connection.lastReceiveNanos = loop.nowNanos();
  }

  private void receiveReset(SimulatedEndpoint remote, Peer remoteName, DisconnectCause cause) {
    network.transmitControl(
        remote.address,
        address,
        () -> {
          Connection connection = connections.get(remoteName);
          if (connection != null && connection.remote == remote) {
            connections.remove(remoteName);
            reportDisconnect(remoteName, cause);
          }
        });
  }

  private void reportDisconnect(Peer peer, DisconnectCause cause) {
    loop.enqueue(
        () -> {
          admission.forgetPeer(peer);
          if (receiver != null) {
            receiver.onDisconnect(peer, cause, "simulated " + cause);
          }
        });
  }
}
