package dev.gtflow.bench.measure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.bench.check.ExpectedRecord;
import dev.gtflow.bench.check.OutputRecord.BillingLine;
import dev.gtflow.bench.check.Sink;
import dev.gtflow.bench.measure.StallWindow.Stall;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LatencyRecorderTest {
  private final LatencyRecorder recorder =
      new LatencyRecorder(MILLISECONDS.toNanos(1000), MILLISECONDS.toNanos(20_000));

  @Test
  void separatesAffectedKeysAndIgnoresWarmUpAndCoolDown() {
    recordLine("healthy", 0, 4000);
    recordLine("healthy", 4000, 4200);
    recorder.openWindow(
        "kill", "", MILLISECONDS.toNanos(5000), record -> record.truckId().equals("failed"));
    recordLine("healthy", 5000, 5300);
    recordLine("failed", 4900, 7500);
    recordLine("failed", 7000, 8000);
    recordLine("failed", 8800, 9000);
    recordLine("healthy", 20_000, 29_000);

    assertThat(recorder.listStalls())
        .containsExactly(new Stall("kill", "", 5000, 4, 2600, 300, 300, 2500, 2500, 3000));
    assertThat(recorder.copyOutputLatencies(Sink.BILLING).getTotalCount()).isEqualTo(5);
  }

  @Test
  void reportsOnlyTheNextMatchingBillingLine() {
    recordLine("failed", 1000, 1200);
    CompletableFuture<Long> next =
        recorder.awaitBillingLine(record -> record.truckId().equals("failed"));
    recordLine("healthy", 2000, 2200);
    recordLine("failed", 2000, 3000);
    recordLine("failed", 2100, 3100);

    assertThat(next).isCompletedWithValue(MILLISECONDS.toNanos(3000));
  }

  private void recordLine(String truckId, long triggerMillis, long receiveMillis) {
    BillingLine line = new BillingLine("C1", 0, truckId, 1, 1, 0);
    recorder.recordOutputs(
        Sink.BILLING,
        List.of(new ExpectedRecord(line, MILLISECONDS.toNanos(triggerMillis))),
        MILLISECONDS.toNanos(receiveMillis));
  }
}
