package dev.gtflow.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoalescingIoHandlerTest {
  private static final int CONNECTION_COUNT = 100;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void delaysInputUntilATimerOrAnExpectedReply(boolean isTimer) throws Exception {
    EventLoopGroup loop = Sockets.createLoop("poll", TimeUnit.HOURS.toNanos(1));
    Semaphore reads = new Semaphore(0);
    try (Socket socket = new Socket()) {
      Channel server =
          Sockets.createServerBootstrap(loop, loop, AcceptLimiter.createForNodes())
              .childHandler(
                  new SimpleChannelInboundHandler<ByteBuf>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                      reads.release();
                    }
                  })
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();
      socket.connect(server.localAddress());
      int writeCount = 0;
      do {
        assertThat(++writeCount).isLessThan(50);
        // Input that arrives during a poll is read by that poll.
        Thread.sleep(10);
        socket.getOutputStream().write(0);
      } while (reads.tryAcquire(200, TimeUnit.MILLISECONDS));

      if (isTimer) {
        assertThat(loop.schedule(() -> reads.tryAcquire(), 50, TimeUnit.MILLISECONDS).get())
            .isTrue();
      } else {
        loop.execute(CoalescingIoHandler::expectReply);
        assertThat(reads.tryAcquire(20, TimeUnit.SECONDS)).isTrue();
      }
    } finally {
      loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  @Test
  void acceptsManyConnectionsPerInterval() throws Exception {
    EventLoopGroup loop = Sockets.createLoop("accept", TimeUnit.SECONDS.toNanos(1));
    try {
      CountDownLatch unaccepted = new CountDownLatch(CONNECTION_COUNT);
      Channel server =
          Sockets.createServerBootstrap(loop, loop, AcceptLimiter.createForNodes())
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
