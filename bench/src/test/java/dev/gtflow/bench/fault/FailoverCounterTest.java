package dev.gtflow.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.admin.ClusterStatus.FailoverSummary;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailoverCounterTest {
  @Test
  void attributesOneFailoverToEachFaultAndCountsRepeatedEntriesOnce() {
    FailoverCounter counter = new FailoverCounter();
    FailoverSummary duringWarmup = new FailoverSummary(500, "node-1", "timeout", 1, List.of());
    counter.addFailovers(List.of(duringWarmup));
    counter.expectFailovers(List.of("node-1"));
    counter.addFailovers(
        List.of(
            duringWarmup,
            new FailoverSummary(2000, "node-1", "refused", 1, List.of()),
            new FailoverSummary(3000, "node-2", "timeout", 1, List.of()),
            new FailoverSummary(4000, "node-1", "timeout", 1, List.of())));

    assertThat(counter.describeFailovers(1000))
        .isEqualTo("failovers of healthy nodes: 1 in the warm-up, 2 after it");
  }

  @Test
  void countsAFailoverOnceAlthoughItsListOfTasksChanges() {
    FailoverCounter counter = new FailoverCounter();
    counter.expectFailovers(List.of("node-1"));

    counter.addFailovers(List.of(new FailoverSummary(2000, "node-1", "refused", 1, List.of())));
    counter.addFailovers(List.of(new FailoverSummary(2000, "node-1", "refused", 2, List.of())));

    assertThat(counter.describeFailovers(1000)).endsWith("0 in the warm-up, 0 after it");
  }
}
