package dev.gtflow.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AcceptLimiterTest {
  private static final byte GREETING = 7;

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void closesConnectionsBeyondTheLimitUntilAnotherEnds() throws Exception {
    EventLoopGroup loop = Sockets.createLoop("accept");
    AtomicLong acceptedCount = new AtomicLong();
    try {
      Channel server =
          Sockets.createServerBootstrap(loop, loop, new AcceptLimiter(acceptedCount, 1))
              .childHandler(
                  new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {GREETING}));
                    }
                  })
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();
      try (Socket first = connectTo(server);
          Socket second = connectTo(server)) {
        assertThat(first.getInputStream().read()).isEqualTo(GREETING);
        assertThat(second.getInputStream().read()).isEqualTo(-1);
      }
      while (acceptedCount.get() > 0) {
        Thread.sleep(10);
      }
      try (Socket third = connectTo(server)) {
        assertThat(third.getInputStream().read()).isEqualTo(GREETING);
      }
    } finally {
      loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private static Socket connectTo(Channel server) throws IOException {
    InetSocketAddress address = (InetSocketAddress) server.localAddress();
    return new Socket(address.getAddress(), address.getPort());
  }
}
