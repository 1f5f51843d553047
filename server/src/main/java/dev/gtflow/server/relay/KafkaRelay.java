package dev.gtflow.server.relay;

import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.runtime.task.TaskContext;
import dev.gtflow.server.relay.KafkaBatch.StreamKey;
import dev.gtflow.server.relay.KafkaRelayRequest.Outcome;
import dev.gtflow.server.relay.KafkaRelayRequest.Response;
import dev.gtflow.server.relay.RelayAdmission.Call;
import dev.gtflow.server.relay.RelayAdmission.Part;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Serves the Kafka batches to one source at a relay task. Each {@link KafkaStream} is a producer of
 * the outbox, as an HTTP client is. See journal/kafka-port.md.
 */
final class KafkaRelay {
  /** No HTTP producer id contains U+FFFD. */
  private static final String STREAM_ID_PREFIX = "\uFFFD";

  private final TaskContext context;
  private final KafkaStreamTable streams;
  private final OpenRequests requests;
  private final RelayOutbox outbox;
  private final RelayAdmission admission;

  KafkaRelay(
      TaskContext context,
      KafkaStreamTable streams,
      OpenRequests requests,
      RelayOutbox outbox,
      RelayAdmission admission) {
    this.context = context;
    this.streams = streams;
    this.requests = requests;
    this.outbox = outbox;
    this.admission = admission;
  }

  CompletableFuture<Response> handleRequest(KafkaRelayRequest request) {
    List<Part> parts = new ArrayList<>(request.batches().size());
    for (KafkaBatch batch : request.batches()) {
      parts.add(new Part(formatStreamId(batch.stream()), batch.sequence(), batch.records()));
    }
    return admission.submitCall(
        request.producerName(),
        parts,
        (call, records) -> serveCall(call, request.batches(), parts, records));
  }

  private void serveCall(
      Call<Response> call, List<KafkaBatch> batches, List<Part> parts, List<RecordBuffer> records) {
    List<Outcome> outcomes = new ArrayList<>(batches.size());
    Map<String, Long> endNumbersByStreamId = new LinkedHashMap<>();
    for (int index = 0; index < batches.size(); index++) {
      String streamId = parts.get(index).producerId();
      RecordBuffer buffer = records.get(index);
      Outcome outcome = admitBatch(streamId, batches.get(index), buffer);
      outcomes.add(outcome);
      if (outcome == Outcome.STORED) {
        endNumbersByStreamId.merge(
            streamId, buffer.getSequence(buffer.getRecordCount()), Math::max);
      }
    }
    call.flushIfBulk();
    Runnable respond = () -> call.response.complete(new Response(context.getEpoch(), outcomes));
    // Stored records stay stored, but a superseded relay's refusal could be false.
    awaitStreams(
        call,
        endNumbersByStreamId.entrySet().iterator(),
        outcomes.stream().allMatch(Outcome.STORED::equals)
            ? respond
            : () -> call.confirmOwnership(respond));
  }

  /** Runs {@code action} once each stream is stored up to its end number. */
  private static void awaitStreams(
      Call<Response> call, Iterator<Map.Entry<String, Long>> endNumbers, Runnable action) {
    if (endNumbers.hasNext()) {
      Map.Entry<String, Long> end = endNumbers.next();
      call.awaitRecords(end.getKey(), end.getValue(), () -> awaitStreams(call, endNumbers, action));
    } else {
      action.run();
    }
  }

  /** Unless it refuses the batch, it numbers {@code records} and adds those that are not stored. */
  private Outcome admitBatch(String streamId, KafkaBatch batch, RecordBuffer records) {
    Optional<KafkaStream> known = streams.findStream(batch.stream());
    if (known.isEmpty()) {
      // The stream may have expired, or its first batch may be on its way through another node.
      if (batch.sequence() != 0 && !batch.isOldest()) {
        return Outcome.INCOMPLETE;
      }
      if (!streams.removeExpiredStreams(this::tryReleaseStream)) {
        return Outcome.TOO_MANY_STREAMS;
      }
    }
    KafkaStream stream = known.orElseGet(() -> KafkaStream.startAt(batch));
    if (batch.epoch() < stream.epoch()) {
      return Outcome.FENCED;
    }
    if (batch.epoch() > stream.epoch()) {
      if (batch.sequence() != 0) {
        return Outcome.GAP;
      }
      // The client has reported the missing records as failed. Those that are queued stay ahead.
      outbox.abandonRecords(streamId, stream.endNumber());
      stream = stream.startEpoch(batch.epoch());
    }
    Outcome outcome = stream.checkBatch(batch);
    if (outcome != Outcome.STORED) {
      return outcome;
    }
    long number = stream.computeNumber(batch);
    if (requests
        .findMissingRecords(streamId)
        .filter(set -> set.firstSequence() < number)
        .isPresent()) {
      if (!batch.isOldest()) {
        return Outcome.INCOMPLETE;
      }
      outbox.abandonRecords(streamId, number);
      stream = stream.skipTo(number);
      streams.putStream(batch.stream(), stream);
    }
    if (number == stream.endNumber()) {
      streams.putStream(batch.stream(), stream.appendBatch(batch));
    }
    records.setFirstSequence(number);
    outbox.addRecords(streamId, records, stream.endNumber());
    return Outcome.STORED;
  }

  private boolean tryReleaseStream(StreamKey key) {
    String streamId = formatStreamId(key);
    if (requests.hasUnfinishedRequest(streamId)) {
      return false;
    }
    requests
        .findMissingRecords(streamId)
        .ifPresent(missing -> outbox.abandonRecords(streamId, missing.endSequence()));
    return true;
  }

  private static String formatStreamId(StreamKey key) {
    return STREAM_ID_PREFIX + Long.toHexString(key.producerId()) + "/" + key.partition();
  }
}
