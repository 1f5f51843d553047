package dev.gtflow.bench.measure;

import dev.gtflow.bench.check.ExpectedRecord;
import dev.gtflow.bench.check.OutputRecord;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/** Measures the output from one fault or repair until the next. Thread-safe. */
public final class StallWindow {
  private static final long LATE_MILLIS = 2000;
  private static final long SLOT_MILLIS = 250;

  /**
   * The effect of one event on readers, in milliseconds.
   *
   * @param affectedMillis the longest latency of a record that passes through a failed node
   * @param othersMillis the longest latency of any other record
   * @param othersP99Millis the p99 latency of the billing lines among those
   * @param resumeMillis the longest latency, counting only the part after the event
   * @param catchUpMillis from the event until the last record that was over 2 s late
   * @param normalMillis from the event until p99 stays below twice its value before the first event
   */
  public record Stall(
      String kind,
      String detail,
      long startMillis,
      long recordCount,
      long affectedMillis,
      long othersMillis,
      long othersP99Millis,
      long resumeMillis,
      long catchUpMillis,
      long normalMillis) {}

  private final String kind;
  private final String detail;
  private final long startNanos;
  private final long normalP99Millis;
  private final Predicate<OutputRecord> isAffected;
  private final Histogram otherBillingMillis = new Histogram(3);
  private long recordCount;
  private long affectedMillis;
  private long othersMillis;
  private long resumeMillis;
  private long catchUpMillis;
  private long normalMillis;
  private long slotStartMillis;
  private long slotLastSlowMillis;
  private long slotRecordCount;
  private long slotSlowCount;

  StallWindow(
      String kind,
      String detail,
      long startNanos,
      long normalP99Millis,
      Predicate<OutputRecord> isAffected) {
    this.kind = kind;
    this.detail = detail;
    this.startNanos = startNanos;
    this.normalP99Millis = normalP99Millis;
    this.isAffected = isAffected;
  }

  public synchronized Stall getStall() {
    return new Stall(
        kind,
        detail,
        TimeUnit.NANOSECONDS.toMillis(startNanos),
        recordCount,
        affectedMillis,
        othersMillis,
        otherBillingMillis.getValueAtPercentile(99),
        resumeMillis,
        catchUpMillis,
        computeNormalMillis());
  }

  synchronized void recordOutput(ExpectedRecord match, long receiveNanos) {
    long latencyMillis = TimeUnit.NANOSECONDS.toMillis(receiveNanos - match.triggerNanos());
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(receiveNanos - startNanos);
    recordCount++;
    if (isAffected.test(match.record())) {
      affectedMillis = Math.max(affectedMillis, latencyMillis);
    } else {
      othersMillis = Math.max(othersMillis, latencyMillis);
      if (match.record() instanceof OutputRecord.BillingLine) {
        otherBillingMillis.recordValue(Math.max(0, latencyMillis));
      }
    }
    resumeMillis = Math.max(resumeMillis, Math.min(latencyMillis, elapsedMillis));
    if (latencyMillis > LATE_MILLIS) {
      catchUpMillis = elapsedMillis;
    }
    if (elapsedMillis >= slotStartMillis + SLOT_MILLIS) {
      normalMillis = computeNormalMillis();
      slotStartMillis = elapsedMillis;
      slotRecordCount = 0;
      slotSlowCount = 0;
    }
    slotRecordCount++;
    if (latencyMillis > 2 * normalP99Millis) {
      slotSlowCount++;
      slotLastSlowMillis = elapsedMillis;
    }
  }

  private long computeNormalMillis() {
    return 100 * slotSlowCount > slotRecordCount ? slotLastSlowMillis : normalMillis;
  }
}
