package dev.gtflow.kafka;

import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.system.ExecutorLoop;
import dev.gtflow.protocol.transport.AcceptLimiter;
import dev.gtflow.protocol.transport.Sockets;
import dev.gtflow.protocol.transport.TlsAcceptor;
import dev.gtflow.server.KafkaListener;
import dev.gtflow.server.Node;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Accepts the sockets of a {@link KafkaPort}, and runs it on a thread of its own. */
public final class SocketListener implements KafkaListener {
  // The memory of an idle connection.
  private static final int CONNECTION_BYTES = 8 << 10;
  private static final int TLS_CONNECTION_BYTES = 16 << 10;

  /** One system call reads several requests of the Java client. */
  private static final int READ_BYTES = 128 << 10;

  /** The entry point of this module. */
  public static final class Provider implements Factory {
    @Override
    public KafkaListener createListener(
        Node node,
        MemoryBudget nodeMemory,
        Authenticator authenticator,
        Peer address,
        @Nullable SslContext tls) {
      return new SocketListener(node, nodeMemory, authenticator, address, tls);
    }
  }

  private final EventLoopGroup group = Sockets.createLoop("gtflow-kafka");
  private final Peer address;
  private final KafkaPort port;
  private final MemoryBudget connectionMemory;
  private final MemoryBudget frameMemory;
  private final MemoryBudget inputMemory;
  private final byte[] sharedFrame = new byte[READ_BYTES];
  private final @Nullable TlsAcceptor tls;
  private @Nullable Channel listener;

  private SocketListener(
      Node node,
      MemoryBudget nodeMemory,
      Authenticator authenticator,
      Peer address,
      @Nullable SslContext tls) {
    this.address = address;
    this.tls = tls == null ? null : new TlsAcceptor(tls);
    connectionMemory = nodeMemory.createShare();
    frameMemory = nodeMemory.createShare();
    inputMemory = nodeMemory.createShare();
    EventLoop mainLoop = node.getConnection().getLoop();
    // A failure of the port's loop halts the node, as one of any other loop does.
    EventLoop loop =
        new ExecutorLoop(
            group,
            this::close,
            cause ->
                mainLoop.execute(
                    () -> {
                      throw new IllegalStateException("the Kafka port has failed", cause);
                    }));
    port =
        CompletableFuture.supplyAsync(
                () -> new KafkaPort(node, loop, nodeMemory, authenticator, new SecureRandom()),
                mainLoop)
            .join();
  }

  @Override
  public void bind(EventLoopGroup acceptLoop) throws IOException {
    listener =
        Sockets.bind(
            Sockets.createServerBootstrap(acceptLoop, group, AcceptLimiter.createForHttp())
                .childHandler(new ConnectionInitializer()),
            address);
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
      String clientHost = channel.remoteAddress().getHostString();
      int byteCount = tls == null ? CONNECTION_BYTES : TLS_CONNECTION_BYTES;
      if (!connectionMemory.tryAcquireBytes(byteCount)) {
        port.reportRefusal(clientHost, "this node has no memory for another connection");
        channel.close();
        return;
      }
      channel.closeFuture().addListener(closed -> connectionMemory.releaseBytes(byteCount));
      channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(READ_BYTES));
      if (tls != null) {
        tls.addHandlers(channel);
      }
      channel
          .pipeline()
          .addLast(
              new SocketConnection(
                  port,
                  channel,
                  clientHost,
                  frameMemory.createShare(),
                  inputMemory.createShare(),
                  sharedFrame));
    }
  }
}
