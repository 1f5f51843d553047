package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.net.Peer;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Selects and configures Netty's transport: epoll where it is available, and NIO elsewhere. */
public final class Sockets {
  /** The size of one socket read or write: large enough to amortize the call, and fits in L2. */
  static final int TRANSFER_BYTES = 256 << 10;

  /** Bounds connecting, the handshake, and how long sent data may stay unacknowledged. */
  static final int TIMEOUT_MILLIS = 10_000;

  /** Serving thousands of clients between two polls would delay replication and heartbeats. */
  static final int CLIENTS_PER_PASS = 128;

  private static final int CLIENT_KEEPALIVE_SECONDS = 60;

  /** Below the 30 s after which some gateways and tunnels drop the state of an idle path. */
  private static final int NODE_KEEPALIVE_SECONDS = 20;

  private static final int CORES_PER_IO_LOOP = 4;
  private static final long HEAP_BYTES_PER_IO_LOOP = 256 << 20;
  private static final int MAX_IO_LOOP_COUNT = 16;

  /**
   * Off by default, because it adds up to this delay to most messages. The launcher sets it for
   * workers that share a machine by the hundred; journal/forwarding.md has the gain.
   */
  private static final long POLL_INTERVAL_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Long.getLong("gtflow.socketPollIntervalMillis", 0));

  // A loop's arena has 1 MiB chunks: buffers live only during a transfer, and nodes must stay
  // small.
  static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 1, 1 + computeMaxIoLoopCount(), 8192, 7, 16, 4, false);

  private static final RecvByteBufAllocator READ_BUFFERS =
      new SharedReadBuffer().maxMessagesPerRead(8);

  /** Low, so that a socket that holds a transfer buffer is unwritable and gets no second one. */
  private static final WriteBufferWaterMark WRITE_WATER_MARK =
      new WriteBufferWaterMark(4 << 10, 8 << 10);

  private Sockets() {}

  /** Creates a loop with one daemon thread. */
  public static EventLoopGroup createLoop(String threadName) {
    return createLoop(threadName, 0);
  }

  /** Creates the loop of a process's {@link SocketNetwork}. */
  public static EventLoopGroup createMainLoop() {
    return createLoop("gtflow-main", POLL_INTERVAL_NANOS);
  }

  /** Returns how many loops may relieve the main loop. A process that polls rarely has none. */
  static int computeMaxIoLoopCount() {
    Runtime runtime = Runtime.getRuntime();
    long count =
        Math.min(
            runtime.availableProcessors() / CORES_PER_IO_LOOP,
            runtime.maxMemory() / HEAP_BYTES_PER_IO_LOOP);
    return POLL_INTERVAL_NANOS > 0 ? 0 : (int) Math.min(count, MAX_IO_LOOP_COUNT);
  }

  static EventLoopGroup createLoop(String threadName, long pollIntervalNanos) {
    IoHandlerFactory direct =
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    IoHandlerFactory coalescing =
        executor -> new CoalescingIoHandler(direct.newHandler(executor), pollIntervalNanos);
    return new MultiThreadIoEventLoopGroup(
        1, new DefaultThreadFactory(threadName, true), pollIntervalNanos > 0 ? coalescing : direct);
  }

  /** Returns a bootstrap for a listening socket that can reuse a killed process's port. */
  public static ServerBootstrap createServerBootstrap(
      EventLoopGroup acceptLoop, EventLoopGroup connectionLoop, AcceptLimiter limiter) {
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(acceptLoop, connectionLoop)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel listener) {
                    listener.pipeline().addLast(new LoopbackPacing(), limiter);
                  }
                })
            .option(ChannelOption.SO_REUSEADDR, true);
    return Epoll.isAvailable()
        ? bootstrap.option(ChannelOption.RECVBUF_ALLOCATOR, new AcceptBatchAllocator())
        : bootstrap;
  }

  /** Binds, and names the address if that fails. */
  public static Channel bind(ServerBootstrap bootstrap, Peer address) throws IOException {
    ChannelFuture result = bootstrap.bind(address.host(), address.port()).awaitUninterruptibly();
    if (!result.isSuccess()) {
      throw new IOException("cannot listen on " + address + ": " + result.cause(), result.cause());
    }
    return result.channel();
  }

  static Bootstrap createBootstrap(EventLoopGroup loop) {
    return new Bootstrap()
        .group(loop)
        .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, TIMEOUT_MILLIS);
  }

  static void configure(Channel channel) {
    channel
        .config()
        .setAllocator(ALLOCATOR)
        .setRecvByteBufAllocator(READ_BUFFERS)
        .setWriteBufferWaterMark(WRITE_WATER_MARK);
    if (channel.parent() == null) {
      channel.pipeline().addFirst(new LoopbackPacing());
    }
    // Without this, TCP's retransmission back-off would outlast a healed partition by minutes.
    if (channel instanceof EpollSocketChannel socket) {
      socket.config().setTcpUserTimeout(TIMEOUT_MILLIS);
      // An urgent frame cannot overtake what the kernel has accepted.
      socket.config().setTcpNotSentLowAt(2L * TRANSFER_BYTES);
    }
  }

  /**
   * Detects a vanished client, to which the node would otherwise never send again. Many connections
   * to nodes are idle until a failover, which must not wait for the network to set up their paths.
   */
  static void enableKeepAlive(Channel channel, boolean isPeerClient) {
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    if (channel instanceof EpollSocketChannel socket) {
      socket
          .config()
          .setTcpKeepIdle(isPeerClient ? CLIENT_KEEPALIVE_SECONDS : NODE_KEEPALIVE_SECONDS);
    }
  }
}
