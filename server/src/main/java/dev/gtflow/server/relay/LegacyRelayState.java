package dev.gtflow.server.relay;

import static java.util.Objects.requireNonNull;

import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.runtime.source.HttpProducerTable;
import dev.gtflow.runtime.source.SectionFormat;
import dev.gtflow.runtime.task.TaskContext;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Migrates format 1 of a relay's section. Its records formed one sequence for all partitions, under
 * another producer id, so they are sent by a producer of their own before any new record.
 */
final class LegacyRelayState {
  /** The last of {@code boundaries} is the producer's position. */
  record Producer(List<StreamPosition> boundaries, long relaySequence) {}

  /** The new records of one request; {@code endSequence} counts those of the whole relay. */
  record Request(long endSequence, Bytes records) {}

  record Section(
      ResumeToken.Version1 token, Map<String, Producer> producers, List<Request> requests) {}

  private final HttpProducerTable producers;
  private final RequestChecksums checksums;
  private final NavigableMap<Long, Bytes> pendingRequests = new TreeMap<>();
  private @Nullable ResumeToken token;

  LegacyRelayState(HttpProducerTable producers, RequestChecksums checksums) {
    this.producers = producers;
    this.checksums = checksums;
  }

  void restoreSection(Bytes data) {
    Section section = SectionFormat.decode(Section.class, data);
    section
        .producers()
        .forEach(
            (id, producer) -> {
              producers.restorePosition(
                  id, producer.boundaries().get(producer.boundaries().size() - 1));
              checksums.restoreBoundaries(id, producer.boundaries());
            });
    section
        .requests()
        .forEach(request -> pendingRequests.put(request.endSequence(), request.records()));
    token = section.token().toToken();
    pendingRequests.headMap(token.recordCount(), true).clear();
  }

  boolean hasRecords() {
    return !pendingRequests.isEmpty();
  }

  void discardRecords() {
    pendingRequests.clear();
  }

  /** Encodes the unsent records again, for a snapshot. */
  Bytes encodeRecords() {
    ResumeToken start = requireNonNull(token);
    return WireFormat.of(Section.class)
        .encode(
            new Section(
                new ResumeToken.Version1(
                    start.jobId(),
                    start.sourceName(),
                    start.producerId(),
                    start.recordCount(),
                    start.positions()),
                Map.of(),
                pendingRequests.entrySet().stream()
                    .map(request -> new Request(request.getKey(), request.getValue()))
                    .toList()));
  }

  /**
   * Sends the records from the main loop. The result completes there when they are acknowledged;
   * cancelling it, also there, ends the producer.
   */
  CompletableFuture<Void> sendRecords(TaskContext context, ClusterConnection connection) {
    ResumeToken start = requireNonNull(token);
    Bytes records = Bytes.concatenate(List.copyOf(pendingRequests.values()));
    String jobName = context.getJob().name();
    long epoch = context.getEpoch();
    CompletableFuture<Void> result = new CompletableFuture<>();
    context.executeOnMainLoop(
        () -> {
          AsyncProducer producer =
              new AsyncProducer(
                  connection,
                  jobName,
                  start.sourceName(),
                  ProducerOptions.DEFAULT.withResumeToken(start),
                  epoch);
          Futures.onCompletion(
              result, (unused, cause) -> connection.getLoop().execute(producer::close));
          producer
              .whenOpen()
              .thenCompose(
                  unused -> {
                    RecordBuffer buffer = new RecordBuffer();
                    buffer.addRecords(producer.getSource().keyRule(), records);
                    producer.append(buffer);
                    return producer.flush();
                  })
              .thenApply(result::complete)
              .exceptionally(result::completeExceptionally);
        });
    return result;
  }
}
