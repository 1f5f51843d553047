package dev.gtflow.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClientReadThrottleTest {
  private static final class ManualLoop implements EventLoop {
    final Deque<Runnable> actions = new ArrayDeque<>();
    long nowNanos;

    @Override
    public long nowNanos() {
      return nowNanos;
    }

    @Override
    public void execute(Runnable action) {
      actions.add(action);
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable action) {
      execute(action);
      return Cancellable.NONE;
    }

    @Override
    public void checkCurrentThread() {}

    @Override
    public void close() {}
  }

  private final ManualLoop loop = new ManualLoop();
  private final ClientReadThrottle throttle = new ClientReadThrottle(loop);
  private final List<EmbeddedChannel> channels =
      Stream.generate(EmbeddedChannel::new).limit(1_000).toList();

  @Test
  void aShortPassSuspendsNoClient() {
    readAllChannels(10_000);

    assertThat(countSuspendedChannels()).isZero();
  }

  @Test
  void afterALongPassClientsResumeInArrivalOrder() {
    readAllChannels(100_000);
    assertThat(countSuspendedChannels()).isEqualTo(1_000 - 128 - 300);

    loop.actions.remove().run();
    assertThat(countSuspendedChannels()).isEqualTo(444);
    EmbeddedChannel firstResumed = channels.get(428);
    assertThat(firstResumed.config().isAutoRead()).isTrue();
    throttle.recordRead(firstResumed);
    loop.actions.remove().run();
    assertThat(firstResumed.config().isAutoRead()).isFalse();

    while (!loop.actions.isEmpty()) {
      loop.actions.remove().run();
    }
    assertThat(countSuspendedChannels()).isZero();
  }

  private void readAllChannels(long nanosPerRead) {
    for (EmbeddedChannel channel : channels) {
      loop.nowNanos += nanosPerRead;
      throttle.recordRead(channel);
    }
  }

  private long countSuspendedChannels() {
    return channels.stream().filter(channel -> !channel.config().isAutoRead()).count();
  }
}
