package dev.gtflow.server.http;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.transport.Sockets;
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
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves {@link HttpRoute}s on a thread of its own, so that HTTP never delays the main loop. */
public final class HttpServer implements AutoCloseable {
  /** The largest request body. */
  public static final int MAX_BODY_BYTES = 8 << 20;

  // A cursor in the query has an offset for each partition.
  private static final int MAX_REQUEST_LINE_BYTES = 64 << 10;
  private static final int MAX_CONNECTIONS = 4096;
  private static final int IDLE_TIMEOUT_SECONDS = 120;
  private static final long BODY_BUDGET_BYTES =
      Math.max(MAX_BODY_BYTES, Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16));

  private final EventLoopGroup group = Sockets.createLoop("gtflow-http");
  private final Semaphore connectionBudget = new Semaphore(MAX_CONNECTIONS);
  private final Semaphore bodyBudget = new Semaphore((int) BODY_BUDGET_BYTES);
  private final List<HttpRoute> routes;
  private final Function<String, Optional<Permission>> authenticator;
  private final @Nullable SslContext tls;
  private @Nullable Channel listener;

  /** The {@code authenticator} maps a bearer token to its permission. */
  public HttpServer(
      List<HttpRoute> routes,
      Function<String, Optional<Permission>> authenticator,
      @Nullable SslContext tls) {
    this.routes = List.copyOf(routes);
    this.authenticator = authenticator;
    this.tls = tls;
  }

  /**
   * Starts listening and returns the bound port. The HTTP thread starts when {@code acceptLoop}
   * accepts the first connection.
   */
  public int bind(Peer address, EventLoopGroup acceptLoop) throws IOException {
    ServerBootstrap bootstrap =
        Sockets.createServerBootstrap(acceptLoop, group).childHandler(new ConnectionInitializer());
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
      if (!connectionBudget.tryAcquire()) {
        channel.close();
        return;
      }
      channel.closeFuture().addListener(closed -> connectionBudget.release());
      if (tls != null) {
        channel.pipeline().addLast(tls.newHandler(channel.alloc()));
      }
      channel
          .pipeline()
          .addLast(
              new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS),
              new HttpServerCodec(
                  new HttpDecoderConfig().setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)),
              new FlowControlHandler(),
              new HttpConnection(new HttpRouter(routes, authenticator), bodyBudget));
    }
  }
}
