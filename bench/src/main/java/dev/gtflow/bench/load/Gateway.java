package dev.gtflow.bench.load;

import dev.gtflow.bench.workload.LineConsumer;
import dev.gtflow.bench.workload.LineStream;
import dev.gtflow.bench.workload.LineSyntax;
import dev.gtflow.bench.workload.Source;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Sends one stream open-loop: a line that is delayed keeps its scheduled time. Generating and
 * sending have a thread each, so that the cost of the client library can be measured by itself.
 */
final class Gateway {
  private static final int BATCH_COUNT = 48;
  private static final long MIN_SLEEP_NANOS = 2_000_000;

  private final LineStream stream;
  private final LineSyntax syntax;
  private final LineConsumer reference;
  private final TrackedProducer plans;
  private final Supplier<List<TrackedProducer>> telemetryOpener;
  private final BlockingQueue<LineBatch> emptyBatches = new ArrayBlockingQueue<>(BATCH_COUNT);
  private final BlockingQueue<LineBatch> filledBatches = new ArrayBlockingQueue<>(BATCH_COUNT);
  private final AtomicLong generatorWaitNanos = new AtomicLong();
  private List<TrackedProducer> telemetry;
  private long earlierConnectionsEventCount;
  private long lastClockNanos = Long.MIN_VALUE;

  Gateway(
      LineStream stream,
      LineSyntax syntax,
      LineConsumer reference,
      TrackedProducer plans,
      Supplier<List<TrackedProducer>> telemetryOpener) {
    this.stream = stream;
    this.syntax = syntax;
    this.reference = reference;
    this.plans = plans;
    this.telemetryOpener = telemetryOpener;
    telemetry = telemetryOpener.get();
    for (int index = 0; index < BATCH_COUNT; index++) {
      emptyBatches.add(new LineBatch());
    }
  }

  /**
   * Reads the stream into batches and computes their expected output. An empty batch is the end.
   */
  void generateBatches() throws IOException, InterruptedException {
    LineBatch generated = new LineBatch();
    try (stream) {
      for (boolean isEnd = false; !isEnd; ) {
        LineBatch batch = emptyBatches.take();
        boolean hasMoreLines = true;
        while (hasMoreLines && !generated.isFull()) {
          hasMoreLines = stream.readLine(generated);
        }
        generated.replayLines(syntax.convertLines(batch));
        generated.replayLines(reference);
        if (generated.endsConnection()) {
          batch.endConnection();
        }
        generated.clear();
        reference.flush();
        isEnd = batch.isEmpty();
        filledBatches.add(batch);
      }
    }
  }

  /** Sends every batch on schedule, and waits for the acknowledgments. */
  void sendBatches(LoadClock clock) throws InterruptedException {
    LineConsumer sender =
        (source, scheduledNanos, bytes, offset, length) -> {
          waitUntil(clock, scheduledNanos);
          selectProducer(source, bytes, offset, length)
              .sendLine(scheduledNanos, bytes, offset, length);
        };
    for (LineBatch batch = takeBatch(clock); !batch.isEmpty(); batch = takeBatch(clock)) {
      batch.replayLines(sender);
      if (batch.endsConnection()) {
        replaceProducers();
      }
      batch.clear();
      emptyBatches.add(batch);
    }
    plans.finishSending();
    telemetry.forEach(TrackedProducer::finishSending);
  }

  void requestEnd() {
    stream.requestEnd();
  }

  synchronized long getAcknowledgedEventCount() {
    return earlierConnectionsEventCount
        + telemetry.stream().mapToLong(TrackedProducer::getAcknowledgedCount).sum();
  }

  /** Returns how long the sending thread has waited for the generating thread. */
  long getGeneratorWaitNanos() {
    return generatorWaitNanos.get();
  }

  /** Two producers' lines have no order, so the earlier ones must be acknowledged first. */
  private void replaceProducers() {
    telemetry.forEach(TrackedProducer::finishSending);
    List<TrackedProducer> producers = telemetryOpener.get();
    synchronized (this) {
      earlierConnectionsEventCount = getAcknowledgedEventCount();
      telemetry = producers;
    }
  }

  private LineBatch takeBatch(LoadClock clock) throws InterruptedException {
    long startNanos = clock.getElapsedNanos();
    LineBatch batch = filledBatches.take();
    generatorWaitNanos.addAndGet(clock.getElapsedNanos() - startNanos);
    return batch;
  }

  private void waitUntil(LoadClock clock, long scheduledNanos) {
    while (lastClockNanos < scheduledNanos && !Thread.currentThread().isInterrupted()) {
      lastClockNanos = clock.getElapsedNanos();
      if (lastClockNanos < scheduledNanos + MIN_SLEEP_NANOS / 2) {
        LockSupport.parkNanos(Math.max(MIN_SLEEP_NANOS, scheduledNanos - lastClockNanos));
        lastClockNanos = clock.getElapsedNanos();
      }
    }
  }

  private TrackedProducer selectProducer(Source source, byte[] bytes, int offset, int length) {
    if (source == Source.PLANS) {
      return plans;
    }
    if (telemetry.size() == 1) {
      return telemetry.get(0);
    }
    int keyHash = (int) (syntax.hashKey(bytes, offset, length) >>> 32);
    return telemetry.get(Math.floorMod(keyHash, telemetry.size()));
  }
}
