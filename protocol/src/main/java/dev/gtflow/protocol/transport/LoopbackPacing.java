package dev.gtflow.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.RawUnixChannelOption;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects Reno for a socket that connects to or listens on a loopback address. Where BBR is the
 * default, it paces even such sockets with timers, which adds wake-ups; see
 * journal/replicated-output.md. The choice must precede the connection, and accepted sockets
 * inherit their listener's.
 */
final class LoopbackPacing extends ChannelOutboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(LoopbackPacing.class);
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;

  /** The only algorithm that every Linux kernel has. */
  private static final byte[] ALGORITHM = "reno".getBytes(UTF_8);

  private static final RawUnixChannelOption OPTION =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, ALGORITHM.length);

  @Override
  public void bind(ChannelHandlerContext context, SocketAddress local, ChannelPromise promise)
      throws Exception {
    configureSocket(context.channel(), local);
    super.bind(context, local, promise);
  }

  @Override
  public void connect(
      ChannelHandlerContext context,
      SocketAddress remote,
      SocketAddress local,
      ChannelPromise promise)
      throws Exception {
    configureSocket(context.channel(), remote);
    super.connect(context, remote, local, promise);
  }

  private static void configureSocket(Channel channel, SocketAddress address) {
    if (address instanceof InetSocketAddress inet
        && !inet.isUnresolved()
        && inet.getAddress().isLoopbackAddress()) {
      try {
        channel.config().setOption(OPTION, ByteBuffer.wrap(ALGORITHM));
      } catch (ChannelException e) {
        LOG.debug("cannot select the congestion control of {}", address, e);
      }
    }
  }
}
