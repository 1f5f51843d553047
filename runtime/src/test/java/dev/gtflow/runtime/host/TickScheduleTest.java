package dev.gtflow.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TickScheduleTest {
  @Test
  void aCatchUpTickFollowsEachTickUnlessTheIntervalIsExtended() {
    TickSchedule ticks = new TickSchedule(200, () -> 0, () -> 0, 0, 40);
    assertThat(ticks.getDelayNanos(1010, 1000)).isEqualTo(30);
    assertThat(ticks.getDelayNanos(1040, 1000)).isEqualTo(160);

    TickSchedule extended = new TickSchedule(200, () -> 0, () -> 400, 0, 40);
    assertThat(extended.getDelayNanos(810, 1000)).isEqualTo(390);
  }

  @Test
  void anExtendedIntervalKeepsAlignedTicks() {
    TickSchedule ticks = new TickSchedule(100, () -> 0, () -> 799);

    LongStream tickNanos =
        LongStream.iterate(1050, now -> now + ticks.getDelayNanos(now, Long.MAX_VALUE));

    assertThat(tickNanos.skip(1).limit(3)).containsExactly(1200L, 1600L, 2000L);
  }

  @Test
  void aRestoredTaskTicksAtDoublingDistancesUntilItIsAligned() {
    TickSchedule ticks = new TickSchedule(800, () -> 0, () -> 0);
    long openNanos = 1650;

    LongStream tickNanos =
        LongStream.iterate(openNanos, now -> now + ticks.getDelayNanos(now, now - openNanos));

    assertThat(tickNanos.skip(1).limit(6))
        .containsExactly(1750L, 1850L, 2050L, 2400L, 3150L, 3200L);
  }
}
