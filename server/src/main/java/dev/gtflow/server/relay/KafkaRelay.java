package dev.gtflow.server.relay;

import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.runtime.task.TaskContext;
import dev.gtflow.server.relay.KafkaBatch.StreamKey;
import dev.gtflow.server.relay.KafkaRelayRequest.Outcome;
import dev.gtflow.server.relay.KafkaRelayRequest.Response;
import dev.gtflow.server.relay.RelayAdmission.Call;
import dev.gtflow.server.relay.RelayAdmission.Part;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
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

  /** Consecutive batches of one stream, and their {@code indexes} in the request. */
  private record Run(String streamId, List<KafkaBatch> batches, List<Integer> indexes) {
    boolean isContinuedBy(KafkaBatch batch) {
      KafkaBatch last = batches.get(batches.size() - 1);
      return batch.epoch() == last.epoch()
          && batch.sequence() == (long) last.sequence() + last.recordCount();
    }
  }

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
    List<Run> runs = groupBatches(request.batches());
    List<Part> parts = new ArrayList<>(runs.size());
    for (Run run : runs) {
      parts.add(
          new Part(
              run.streamId(),
              run.batches().get(0).sequence(),
              run.batches().stream().map(KafkaBatch::records).toList()));
    }
    return admission.submitCall(
        request.producerName(),
        parts,
        (call, records) -> serveCall(call, request.batches().size(), runs, records));
  }

  /** A run ends at the wrap, so that unkeyed records get the same routing hash in any run. */
  private static List<Run> groupBatches(List<KafkaBatch> batches) {
    List<Run> runs = new ArrayList<>();
    Map<StreamKey, Run> lastRunsByStream = new HashMap<>();
    for (int index = 0; index < batches.size(); index++) {
      KafkaBatch batch = batches.get(index);
      Run run = lastRunsByStream.get(batch.stream());
      if (run == null || !run.isContinuedBy(batch)) {
        run = new Run(formatStreamId(batch.stream()), new ArrayList<>(), new ArrayList<>());
        runs.add(run);
        lastRunsByStream.put(batch.stream(), run);
      }
      run.batches().add(batch);
      run.indexes().add(index);
    }
    return runs;
  }

  private void serveCall(
      Call<Response> call, int batchCount, List<Run> runs, List<RecordBuffer> records) {
    List<Outcome> outcomes = new ArrayList<>(Collections.nCopies(batchCount, Outcome.STORED));
    Map<String, Long> endNumbersByStreamId = new LinkedHashMap<>();
    for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
      Run run = runs.get(runIndex);
      RecordBuffer runRecords = records.get(runIndex);
      if (tryAppendRun(run, runRecords)) {
        endNumbersByStreamId.put(run.streamId(), getEndNumber(runRecords));
        continue;
      }
      for (int index = 0; index < run.batches().size(); index++) {
        KafkaBatch batch = run.batches().get(index);
        RecordBuffer buffer =
            outbox.routeRecords(run.streamId(), batch.sequence(), List.of(batch.records()));
        Outcome outcome = admitBatch(run.streamId(), batch, buffer);
        outcomes.set(run.indexes().get(index), outcome);
        if (outcome == Outcome.STORED) {
          endNumbersByStreamId.merge(run.streamId(), getEndNumber(buffer), Math::max);
        }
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

  /**
   * The usual case: new records follow stored or queued ones, and make one request of the outbox.
   */
  private boolean tryAppendRun(Run run, RecordBuffer records) {
    KafkaBatch first = run.batches().get(0);
    KafkaStream stream = streams.findStream(first.stream()).orElse(null);
    if (stream == null
        || stream.epoch() != first.epoch()
        || stream.computeNumber(first) != stream.endNumber()
        || requests.findMissingRecords(run.streamId()).isPresent()) {
      return false;
    }
    records.setFirstSequence(stream.endNumber());
    outbox.addRecords(run.streamId(), records, stream.endNumber());
    for (KafkaBatch batch : run.batches()) {
      stream = stream.appendBatch(batch);
    }
    streams.putStream(first.stream(), stream);
    return true;
  }

  private static long getEndNumber(RecordBuffer records) {
    return records.getSequence(records.getRecordCount());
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
