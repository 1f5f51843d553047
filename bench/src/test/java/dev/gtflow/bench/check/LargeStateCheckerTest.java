package dev.gtflow.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.bench.check.OutputRecord.Alert;
import dev.gtflow.bench.check.OutputRecord.Duplicate;
import dev.gtflow.bench.check.OutputRecord.RetiredTruck;
import dev.gtflow.bench.check.OutputRecord.Segment;
import dev.gtflow.bench.workload.LineConsumer;
import dev.gtflow.bench.workload.LineSyntax;
import dev.gtflow.bench.workload.Source;
import dev.gtflow.bench.workload.WorkloadOptions;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Gives the checker the output of jobs that deduplicate or retire wrongly. */
class LargeStateCheckerTest {
  private static final String PARKED = "T1,1,5000,0,0,0,0,0,0,,0";
  private static final RetiredTruck RETIRED = new RetiredTruck("T1", 1, 1);

  private long nowSeconds;
  private OutputChecker checker = createChecker(true);
  private LineConsumer input = checker.createInput();

  @Test
  void expectsDuplicateAtEdgeOfWindowButNotBeyond() {
    String beyondEdge = "T1,1,3999,0,0,0,0,0,1,,0";
    String atEdge = "T1,2,4000,0,0,0,0,0,1,,0";
    sendLines(beyondEdge, atEdge, "T1,3,5000,0,0,0,0,0,1,,0", beyondEdge, atEdge);

    assertThat(isValid(Sink.DUPLICATES, new Duplicate("T1", 1, 3999))).isFalse();
    assertThat(isValid(Sink.DUPLICATES, new Duplicate("T1", 2, 4000))).isTrue();
    assertThat(checker.countRememberedEvents()).isEqualTo(2);
  }

  @Test
  void refusesChangedEventAsDuplicate() {
    sendLines("T1,1,5000,0,0,0,0,0,1,,0", "T1,1,5000,0,0,0,0,0,1,0.0,0");
    assertThat(isValid(Sink.DUPLICATES, new Duplicate("T1", 1, 5000))).isFalse();

    sendLines(" T1,01,5000,0.0000009,0,0,0,0.09,1,0.01,0");
    assertThat(isValid(Sink.DUPLICATES, new Duplicate("T1", 1, 5000))).isTrue();
  }

  @Test
  void refusesSegmentOfDuplicate() {
    sendLines(PARKED, PARKED);

    assertThat(isValid(Sink.SEGMENTS, createSegment(1))).isTrue();
    assertThat(isValid(Sink.SEGMENTS, createSegment(2))).isFalse();
  }

  @Test
  void permitsButDoesNotRequireAlertOfDuplicate() {
    String speeding = "T1,1,5000,0,0,0,0,130,1,,0";
    sendLines(speeding, speeding);
    assertThat(isValid(Sink.DUPLICATES, new Duplicate("T1", 1, 5000))).isTrue();
    assertThat(isValid(Sink.ALERTS, new Alert("T1", 1, "speed"))).isTrue();
    checker.checkCompleteness();

    assertThat(checker.getViolations().getDescriptions()).isEmpty();
    assertThat(isValid(Sink.ALERTS, new Alert("T1", 1, "speed"))).isTrue();
  }

  @Test
  void refusesRetirementBeforeTimeoutAfterLastLine() {
    sendLines(PARKED);
    nowSeconds = 20;
    sendLines(PARKED);
    nowSeconds = 49;
    assertThat(isValid(Sink.RETIRED, RETIRED)).isFalse();

    sendLine(Source.PLANS, "T1,7,C1,1,0,0,0,0");
    nowSeconds = 78;
    assertThat(isValid(Sink.RETIRED, RETIRED)).isFalse();
    nowSeconds = 79;
    assertThat(isValid(Sink.RETIRED, RETIRED)).isTrue();
  }

  @Test
  void refusesRetirementOfTruckThatDrivesOrWaitsForPlan() {
    sendLines(PARKED, "T1,1,5001,0,0,0,0,0,1,,0");
    sendLines(PARKED.replace("T1", "T2"), "T2,1,5001,0,0,0,0,0,0,,7");
    nowSeconds = 100;

    assertThat(isValid(Sink.RETIRED, RETIRED)).isFalse();
    assertThat(isValid(Sink.RETIRED, new RetiredTruck("T2", 1, 1))).isFalse();
  }

  @Test
  void refusesStateThatSurvivesRetirement() {
    sendLines(PARKED);
    nowSeconds = 30;
    assertThat(isValid(Sink.SEGMENTS, createSegment(1))).isTrue();
    assertThat(isValid(Sink.RETIRED, RETIRED)).isTrue();
    assertThat(checker.countRememberedEvents()).isZero();
    sendLines(PARKED);

    assertThat(isValid(Sink.DUPLICATES, new Duplicate("T1", 1, 5000))).isFalse();
    assertThat(isValid(Sink.SEGMENTS, createSegment(2))).isFalse();
    assertThat(isValid(Sink.SEGMENTS, createSegment(1))).isTrue();
    assertThat(checker.countRememberedEvents()).isOne();
  }

  @Test
  void checksOnlyOwnTrucksIfProcessesShareLoad() {
    checker = createChecker(false);
    input = checker.createInput();
    sendLines(PARKED);

    assertThat(isValid(Sink.DUPLICATES, new Duplicate("T2", 1, 5000))).isTrue();
    assertThat(isValid(Sink.RETIRED, new RetiredTruck("T2", 1, 1))).isTrue();
    assertThat(isValid(Sink.DUPLICATES, new Duplicate("T1", 1, 5000))).isFalse();
    assertThat(isValid(Sink.RETIRED, RETIRED)).isFalse();
  }

  private OutputChecker createChecker(boolean hasAllInput) {
    WorkloadOptions workload = new WorkloadOptions();
    workload.dedupMillis = 1000;
    workload.retireMillis = 30_000;
    return new OutputChecker(
        new JobSettings(workload, LineSyntax.CSV),
        /* hasArchive= */ false,
        hasAllInput,
        () -> TimeUnit.SECONDS.toNanos(nowSeconds));
  }

  private static Segment createSegment(long segmentNo) {
    return new Segment("T1", segmentNo, 1, 1, 1, 5000, 5000, 0, 0, 0, 0, 0, 2);
  }

  private void sendLines(String... lines) {
    for (String line : lines) {
      sendLine(Source.TELEMETRY, line);
    }
  }

  private void sendLine(Source source, String line) {
    long nowNanos = TimeUnit.SECONDS.toNanos(nowSeconds);
    input.acceptLine(source, nowNanos, line.getBytes(UTF_8), 0, line.length());
    input.flush();
  }

  private boolean isValid(Sink sink, OutputRecord record) {
    int violationCount = checker.getViolations().getDescriptions().size();
    checker.checkRecords(sink, List.of(record));
    return checker.getViolations().getDescriptions().size() == violationCount;
  }
}
