package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.identity.Refusal;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.net.ConnectException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** One socket: runs the handshake, and then passes frames to the network. */
final class Connection extends ChannelInboundHandlerAdapter {

  private final SocketNetwork network;
  private final Channel channel;
  private final @Nullable PeerSession dialedSession;
  private final FrameDecoder decoder;
  private final long startNanos;
  private @Nullable Handshake handshake;
  private Cancellable handshakeTimer = Cancellable.NONE;
  private @Nullable PeerSession session;
  private ConnectionMemory.@Nullable Account memoryAccount;
  private @Nullable TlsRecordFramer tlsFramer;
  private boolean hasNewInput;
  private boolean isClosed;

  /**
   * Creates an outbound connection for {@code dialedSession}, or an inbound one if that is null.
   */
  Connection(SocketNetwork network, Channel channel, @Nullable PeerSession dialedSession) {
    this.network = network;
    this.channel = channel;
    this.dialedSession = dialedSession;
    decoder = new FrameDecoder(network.getMemory()::getPreallocationBytes);
    startNanos = network.getLoop().nowNanos();
    CoalescingIoHandler.expectReply();
  }

  boolean isInbound() {
    return dialedSession == null;
  }

  long getStartNanos() {
    return startNanos;
  }

  /** Writes as much of the session's queue as the socket accepts, and returns the byte count. */
  long writeFrames(PeerSession source) {
    long writtenBytes = 0;
    while (source.getQueue().getByteCount() > 0 && channel.isWritable()) {
      int length = (int) Math.min(source.getQueue().getByteCount(), Sockets.TRANSFER_BYTES);
      ByteBuf buffer = WriteBuffers.acquireBuffer(length);
      source.getQueue().drainTo(buffer, length);
      writtenBytes += length;
      network.countWrite();
      if (length == Sockets.TRANSFER_BYTES) {
        CoalescingIoHandler.expectReply();
      }
      // BoringSSL reports a corrupt inbound record by failing the next write.
      channel.writeAndFlush(buffer).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    }
    updateMemoryAccount();
    return writtenBytes;
  }

