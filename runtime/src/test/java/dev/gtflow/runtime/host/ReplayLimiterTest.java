package dev.gtflow.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplayLimiterTest {
  @Test
  void stalledAndCancelledReplaysDelayNoOther() {
    Simulator simulator = new Simulator(1);
    ReplayLimiter limiter =
        new ReplayLimiter(simulator.startClient(Permission.READ).getMainLoop(), 0);
    Set<Integer> stalledIds = new HashSet<>();
    List<Integer> admittedIds = new ArrayList<>();
    List<Cancellable> permits =
        IntStream.range(0, 6)
            .mapToObj(
                id ->
                    limiter.requestPermit(() -> stalledIds.contains(id), () -> admittedIds.add(id)))
            .toList();
    assertThat(admittedIds).containsExactly(0, 1);

    permits.get(2).cancel();
    permits.get(0).cancel();
    stalledIds.add(1);
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(admittedIds).containsExactly(0, 1, 3, 4);
  }
}
