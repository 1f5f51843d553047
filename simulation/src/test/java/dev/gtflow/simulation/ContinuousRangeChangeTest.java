package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Eight clients each split and merge a range without a break, so that their changes overlap. */
class ContinuousRangeChangeTest {
  private static final int RANGE_COUNT = 8;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final RangeTestJob job = new RangeTestJob(RANGE_COUNT, Map.of());
  private int changeCount;

  @BeforeEach
  void startChanges() {
    for (int index = 0; index < RANGE_COUNT; index++) {
      HashRange range = HashRange.createEqual(index, RANGE_COUNT);
      job.simulator.schedule(Duration.ofMillis(13L * index).toNanos(), () -> changeRange(range));
    }
    job.simulator.runFor(Duration.ofSeconds(1));
  }

  @Test
  void backupFindsACutAndTheChangesThenContinue() {
    SimulatedProcess client = job.cluster.startClient(Permission.ADMIN);
    Messenger messenger = new Messenger(client);

    job.simulator.await(
        Retries.retryWhile(client.getMainLoop(), () -> true, () -> job.startCut(messenger)),
        TIMEOUT);

    int previousCount = changeCount;
    assertThat(job.simulator.runUntil(() -> changeCount > previousCount + RANGE_COUNT, TIMEOUT))
        .isTrue();
  }

  private void changeRange(HashRange range) {
    RangeMap map = job.getLayout().map();
    List<RangeMap.Entry> parents = map.listOverlaps(range).stream().map(map::getEntry).toList();
    CompletableFuture<Void> change =
        job.job.startRangeChange(
            RangeTestJob.SINK,
            parents.size() == 1
                ? RangeStep.Begin.createSplit(parents.get(0), (range.start() + range.end()) / 2)
                : RangeStep.Begin.createMerge(parents.get(0), parents.get(1)));
    change.thenRun(
        () -> {
          changeCount++;
          job.simulator.schedule(0, () -> changeRange(range));
        });
  }
}