  void closeSocket() {
    channel.close();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    handshakeTimer =
        network
            .getLoop()
            .schedule(
                TimeUnit.MILLISECONDS.toNanos(Sockets.TIMEOUT_MILLIS),
                () ->
                    close(
                        DisconnectCause.UNREACHABLE,
                        "no handshake within " + Sockets.TIMEOUT_MILLIS + " ms"));
    handshake = network.createHandshake(dialedSession, this::writeHandshakeStep);
    handshake.start();
    if (dialedSession != null && dialedSession.isProbe()) {
      Futures.onCompletion(
          dialedSession.getProbeResult(),
          (result, failure) -> close(DisconnectCause.CLOSED, "the probe has ended"));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    hasNewInput = true;
    network.countReceivedBytes(input.readableBytes());
    if (input.readableBytes() == Sockets.TRANSFER_BYTES) {
      CoalescingIoHandler.expectReply();
    }
    try {
      while (input.isReadable() && !isClosed && (session == null || !session.isClosed())) {
        PeerSession receivingSession = session;
        Bytes frame = readFrame(input);
        if (receivingSession != null) {
          long nowNanos = network.getLoop().nowNanos();
          receivingSession.recordReceive(nowNanos);
          receivingSession.getCongestion().recordRead(nowNanos, frame != null);
          if (frame != null) {
            network.deliverFrame(receivingSession, frame);
          }
        }
      }
    } catch (RuntimeException | Error e) {
      network.halt(e);
    } finally {
      input.release();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    boolean hasPartialRecord = tlsFramer != null && tlsFramer.hasPartialRecord();
    if (session != null && !session.isClosed() && (hasNewInput || hasPartialRecord)) {
      network
          .getSilenceMonitor()
          .recordRead(session, hasPartialRecord || decoder.getAllocatedBytes() > 0);
    }
    if (hasNewInput) {
      network.countRead();
    }
    hasNewInput = false;
    // A client's probe must not overtake its open connection, which would then count as silent.
    if (session != null
        ? session.getPeer().isClient()
        : handshake != null && handshake.isProbedByClient()) {
      network.getClientThrottle().recordRead(channel);
    }
    updateMemoryAccount();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (session != null && channel.isWritable()) {
      network.scheduleFlush(session);
      updateMemoryAccount();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close(
        DisconnectCause.CLOSED,
        session == null
            ? "closed during the handshake; check that both sides agree on TLS"
            : "closed by the peer");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    close(
        failure.getCause() instanceof SSLException
            ? classifyInvalidInput()
            : classifyFailure(failure),
        String.valueOf(failure.getMessage()));
  }

  static DisconnectCause classifyFailure(Throwable failure) {
    // Neither the JDK nor Netty has an exception type for each errno. The text depends on the
    // locale, but epoll adds the number: ECONNREFUSED 111, ECONNRESET 104, EPIPE 32.
    String text = String.valueOf(failure.getMessage()).toLowerCase(Locale.ROOT);
    if (failure instanceof ConnectException
        && (text.contains("refused") || text.contains("(-111)"))) {
      return DisconnectCause.REFUSED;
    }
    return Stream.of("reset", "(-104)", "broken pipe", "(-32)").anyMatch(text::contains)
        ? DisconnectCause.CLOSED
        : DisconnectCause.UNREACHABLE;
  }

  /** Returns the next complete frame, after giving it to the handshake if that is unfinished. */
  private @Nullable Bytes readFrame(ByteBuf input) {
    try {
      Bytes frame =
          decoder.decodeFrame(
              input, handshake == null ? Network.MAX_FRAME_BYTES : handshake.getMaxStepBytes());
      Handshake.Result result =
          frame == null || handshake == null ? null : handshake.handleFrame(frame, mayBeNode());
      if (result != null) {
        handshakeTimer.cancel();
        handshake = null;
        completeHandshake(result);
      }
      return frame;
    } catch (MalformedDataException e) {
      close(classifyInvalidInput(), String.valueOf(e.getMessage()));
    } catch (Handshake.RejectedException e) {
      close(e.getDisconnectCause(), String.valueOf(e.getMessage()));
    }
    return null;
  }

  private void completeHandshake(Handshake.Result result) {
    if (dialedSession != null && dialedSession.isProbe()) {
      dialedSession.getProbeResult().complete(result);
      return;
    }
    Optional<Refusal> localRefusal = network.getAdmission().reportRefusals(result);
    if (localRefusal.isPresent()) {
      close(DisconnectCause.REFUSED, localRefusal.get().reason());
    } else if (result.remoteRefusal().isPresent()) {
      close(DisconnectCause.UNREACHABLE, result.remoteRefusal().get().reason());
    } else {
      boolean isClient = result.identity().address().isClient();
      if (isClient) {
        Sockets.enableKeepAlive(channel);
      }
      tlsFramer = channel.pipeline().get(TlsRecordFramer.class);
      memoryAccount = network.getMemory().openAccount(isClient, this::closeForMemory);
      session = network.attachConnection(this, result.identity());
      network.getAdmission().acceptPeer(session, result);
    }
  }

  private void updateMemoryAccount() {
    if (memoryAccount != null) {
      int outputBytes = channel.isWritable() ? 0 : Sockets.TRANSFER_BYTES;
      int recordBytes = tlsFramer == null ? 0 : tlsFramer.getAllocatedBytes();
      memoryAccount.setHeldBytes(
          isClosed ? 0 : recordBytes + decoder.getAllocatedBytes() + outputBytes);
    }
  }

  private void closeForMemory() {
    String detail = "the memory for unfinished transfers is exhausted, and this was the oldest";
    network.reportRefusal(channel.remoteAddress() + ": " + detail);
    close(DisconnectCause.OVERFLOW, detail);
  }

  /** After the handshake, invalid input is corruption, which a new connection can avoid. */
  private DisconnectCause classifyInvalidInput() {
    return session == null ? DisconnectCause.REJECTED : DisconnectCause.MALFORMED;
  }

  private boolean mayBeNode() {
    if (!network.usesTls()) {
      return true;
    }
    try {
      return channel
              .pipeline()
              .get(SslHandler.class)
              .engine()
              .getSession()
              .getPeerCertificates()
              .length
          > 0;
    } catch (SSLPeerUnverifiedException e) {
      return false;
    }
  }

  private void writeHandshakeStep(Bytes step) {
    CoalescingIoHandler.expectReply();
    channel.writeAndFlush(
        Unpooled.copiedBuffer(FrameQueue.createHeader(List.of(step)).toArray(), step.toArray()));
  }

  private void close(DisconnectCause cause, String detail) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    handshakeTimer.cancel();
    decoder.dropPartialFrame();
    updateMemoryAccount();
    if (session != null) {
      network.closeSession(session, cause, detail);
    } else if (dialedSession != null) {
      network.getDialer().handleFailure(dialedSession, cause, detail);
    } else if (cause.isRejection()) {
      network.reportRefusal(channel.remoteAddress() + ": " + detail);
    }
    channel.close();
  }
}
