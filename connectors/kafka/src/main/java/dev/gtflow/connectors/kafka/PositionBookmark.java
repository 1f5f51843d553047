package dev.gtflow.connectors.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.ResumeToken;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * The copy of a Kafka partition's position that the job itself keeps. A job that was restored from
 * a backup lacks records before the position in Kafka, but none before this one.
 */
final class PositionBookmark {
  private static final long SAVE_INTERVAL_NANOS = SECONDS.toNanos(2);

  private final GtflowClient client;
  private final String jobName;
  private final String sourceName;
  private final String producerId;
  private CompletableFuture<?> lastSave = CompletableFuture.completedFuture(null);
  private long nextSaveNanos = System.nanoTime();
  private String savedPosition = "";
  private String position = "";

  PositionBookmark(GtflowClient client, String jobName, String sourceName, String producerId) {
    this.client = client;
    this.jobName = jobName;
    this.sourceName = sourceName;
    this.producerId = producerId;
  }

  String getProducerId() {
    return producerId;
  }

  Optional<SourcePosition> findPosition() {
    return client.findBookmark(jobName, sourceName, producerId).map(SourcePosition::decode);
  }

  /** Returns the position of a producer whose first record is at {@code offset}. */
  SourcePosition createStartPosition(long offset) {
    return new SourcePosition(
        new OffsetAndMetadata(offset),
        new ResumeToken(0, sourceName, producerId, 0, Map.of()),
        /* recordCount= */ 0,
        OffsetNumbering.IDENTITY);
  }

  void setPosition(String encodedPosition) {
    position = encodedPosition;
    if (lastSave.isDone() && System.nanoTime() - nextSaveNanos >= 0) {
      savePosition();
    }
  }

  CompletableFuture<?> savePosition() {
    if (!position.equals(savedPosition)) {
      savedPosition = position;
      nextSaveNanos = System.nanoTime() + SAVE_INTERVAL_NANOS;
      lastSave = client.saveBookmark(jobName, sourceName, producerId, position);
    }
    return lastSave;
  }
}
