package dev.gtflow.runtime.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ticks every 250 ms, 100 ms after the producers start to send. */
class LateBatchTest {
  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop =
      simulator.startNode(new Peer("node", 1), simulator.createDisk()).getMainLoop();

  @Test
  void tickFollowsTheLastBatchOfItsRound() {
    assertThat(recordTicks(30, 160, 410, 280, 530, 660, 780, 910)).endsWith(660L, 910L);
  }

  @Test
  void punctualBatchesKeepTheAlignedTick() {
    assertThat(recordTicks(30, 60, 280, 310, 530, 560)).containsExactly(100L, 350L, 600L);
  }

  @Test
  void missingBatchDelaysOneTickByHalfAnInterval() {
    assertThat(recordTicks(30, 60, 280, 310, 530, 780)).containsExactly(100L, 350L, 725L, 850L);
  }

  /** Returns the times of the ticks, in milliseconds after the first round's start. */
  private List<Long> recordTicks(int... arrivalMillis) {
    long startNanos = loop.nowNanos() + MILLISECONDS.toNanos(1_000);
    long phaseNanos = MILLISECONDS.toNanos(100);
    TickSchedule ticks =
        new TickSchedule(
            MILLISECONDS.toNanos(250), () -> -startNanos - phaseNanos, () -> 0, phaseNanos, 0);
    TaskMailbox mailbox = new TaskMailbox(loop, ticks, Integer.MAX_VALUE, new Metrics());
    List<Long> tickMillis = new ArrayList<>();
    mailbox.open(
        Runnable::run, () -> tickMillis.add(NANOSECONDS.toMillis(loop.nowNanos() - startNanos)));
    IntStream.of(arrivalMillis)
        .forEach(
            millis ->
                loop.schedule(
                    MILLISECONDS.toNanos(1_000 + millis), () -> mailbox.add(() -> {}, 1, true)));
    simulator.runFor(Duration.ofSeconds(5));
    return tickMillis;
  }
}
