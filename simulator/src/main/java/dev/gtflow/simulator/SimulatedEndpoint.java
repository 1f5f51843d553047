package dev.gtflow.simulator;

import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Network;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One process's connections. */
final class SimulatedEndpoint implements Network {
  private static final class Connection {
    final SimulatedEndpoint remote;

    // The accepting end is known by the address that was dialed, which a redirection makes differ
    // from its own.
    final Peer localName;
    final Peer remoteName;
    long lastArrivalNanos;
    long lastReceiveNanos = NEVER;
    long lastSendNanos;
    long queuedBytes;

    Connection(SimulatedEndpoint remote, Peer localName, Peer remoteName) {
      this.localName = localName;
      this.remoteName = remoteName;
      this.remote = remote;
    }
  }

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final Peer address;
  private final Permission permission;
  private final SimulatedLoop loop;
  private final Map<Peer, Connection> connections = new LinkedHashMap<>();
  private @Nullable Receiver receiver;
  private boolean isOpen = true;
  private boolean sendsResets;
  private long frameCount;
  private long sentByteCount;
  private long receivedByteCount;

  SimulatedEndpoint(
      Simulator simulator,
      SimulatedNetwork network,
      Peer address,
      Permission permission,
      SimulatedLoop loop) {
    this.simulator = simulator;
    this.network = network;
    this.address = address;
    this.permission = permission;
    this.loop = loop;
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
  public void send(Peer peer, List<Bytes> parts, boolean isUrgent) {
    network.getFrameListener().onSend(address, peer);
    if (!isOpen) {
      return;
    }
    frameCount++;
    simulator.chargeTime(network.getSendCostNanos());
    SimulatedEndpoint listener = network.findEndpoint(peer);
    if (listener == null) {
      network.transmitControl(peer, address, () -> reportDisconnect(peer, DisconnectCause.REFUSED));
      return;
    }
    boolean isEstablished = connections.containsKey(peer);
    Connection connection =
        connections.computeIfAbsent(peer, key -> new Connection(listener, address, peer));
    if (!isEstablished) {
      connection.lastArrivalNanos = network.chargeConnection();
    }
    WireWriter frame = new WireWriter((int) Bytes.sumLengths(parts));
    parts.forEach(frame::writeRaw);
    sentByteCount += frame.getSize();
    connection.queuedBytes = getQueuedBytes(peer) + frame.getSize();
    connection.lastSendNanos = simulator.nowNanos();
    connection.lastArrivalNanos =
        network.transmitFrame(
            address,
            connection.remote.address,
            frame.getSize(),
            connection.lastArrivalNanos,
            () -> handleArrival(connection, frame.toBytes(), isEstablished));
  }

  @Override
  public long getLastReceiveNanos(Peer peer) {
    Connection connection = connections.get(peer);
    return connection == null ? NEVER : connection.lastReceiveNanos;
  }

  /** As with sockets, the frames of one pass of the loop are queued until that pass ends. */
  @Override
  public long getQueuedBytes(Peer peer) {
    Connection connection = connections.get(peer);
    return connection != null && connection.lastSendNanos == simulator.nowNanos()
        ? connection.queuedBytes
        : 0;
  }

  @Override
  public long getSentByteCount() {
    return sentByteCount;
  }

  @Override
  public long getReceivedByteCount() {
    return receivedByteCount;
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
    receiver = null;
  }

  private void handleArrival(Connection connection, Bytes frame, boolean wasEstablished) {
    SimulatedEndpoint remote = connection.remote;
    if (remote.isOpen) {
      remote.receiveFrame(this, connection, frame);
    } else if (remote.sendsResets || network.findEndpoint(remote.address) != remote) {
      receiveReset(
          remote,
          connection.remoteName,
          wasEstablished ? DisconnectCause.CLOSED : DisconnectCause.REFUSED);
    }
  }

  private void receiveFrame(SimulatedEndpoint sender, Connection outbound, Bytes frame) {
    loop.enqueue(
        () -> {
          frameCount++;
          simulator.chargeTime(network.getReceiveCostNanos());
          receivedByteCount += frame.length();
          acceptConnection(sender, outbound.localName, outbound.remoteName);
          if (receiver != null && !receiver.onFrame(outbound.localName, sender.permission, frame)) {
            throw new AssertionError(
                address + " received a malformed frame from " + sender.address);
          }
        });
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
          if (receiver != null) {
            receiver.onDisconnect(peer, cause, "simulated " + cause);
          }
        });
  }
}
