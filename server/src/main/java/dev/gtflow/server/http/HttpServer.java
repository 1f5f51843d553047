package dev.gtflow.server.http;

import dev.gtflow.protocol.net.Permission;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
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

  private static final int MAX_CONNECTIONS = 4096;
  private static final int IDLE_TIMEOUT_SECONDS = 120;
  private static final long BODY_BUDGET_BYTES =
      Math.max(MAX_BODY_BYTES, Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16));

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
  private final Semaphore connectionBudget = new Semaphore(MAX_CONNECTIONS);
  private final Semaphore bodyBudget = new Semaphore((int) BODY_BUDGET_BYTES);
  private final List<HttpRoute> routes;
  private final Function<String, Optional<Permission>> authenticator;
  private final @Nullable SslContext tls;

  /** The {@code authenticator} maps a bearer token to its permission. */
  public HttpServer(
      List<HttpRoute> routes,
      Function<String, Optional<Permission>> authenticator,
      @Nullable SslContext tls) {
    this.routes = List.copyOf(routes);
    this.authenticator = authenticator;
    this.tls = tls;
  }

  /** Starts listening and returns the bound port. */
  public int bind(InetSocketAddress address) throws IOException {
    ChannelFuture result =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(new ConnectionInitializer())
            .bind(address)
            .awaitUninterruptibly();
    if (!result.isSuccess()) {
      throw new IOException(
          "cannot listen for HTTP on " + address + ": " + result.cause().getMessage(),
          result.cause());
    }
    return ((InetSocketAddress) result.channel().localAddress()).getPort();
  }

  @Override
  public void close() {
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
              new HttpServerCodec(),
              new FlowControlHandler(),
              new HttpServerKeepAliveHandler(),
              new HttpConnection(new HttpRouter(routes, authenticator), bodyBudget));
    }
  }
}
