package dev.gtflow.bench.measure;

import dev.gtflow.bench.check.ExpectedRecord;
import dev.gtflow.bench.check.OutputRecord;
import dev.gtflow.bench.check.Sink;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/**
 * Collects latencies in milliseconds, from a line's scheduled time until its acknowledgment or its
 * output is received. Times are relative to the start of the load. Thread-safe.
 */
public final class LatencyRecorder {
  private final long startNanos;
  private final long endNanos;
  private final Histogram acknowledgments = new Histogram(3);
  private final Map<Sink, Histogram> outputs = new EnumMap<>(Sink.class);
  private final Histogram recentAcknowledgments = new Histogram(3);
  private final Histogram recentBillingLines = new Histogram(3);
  private final List<StallWindow> windows = new ArrayList<>();
  private final Map<Predicate<OutputRecord>, CompletableFuture<Long>> billingWaiters =
      new HashMap<>();
  private long normalP99Millis;
  private long recentMaxMillis;

  /** The histograms cover lines scheduled from {@code startNanos} until {@code endNanos}. */
  public LatencyRecorder(long startNanos, long endNanos) {
    this.startNanos = startNanos;
    this.endNanos = endNanos;
  }

  public synchronized void recordAcknowledgment(long scheduledNanos, long receiveNanos) {
    recentAcknowledgments.recordValue(recordLatency(acknowledgments, scheduledNanos, receiveNanos));
  }

  /** Records a batch under one acquisition of the lock, for which all readers contend. */
  public synchronized void recordOutputs(
      Sink sink, List<ExpectedRecord> matches, long receiveNanos) {
    matches.forEach(match -> recordOutput(sink, match, receiveNanos));
  }

  private void recordOutput(Sink sink, ExpectedRecord match, long receiveNanos) {
    if (sink == Sink.RETIRED) {
      // An idle timer starts again after an outage, so its delay is no measure of a stall.
      if (isMeasured(match.triggerNanos())) {
        getHistogram(sink).recordValue(computeLatencyMillis(match.triggerNanos(), receiveNanos));
      }
      return;
    }
    long latencyMillis = recordLatency(getHistogram(sink), match.triggerNanos(), receiveNanos);
    if (sink == Sink.BILLING) {
      recentBillingLines.recordValue(latencyMillis);
    }
    if (!windows.isEmpty() && match.triggerNanos() < endNanos) {
      windows.get(windows.size() - 1).recordOutput(match, receiveNanos);
    }
    if (sink == Sink.BILLING && !billingWaiters.isEmpty()) {
      billingWaiters
          .entrySet()
          .removeIf(
              waiter ->
                  waiter.getKey().test(match.record()) && waiter.getValue().complete(receiveNanos));
    }
  }

  /** Returns the time at which the next billing line that matches {@code filter} is received. */
  public synchronized CompletableFuture<Long> awaitBillingLine(Predicate<OutputRecord> filter) {
    return billingWaiters.computeIfAbsent(filter, key -> new CompletableFuture<>());
  }

  /** Attributes the output from now until the next window to the event {@code kind}. */
  public synchronized StallWindow openWindow(
      String kind, String detail, long nowNanos, Predicate<OutputRecord> isAffected) {
    if (windows.isEmpty()) {
      normalP99Millis = getHistogram(Sink.BILLING).getValueAtPercentile(99);
    }
    StallWindow window = new StallWindow(kind, detail, nowNanos, normalP99Millis, isAffected);
    windows.add(window);
    return window;
  }

  public synchronized List<StallWindow.Stall> listStalls() {
    return windows.stream().map(StallWindow::getStall).toList();
  }

  public synchronized Histogram copyAcknowledgmentLatencies() {
    return acknowledgments.copy();
  }

  public synchronized Histogram copyOutputLatencies(Sink sink) {
    return getHistogram(sink).copy();
  }

  /** The latencies between two progress lines. */
  public record Recent(long maxMillis, long acknowledgmentP99Millis, long billingP99Millis) {}

  /** Returns the latencies since the previous call, warm-up included. */
  public synchronized Recent takeRecent() {
    Recent result =
        new Recent(
            recentMaxMillis,
            recentAcknowledgments.getValueAtPercentile(99),
            recentBillingLines.getValueAtPercentile(99));
    recentMaxMillis = 0;
    recentAcknowledgments.reset();
    recentBillingLines.reset();
    return result;
  }

  private boolean isMeasured(long scheduledNanos) {
    return scheduledNanos >= startNanos && scheduledNanos < endNanos;
  }

  private Histogram getHistogram(Sink sink) {
    return outputs.computeIfAbsent(sink, key -> new Histogram(3));
  }

  private static long computeLatencyMillis(long scheduledNanos, long receiveNanos) {
    return Math.max(0, TimeUnit.NANOSECONDS.toMillis(receiveNanos - scheduledNanos));
  }

  private long recordLatency(Histogram histogram, long scheduledNanos, long receiveNanos) {
    long latencyMillis = computeLatencyMillis(scheduledNanos, receiveNanos);
    recentMaxMillis = Math.max(recentMaxMillis, latencyMillis);
    if (isMeasured(scheduledNanos)) {
      histogram.recordValue(latencyMillis);
    }
    return latencyMillis;
  }
}
