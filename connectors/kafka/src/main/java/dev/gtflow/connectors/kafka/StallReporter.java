package dev.gtflow.connectors.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Prints why a source connector waits, where the clients retry without an error. */
final class StallReporter implements AutoCloseable {
  private static final int INTERVAL_MILLIS = 5_000;
  private static final long UNKNOWN_OFFSET = Long.MAX_VALUE;

  private record Probe(
      long nextOffset, CompletableFuture<Long> endOffset, CompletableFuture<Long> stableOffset) {}

  private final Admin admin;
  private final Duration checkInterval;
  private final Consumer<String> waitListener;
  private final Map<TopicPartition, Probe> probes = new HashMap<>();
  private final Set<TopicPartition> reportedPartitions = new HashSet<>();
  private long nextCheckNanos = System.nanoTime();

  /** Takes ownership of {@code admin}. */
  StallReporter(Admin admin) {
    this(admin, Duration.ofMillis(INTERVAL_MILLIS), StallReporter::reportWait);
  }

  StallReporter(Admin admin, Duration checkInterval, Consumer<String> waitListener) {
    this.admin = admin;
    this.checkInterval = checkInterval;
    this.waitListener = waitListener;
  }

  static <T> T reportIfSlow(String subject, Supplier<T> call) {
    CompletableFuture<Void> report =
        CompletableFuture.runAsync(
            () -> reportWait(subject),
            CompletableFuture.delayedExecutor(INTERVAL_MILLIS, MILLISECONDS));
    try {
      return call.get();
    } finally {
      report.cancel(false);
    }
  }

  /** Reports the partitions that stayed behind their end for a whole interval. Does not block. */
  void checkProgress(Map<TopicPartition, PartitionForwarder> forwarders, boolean isWaitingForJob) {
    if (System.nanoTime() - nextCheckNanos < 0) {
      return;
    }
    nextCheckNanos = System.nanoTime() + checkInterval.toNanos();
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    forwarders.keySet().forEach(partition -> request.put(partition, OffsetSpec.latest()));
    ListOffsetsResult result =
        admin.listOffsets(request, new ListOffsetsOptions().timeoutMs(INTERVAL_MILLIS));
    ListOffsetsResult stableResult =
        admin.listOffsets(
            request,
            new ListOffsetsOptions(IsolationLevel.READ_COMMITTED).timeoutMs(INTERVAL_MILLIS));
    forwarders.forEach(
        (partition, forwarder) -> {
          long nextOffset = forwarder.getNextOffset().offset();
          Probe previous =
              probes.put(
                  partition,
                  new Probe(
                      nextOffset,
                      getOffset(result, partition),
                      getOffset(stableResult, partition)));
          if (previous != null) {
            reportStall(partition, nextOffset, previous, isWaitingForJob);
          }
        });
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private static CompletableFuture<Long> getOffset(
      ListOffsetsResult result, TopicPartition partition) {
    return result
        .partitionResult(partition)
        .toCompletionStage()
        .handle((end, failure) -> failure == null ? end.offset() : UNKNOWN_OFFSET)
        .toCompletableFuture();
  }

  private void reportStall(
      TopicPartition partition, long nextOffset, Probe previous, boolean isWaitingForJob) {
    long endOffset = previous.endOffset().getNow(UNKNOWN_OFFSET);
    // Such a partition only waits while the consumer reads the backlog of others.
    boolean isReadable =
        !isWaitingForJob
            && endOffset != UNKNOWN_OFFSET
            && nextOffset < previous.stableOffset().getNow(UNKNOWN_OFFSET);
    if (nextOffset != previous.nextOffset() || nextOffset >= endOffset || isReadable) {
      reportedPartitions.remove(partition);
    } else if (reportedPartitions.add(partition)) {
      if (isWaitingForJob) {
        waitListener.accept(
            "the job to acknowledge records of " + partition + "; see gtflow status");
      } else if (endOffset == UNKNOWN_OFFSET) {
        waitListener.accept("the leader of " + partition + ", which does not answer");
      } else {
        waitListener.accept(
            "offset %s of %s, where a Kafka transaction may be open"
                .formatted(nextOffset, partition));
      }
    }
  }

  private static void reportWait(String subject) {
    System.err.println("gtflow: waiting for " + subject);
  }
}
