package dev.gtflow.protocol.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the connections that a listening socket accepts beyond a limit, so that file descriptors
 * remain for the node's files and its own connections.
 */
public final class AcceptLimiter extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(AcceptLimiter.class);

  /** Covers a node's files, and a connection to each of 1,000 peers. */
  private static final long MAX_RESERVED_COUNT = 2048;

  /** All listeners of a process share its descriptors. */
  private static final AtomicLong ACCEPTED_COUNT = new AtomicLong();

  private final AtomicLong acceptedCount;
  private final long maxCount;
  private boolean hasWarned;

  AcceptLimiter(AtomicLong acceptedCount, long maxCount) {
    this.acceptedCount = acceptedCount;
    this.maxCount = maxCount;
  }

  /** Leaves a quarter of the free descriptors, or at most 2,048. */
  static AcceptLimiter createForNodes() {
    return createWithReserves(1);
  }

  /** Leaves twice as many, so that HTTP clients cannot keep other nodes from connecting. */
  public static AcceptLimiter createForHttp() {
    return createWithReserves(2);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel connection = (Channel) message;
    if (acceptedCount.get() < maxCount) {
      acceptedCount.incrementAndGet();
      connection.closeFuture().addListener(closed -> acceptedCount.decrementAndGet());
      hasWarned &= acceptedCount.get() > maxCount / 2;
      context.fireChannelRead(connection);
      return;
    }
    // The ordinary close needs a loop, with which the connection is not yet registered.
    connection.unsafe().closeForcibly();
    if (!hasWarned) {
      hasWarned = true;
      LOG.warn(
          "refusing connections to {}: this process has accepted {}, and needs its other file descriptors; raise its limit of open files (ulimit -n)",
          context.channel().localAddress(),
          maxCount);
    }
  }

  private static AcceptLimiter createWithReserves(int reserveCount) {
    long freeCount =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                && system.getMaxFileDescriptorCount() > 0
            ? system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount()
            : Long.MAX_VALUE;
    return new AcceptLimiter(
        ACCEPTED_COUNT, freeCount - reserveCount * Math.min(freeCount / 4, MAX_RESERVED_COUNT));
  }
}
