package dev.gtflow.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CoalescingIoHandlerTest {
  private static final int CONNECTION_COUNT = 100;

  @Test
  void acceptsManyConnectionsPerInterval() throws Exception {
    EventLoopGroup loop = Sockets.createLoop("accept", TimeUnit.SECONDS.toNanos(1));
    try {
      CountDownLatch unaccepted = new CountDownLatch(CONNECTION_COUNT);
      Channel server =
          Sockets.createServerBootstrap(loop, loop)
              .childHandler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      unaccepted.countDown();
                      channel.close();
                    }
                  })
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();

      for (int index = 0; index < CONNECTION_COUNT; index++) {
        try (Socket socket = new Socket()) {
          socket.connect(server.localAddress());
        }
      }

      assertThat(unaccepted.await(20, TimeUnit.SECONDS)).isTrue();
    } finally {
      loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }
}
