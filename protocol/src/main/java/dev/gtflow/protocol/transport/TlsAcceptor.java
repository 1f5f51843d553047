package dev.gtflow.protocol.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.EventExecutor;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Adds TLS to the accepted sockets of one loop. It bounds the share of that loop that the
 * handshakes of clients take, so that thousands of them cannot delay heartbeats or established
 * connections. Nodes have a queue of their own.
 *
 * <p>The newest handshake goes first. Under overload, the oldest is the one whose client is about
 * to time out, and one that times out while queued has cost nothing.
 */
public final class TlsAcceptor {
  /** The server name that a node's ClientHello carries. It gives priority, but no permission. */
  static final String NODE_SERVER_NAME = "node.gtflow.invalid";

  private static final long MIN_SLICE_NANOS = MILLISECONDS.toNanos(5);
  private static final long MAX_SLICE_NANOS = MILLISECONDS.toNanos(20);
  private static final int MAX_HELLO_BYTES = 16 << 10;

  private final SslContext tls;
  private final HandshakeQueue nodeHandshakes = new HandshakeQueue();
  private final Deque<Gate> waitingGates = new ArrayDeque<>();

  public TlsAcceptor(SslContext tls) {
    this.tls = tls;
  }

  /** Adds TLS at the start of the pipeline. Nothing may be written before something was read. */
  public void addHandlers(Channel channel) {
    channel.pipeline().addFirst(new Gate());
  }

  private void scheduleSlice(EventExecutor loop) {
    long scheduledNanos = System.nanoTime();
    // Unlike a submitted action, a timer lets the loop poll its sockets first.
    loop.schedule(() -> runSlice(loop, scheduledNanos), 0, NANOSECONDS);
  }

  /** Takes about as long as the loop's other work has taken since the previous slice. */
  private void runSlice(EventExecutor loop, long scheduledNanos) {
    long startNanos = System.nanoTime();
    long sliceNanos =
        Math.max(MIN_SLICE_NANOS, Math.min(MAX_SLICE_NANOS, startNanos - scheduledNanos));
    do {
      waitingGates.removeLast().admit();
    } while (!waitingGates.isEmpty() && System.nanoTime() - startNanos < sliceNanos);
    // Under lasting overload, the closed sockets at the far end would never be reached.
    while (!waitingGates.isEmpty() && !waitingGates.getFirst().isWaiting()) {
      waitingGates.removeFirst();
    }
    if (!waitingGates.isEmpty()) {
      scheduleSlice(loop);
    }
  }

  /** Holds back a ClientHello. The socket is still read, so that its closing is noticed. */
  private final class Gate extends ChannelInboundHandlerAdapter {
    private final ByteBuf hello = Unpooled.buffer(0, MAX_HELLO_BYTES);
    private @Nullable ChannelHandlerContext waitingContext;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf input = (ByteBuf) message;
      try {
        if (input.readableBytes() > hello.maxWritableBytes()) {
          context.close();
          return;
        }
        hello.writeBytes(input);
      } finally {
        input.release();
      }
      // A ClientHello may arrive in several reads.
      if (hello.toString(StandardCharsets.ISO_8859_1).contains(NODE_SERVER_NAME)) {
        startHandshake(context, /* isNode= */ true);
      } else if (waitingContext == null) {
        waitingContext = context;
        waitingGates.addLast(this);
        if (waitingGates.size() == 1) {
          scheduleSlice(context.executor());
        }
      }
    }

    boolean isWaiting() {
      return waitingContext != null
          && !waitingContext.isRemoved()
          && waitingContext.channel().isActive();
    }

    void admit() {
      if (isWaiting()) {
        startHandshake(requireNonNull(waitingContext), /* isNode= */ false);
      }
    }

    private void startHandshake(ChannelHandlerContext context, boolean isNode) {
      SslHandler handler = tls.newHandler(context.alloc());
      ChannelPipeline pipeline =
          context.pipeline().remove(this).addFirst(new TlsRecordFramer(), handler);
      if (isNode) {
        pipeline.addFirst(nodeHandshakes.createGate(handler.handshakeFuture()));
      }
      pipeline.fireChannelRead(hello).fireChannelReadComplete();
    }
  }
}
