package dev.gtflow.bench.load;

import dev.gtflow.bench.check.Violations;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** A producer whose acknowledgments are counted, checked and timed. One thread sends. */
final class TrackedProducer {
  private static final long SAMPLE_INTERVAL_NANOS = 1_000_000;

  private record Sample(long lineCount, long scheduledNanos) {}

  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
  private final LongConsumer sampleListener;
  private final Violations violations;
  private final LineSender producer;
  private long sentCount;
  private long nextSampleNanos;
  private volatile long acknowledgedCount;

  /**
   * {@code opener} takes the listener for acknowledged counts. {@code sampleListener} receives the
   * scheduled time of one acknowledged line per millisecond.
   */
  TrackedProducer(
      Function<LongConsumer, LineSender> opener,
      LongConsumer sampleListener,
      Violations violations) {
    this.sampleListener = sampleListener;
    this.violations = violations;
    producer = opener.apply(this::recordAcknowledgment);
  }

  void sendLine(long scheduledNanos, byte[] bytes, int offset, int length) {
    sentCount++;
    if (scheduledNanos >= nextSampleNanos) {
      nextSampleNanos = scheduledNanos + SAMPLE_INTERVAL_NANOS;
      samples.add(new Sample(sentCount, scheduledNanos));
    }
    producer.sendLine(bytes, offset, length);
  }

  long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  /** Waits until every line is acknowledged. */
  void finishSending() {
    producer.close();
    if (acknowledgedCount != sentCount) {
      violations.add(
          "sent " + sentCount + " lines, but " + acknowledgedCount + " are acknowledged");
    }
  }

  private void recordAcknowledgment(long count) {
    if (count < acknowledgedCount) {
      violations.add("the acknowledged count decreased from " + acknowledgedCount + " to " + count);
    }
    acknowledgedCount = count;
    while (!samples.isEmpty() && samples.element().lineCount() <= count) {
      sampleListener.accept(samples.remove().scheduledNanos());
    }
  }
}
