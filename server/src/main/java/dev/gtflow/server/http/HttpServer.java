package dev.gtflow.server.http;

import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.transport.AcceptLimiter;
import dev.gtflow.protocol.transport.Sockets;
import dev.gtflow.protocol.transport.TlsAcceptor;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves {@link HttpRoute}s on a thread of its own, so that HTTP never delays the main loop. */
public final class HttpServer implements AutoCloseable {
  /** The largest request body. */
  public static final int MAX_BODY_BYTES = 8 << 20;

  // A cursor in the query takes up to 29 characters for each of at most 32,768 tasks.
  private static final int MAX_REQUEST_LINE_BYTES = 1 << 20;

  private static final int IDLE_TIMEOUT_SECONDS = 120;

  // The memory of an idle connection.
  private static final int CONNECTION_BYTES = 4 << 10;
  private static final int TLS_CONNECTION_BYTES = 12 << 10;

  private final EventLoopGroup group = Sockets.createLoop("gtflow-http");
  private final HttpRouter router;
  private final MemoryBudget connectionMemory;
  private final HttpMemory bodyMemory;
  private final Counter refusalCounter;
  private final Counter stallCounter;
  private final @Nullable TlsAcceptor tls;
  private @Nullable Channel listener;

  /** The {@code authenticator} maps a bearer token to its permission. */
  public HttpServer(
      List<HttpRoute> routes,
      Authenticator authenticator,
      @Nullable SslContext tls,
      MemoryBudget nodeMemory,
      Metrics metrics) {
    router = new HttpRouter(List.copyOf(routes), authenticator);
    connectionMemory = nodeMemory.createShare();
    bodyMemory = new HttpMemory(nodeMemory.createShare(), group, System::nanoTime);
    refusalCounter =
        metrics.counter(
            "gtflow_http_refused_connections_total",
            "HTTP connections refused for lack of memory.");
    stallCounter =
        metrics.counter(
            "gtflow_http_stalled_transfers_total",
            "Stalled HTTP uploads and downloads that were aborted to free their memory.");
    this.tls = tls == null ? null : new TlsAcceptor(tls);
  }

  /**
   * Starts listening and returns the bound port. The HTTP thread starts when {@code acceptLoop}
   * accepts the first connection.
   */
  public int bind(Peer address, EventLoopGroup acceptLoop) throws IOException {
    ServerBootstrap bootstrap =
        Sockets.createServerBootstrap(acceptLoop, group, AcceptLimiter.createForHttp())
            .childHandler(new ConnectionInitializer());
    listener = Sockets.bind(bootstrap, address);
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  @Override
  public void close() {
    if (listener != null) {
      listener.close();
    }
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private final class ConnectionInitializer extends ChannelInitializer<SocketChannel> {
    @Override
    protected void initChannel(SocketChannel channel) {
      int byteCount = tls == null ? CONNECTION_BYTES : TLS_CONNECTION_BYTES;
      if (!connectionMemory.tryAcquireBytes(byteCount)) {
        refusalCounter.increment();
        channel.close();
        return;
      }
      channel.closeFuture().addListener(closed -> connectionMemory.releaseBytes(byteCount));
      if (tls != null) {
        tls.addHandlers(channel);
      }
      HeadMemory headMemory = new HeadMemory(connectionMemory, refusalCounter::increment);
      channel
          .pipeline()
          .addLast(
              new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS),
              headMemory,
              new HttpServerCodec(
                  new HttpDecoderConfig().setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)),
              headMemory.createDecodeListener(),
              new FlowControlHandler(),
              new HttpConnection(router, bodyMemory, stallCounter));
    }
  }
}
