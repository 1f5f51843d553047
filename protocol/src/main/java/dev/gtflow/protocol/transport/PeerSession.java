package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.net.Network;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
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
  private final Peer peer;
  private final List<Channel> channels = new ArrayList<>(1);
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

  Permission getPermission() {
    return Objects.requireNonNull(identity).permission();
  }

  long getLastReceiveNanos() {
    return lastReceiveNanos;
  }

  void recordReceive(long nowNanos) {
    lastReceiveNanos = nowNanos;
  }

  void addChannel(Channel channel, Handshake.Identity channelIdentity) {
    identity = channelIdentity;
    channels.add(channel);
  }

  /** Writes as much as the socket accepts, and returns the byte count. */
  long flush() {
    if (channels.isEmpty()) {
      return 0;
    }
    Channel channel = channels.get(0);
    long writtenBytes = 0;
    while (queue.getByteCount() > 0 && channel.isWritable()) {
      int length = (int) Math.min(queue.getByteCount(), Sockets.TRANSFER_BYTES);
      ByteBuf buffer = WriteBuffers.acquireBuffer(length);
      queue.drainTo(buffer, length);
      writtenBytes += length;
      channel.writeAndFlush(buffer, channel.voidPromise());
    }
    return writtenBytes;
  }

  /** Closes the sockets, and returns the byte count of the frames that it drops. */
  long close() {
    long droppedBytes = queue.getByteCount();
    isClosed = true;
    queue = new FrameQueue();
    channels.forEach(Channel::close);
    return droppedBytes;
  }
}
