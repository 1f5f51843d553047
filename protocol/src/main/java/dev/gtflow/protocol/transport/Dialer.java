package dev.gtflow.protocol.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Backoff;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Peer;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Opens the sockets of one network, and paces the attempts to an address that keeps failing. */
final class Dialer {
  private static final long REDIAL_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final Duration MAX_CLIENT_BACKOFF = Duration.ofMillis(1600);
  private static final long FAILURE_LIFETIME_NANOS = SECONDS.toNanos(15);
  private static final Executor RESOLVER = createResolver();

  /** The latest of consecutive failures to connect to one address. */
  private record Failure(
      DisconnectCause cause, String detail, long timeNanos, Backoff backoff, long retryNanos) {}

  private final SocketNetwork network;
  private final EventLoop loop;
  private final EventLoopGroup socketLoop;
  private final @Nullable SslContext tls;
  private final HandshakeQueue handshakes = new HandshakeQueue();
  private final Map<Peer, Failure> failuresByAge = new LinkedHashMap<>();

  Dialer(SocketNetwork network, EventLoopGroup socketLoop, @Nullable SslContext tls) {
    this.network = network;
    this.socketLoop = socketLoop;
    this.tls = tls;
    loop = network.getLoop();
  }

  /** Connects {@code session} later, or reports a dial failure to the network. */
  void startDialing(PeerSession session) {
    Failure failure = failuresByAge.get(session.getPeer());
    long now = loop.nowNanos();
    if (session.getPeer().isClient()) {
      loop.execute(
          () ->
              network.failSession(session, DisconnectCause.CLOSED, "the client is not connected"));
    } else if (failure == null || now >= failure.retryNanos()) {
      resolveAddress(session);
    } else if (failure.retryNanos() - now <= REDIAL_DELAY_NANOS) {
      loop.schedule(REDIAL_DELAY_NANOS, () -> resolveAddress(session));
    } else {
      // The caller does not wait for the backoff, since it may have other addresses to try.
      loop.schedule(
          REDIAL_DELAY_NANOS,
          () -> network.failSession(session, failure.cause(), failure.detail()));
    }
  }

  void recordSuccess(Peer peer) {
    failuresByAge.remove(peer);
  }

  /**
   * Only clients back off: they are many, and a node must not mistake a restarted peer for dead.
   */
  void handleFailure(PeerSession session, DisconnectCause cause, String detail) {
    if (!session.isProbe() && !session.isEstablished()) {
      long now = loop.nowNanos();
      Iterator<Failure> oldest = failuresByAge.values().iterator();
      while (oldest.hasNext() && now - oldest.next().timeNanos() > FAILURE_LIFETIME_NANOS) {
        oldest.remove();
      }
      Failure previous = failuresByAge.remove(session.getPeer());
      Backoff backoff =
          previous == null || !network.getLocalPeer().isClient()
              ? new Backoff(Duration.ofNanos(REDIAL_DELAY_NANOS), MAX_CLIENT_BACKOFF)
              : previous.backoff();
      long delayNanos =
          ThreadLocalRandom.current().nextLong(REDIAL_DELAY_NANOS, backoff.takeDelayNanos() + 1);
      failuresByAge.put(
          session.getPeer(), new Failure(cause, detail, now, backoff, now + delayNanos));
    }
    network.failSession(session, cause, detail);
  }

  /** A name lookup can block for seconds, which the main loop must not. */
  private void resolveAddress(PeerSession session) {
    Peer peer = session.getPeer();
    RESOLVER.execute(
        () -> {
          InetSocketAddress address = new InetSocketAddress(peer.host(), peer.port());
          loop.execute(() -> connectSocket(session, address));
        });
  }

  private void connectSocket(PeerSession session, InetSocketAddress address) {
    if (address.isUnresolved()) {
      handleFailure(
          session, DisconnectCause.UNREACHABLE, "unknown host " + address.getHostString());
    } else if (!session.isEstablished() && !session.isClosed()) {
      Sockets.createBootstrap(socketLoop)
          .handler(network.createInitializer(session, this::addTlsHandlers))
          .connect(address)
          .addListener(
              result -> {
                if (!result.isSuccess()) {
                  handleFailure(
                      session,
                      Connection.classifyFailure(result.cause()),
                      String.valueOf(result.cause().getMessage()));
                }
              });
    }
  }

  private void addTlsHandlers(Channel channel) {
    if (tls != null) {
      boolean isNode = !network.getLocalPeer().isClient();
      SslHandler handler = createTlsHandler(tls, channel.alloc(), isNode);
      channel
          .pipeline()
          .addLast(
              handshakes.createGate(handler.handshakeFuture()), new TlsRecordFramer(), handler);
    }
  }

  static SslHandler createTlsHandler(SslContext tls, ByteBufAllocator allocator, boolean isNode) {
    SslHandler handler = tls.newHandler(allocator);
    // Connection's timer covers this handshake too, and reports the peer as unreachable.
    handler.setHandshakeTimeoutMillis(0);
    if (isNode) {
      SSLParameters parameters = handler.engine().getSSLParameters();
      parameters.setServerNames(List.of(new SNIHostName(TlsAcceptor.NODE_SERVER_NAME)));
      handler.engine().setSSLParameters(parameters);
    }
    return handler;
  }

  private static Executor createResolver() {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            4,
            4,
            5,
            SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("gtflow-resolver", true));
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }
}
