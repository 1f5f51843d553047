package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.identity.Refusal;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.net.ConnectException;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * The main loop's part of one socket: it runs the handshake, and then passes frames to the network.
 * Its {@link FrameSocket} does the rest, possibly on another loop.
 */
final class Connection {
  private final SocketNetwork network;
  private final Channel channel;
  private final FrameSocket socket;
  private final @Nullable PeerSession dialedSession;
  private final long startNanos;
  private SocketLoop socketLoop;
  private boolean isMoving;
  private @Nullable Handshake handshake;
  private Cancellable handshakeTimer = Cancellable.NONE;
  private @Nullable PeerSession session;
  private boolean isClosed;

  /**
   * Creates an outbound connection for {@code dialedSession}, or an inbound one if that is null.
   */
  Connection(SocketNetwork network, Channel channel, @Nullable PeerSession dialedSession) {
    this.network = network;
    this.channel = channel;
    this.dialedSession = dialedSession;
    socketLoop = network.getMainSocketLoop();
    socket = new FrameSocket(network, this, channel, socketLoop);
    startNanos = network.getLoop().nowNanos();
    CoalescingIoHandler.expectReply();
  }

  FrameSocket getSocket() {
    return socket;
  }

  /** Returns the loop that has the socket, or is getting it. */
  SocketLoop getSocketLoop() {
    return socketLoop;
  }

  boolean isInbound() {
    return dialedSession == null;
  }

  long getStartNanos() {
    return startNanos;
  }

  /** Has the socket write as much of {@code queue} as it accepts. */
  void writeFrames(FrameQueue queue) {
    if (!isMoving) {
      socketLoop.runFromMainLoop(() -> socket.writeFrames(queue));
    }
  }

  void scheduleFlush() {
    if (session != null) {
      network.scheduleFlush(session);
    }
  }

  /** Moves an established socket, unless it is moving already. No frame is lost or reordered. */
  void moveSocket(SocketLoop target) {
    if (isMoving || isClosed || target == socketLoop) {
      return;
    }
    isMoving = true;
    socketLoop.execute(() -> socket.moveTo(target, this::finishMove));
    socketLoop = target;
  }

  void closeSocket() {
    isClosed = true;
    if (!isMoving) {
      socketLoop.runFromMainLoop(socket::close);
    }
  }

  void startHandshake() {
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
    socket.setMaxFrameBytes(handshake.getMaxStepBytes());
    handshake.start();
    if (dialedSession != null && dialedSession.isProbe()) {
      Futures.onCompletion(
          dialedSession.getProbeResult(),
          (result, failure) -> close(DisconnectCause.CLOSED, "the probe has ended"));
    }
  }

  /** Handles a frame, or the arrival of a part of one if {@code frame} is null. */
  void handleInput(@Nullable Bytes frame) {
    if (isClosed) {
      return;
    }
    if (session != null) {
      long nowNanos = network.getLoop().nowNanos();
      session.recordReceive(nowNanos);
      session.getCongestion().recordRead(nowNanos, frame != null);
      if (frame != null) {
        network.deliverFrame(session, frame);
      }
    } else if (handshake != null && frame != null) {
      continueHandshake(handshake, frame);
    }
  }

  void handleReadEnd(boolean isWithinFrame) {
    if (session != null && !isClosed) {
      network.getSilenceMonitor().recordRead(session, isWithinFrame);
    }
  }

  void handleEndOfInput() {
    close(
        DisconnectCause.CLOSED,
        session == null
            ? "closed during the handshake; check that both sides agree on TLS"
            : "closed by the peer");
  }

  void handleFailure(Throwable failure) {
    close(
        failure instanceof MalformedDataException || failure.getCause() instanceof SSLException
            ? classifyInvalidInput()
            : classifyFailure(failure),
        describeFailure(failure));
  }

  /** BoringSSL's own message for an untrusted certificate is "General OpenSslEngine problem". */
  private static String describeFailure(Throwable failure) {
    boolean isUntrusted =
        Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
            .anyMatch(CertificateException.class::isInstance);
    return isUntrusted
        ? "the peer's TLS certificate is not trusted; check that tls.authority, or a node's"
            + " tls.certificate, names the cluster's current cluster.crt"
        : String.valueOf(failure.getMessage());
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

  private void finishMove() {
    isMoving = false;
    if (isClosed) {
      closeSocket();
    } else {
      scheduleFlush();
    }
  }

  private void continueHandshake(Handshake current, Bytes step) {
    try {
      Handshake.Result result = current.handleFrame(step, mayBeNode());
      if (result != null) {
        handshakeTimer.cancel();
        handshake = null;
        completeHandshake(result);
      } else if (current.isProbedByClient()) {
        // A client's probe must not overtake its open connection, which would then count as silent.
        socket.enableThrottle();
      }
    } catch (MalformedDataException e) {
      handleFailure(e);
    } catch (Handshake.RejectedException e) {
      close(e.getDisconnectCause(), String.valueOf(e.getMessage()));
    }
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
      Sockets.enableKeepAlive(channel, isClient);
      if (isClient) {
        socket.enableThrottle();
      }
      socket.establish(network.getMemory().openAccount(isClient, this::closeForMemory));
      session = network.attachConnection(this, result.identity());
      network.getAdmission().acceptPeer(session, result);
    }
  }

  /** Runs on the loop of the socket that has exhausted the memory. */
  private void closeForMemory() {
    if (!network.isOnMainLoop()) {
      network.getLoop().execute(this::closeForMemory);
      return;
    }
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
    if (session != null) {
      network.closeSession(session, cause, detail);
    } else if (dialedSession != null) {
      network.getDialer().handleFailure(dialedSession, cause, detail);
    } else if (cause.isRejection()) {
      network.reportRefusal(channel.remoteAddress() + ": " + detail);
    }
    closeSocket();
  }
}
