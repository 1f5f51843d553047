package dev.gtflow.server.relay;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.graph.SourceKeyRule;
import dev.gtflow.client.ClusterConnection;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.client.producer.AsyncProducer;
import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.RecordCursor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends a relay's durable records to the source as one ordinary producer. Main loop only. */
final class RelayForwarder {
  private static final int MAX_APPEND_BYTES = 4 << 20;

  /** A client that uploads this much at a time is limited by latency, so it gets a checkpoint. */
  private static final int MIN_FLUSH_BYTES = 256 << 10;

  private final ClusterConnection connection;
  private final Deque<RelayedRecords> queue = new ArrayDeque<>();
  private @Nullable AsyncProducer producer;
  private boolean isClosed;

  RelayForwarder(ClusterConnection connection) {
    this.connection = connection;
  }

  void openProducer(
      String jobName,
      ResumeToken token,
      long epoch,
      Consumer<ResumeToken> onAcknowledged,
      Consumer<RequestException> onFailure) {
    if (isClosed) {
      return;
    }
    ProducerOptions options =
        ProducerOptions.DEFAULT
            .withResumeToken(token)
            .withAcknowledgmentListener(
                count -> onAcknowledged.accept(requireNonNull(producer).getResumeToken()));
    producer = new AsyncProducer(connection, jobName, token.sourceName(), options, epoch);
    producer.setCapacityListener(this::drainQueue);
    producer
        .whenClosed()
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                onFailure.accept(RequestException.from(failure));
              }
            });
  }

  void forwardRecords(List<RelayedRecords> requests) {
    queue.addAll(requests);
    drainQueue();
  }

  void close() {
    isClosed = true;
    if (producer != null) {
      producer.close();
    }
  }

  private void drainQueue() {
    while (producer != null && producer.hasCapacity() && !queue.isEmpty()) {
      // Whole requests only, so that resume tokens fall on request boundaries.
      RecordBuffer buffer = new RecordBuffer();
      SourceKeyRule rule = producer.getSource().keyRule();
      while (!queue.isEmpty() && buffer.getByteCount() < MAX_APPEND_BYTES) {
        for (RecordCursor cursor = new RecordCursor(queue.remove().records()); cursor.advance(); ) {
          buffer.addRecord(rule, cursor.getArray(), cursor.getOffset(), cursor.getLength());
        }
      }
      producer.append(buffer);
      if (buffer.getByteCount() >= MIN_FLUSH_BYTES) {
        producer.flush();
      }
    }
  }
}
