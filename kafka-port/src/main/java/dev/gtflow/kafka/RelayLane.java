package dev.gtflow.kafka;

import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.server.relay.KafkaBatch;
import dev.gtflow.server.relay.KafkaBatch.StreamKey;
import dev.gtflow.server.relay.KafkaRelayRequest;
import dev.gtflow.server.relay.KafkaRelayRequest.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;

/**
 * The batches of one connection on their way to one source's relay. Calls overlap and may overtake
 * each other, so a batch that found a gap is sent again when the earlier calls have ended.
 *
 * <p>A client answers {@code OUT_OF_ORDER_SEQUENCE_NUMBER} by repeating its unacknowledged batches
 * in a new epoch, which adds any stored one twice. So a gap first gets a retriable error. Clients
 * retry in order, so if the same batch comes next, no earlier one is left.
 */
final class RelayLane {
  private static final int MAX_CALL_BYTES = 2 << 20;

  /** A client has one stream for each partition; this bounds one that invents producer ids. */
  private static final int MAX_REFUSED_STREAM_COUNT = 1024;

  /** Receives the end of a batch. */
  @FunctionalInterface
  interface Completion {
    /** {@code message} is empty for {@code Errors.NONE}. */
    void complete(Errors error, String message);
  }

  private record Entry(KafkaBatch batch, Completion completion) {}

  private record Position(int epoch, int sequence) {
    Position(KafkaBatch batch) {
      this(batch.epoch(), batch.sequence());
    }

    boolean precedes(Position other) {
      return epoch == other.epoch
          ? KafkaBatch.subtractSequences(sequence, other.sequence) < 0
          : epoch < other.epoch;
    }
  }

  private static final class Call {
    final List<Entry> entries = new ArrayList<>();
    final CompletableFuture<KafkaRelayRequest.Response> response = new CompletableFuture<>();

    /** Whether an earlier batch was unfinished when this call started. */
    boolean hasPredecessor;

    /** The entries that must be sent again, once this call has ended. */
    final List<Entry> overtakingEntries = new ArrayList<>();
  }

  private final KafkaPort port;
  private final Topic topic;
  private final SourcePartition relay;
  private final String producerName;
  private final int retryMillis;
  private final Runnable progressListener;
  private final List<Entry> queuedEntries = new ArrayList<>();
  private final Set<Call> openCalls = new LinkedHashSet<>();

  /** Open calls, and ended ones with overtaking entries, in the order of their batches. */
  private final List<Call> orderedCalls = new ArrayList<>();

  /** The lowest batch of each stream that has got a retriable refusal, and has not come again. */
  private final Map<StreamKey, Position> refusalsByStream = new HashMap<>();

  /** {@code progressListener} runs after each series of completions. */
  RelayLane(
      KafkaPort port,
      Topic topic,
      SourcePartition relay,
      String producerName,
      int retryMillis,
      Runnable progressListener) {
    this.port = port;
    this.topic = topic;
    this.relay = relay;
    this.producerName = producerName;
    this.retryMillis = retryMillis;
    this.progressListener = progressListener;
  }

  void addBatch(KafkaBatch batch, boolean mayOthersFollow, Completion completion) {
    Position refused = refusalsByStream.get(batch.stream());
    boolean isOldest = false;
    if (refused != null && !refused.precedes(new Position(batch))) {
      refusalsByStream.remove(batch.stream());
      isOldest = refused.equals(new Position(batch)) && !hasUnfinishedBatch(batch.stream());
    }
    queuedEntries.add(new Entry(isOldest ? batch.markOldest() : batch, completion));
    port.scheduleLane(this, topic, mayOthersFollow);
  }

  /** Asks the client to repeat {@code batch}. */
  void refuseBatch(KafkaBatch batch, Completion completion, String message) {
    if (refusalsByStream.size() >= MAX_REFUSED_STREAM_COUNT) {
      refusalsByStream.clear();
    }
    refusalsByStream.merge(
        batch.stream(), new Position(batch), (one, other) -> one.precedes(other) ? one : other);
    completion.complete(Errors.REQUEST_TIMED_OUT, message);
  }

  /** Starts calls for the queued batches, unless earlier ones wait to be sent again. */
  void sendBatches() {
    if (orderedCalls.size() > openCalls.size()) {
      return;
    }
    for (int index = 0; index < queuedEntries.size(); ) {
      Call call = new Call();
      for (int byteCount = 0; index < queuedEntries.size() && byteCount < MAX_CALL_BYTES; index++) {
        call.entries.add(queuedEntries.get(index));
        byteCount += queuedEntries.get(index).batch().records().length();
      }
      startCall(call);
    }
    queuedEntries.clear();
  }

  /** Ends every unfinished batch with a retriable error. Its records may still be stored. */
  void abortBatches(String message) {
    List<Entry> entries = listUnfinishedEntries();
    openCalls.forEach(call -> port.cancelCall(call.response));
    openCalls.clear();
    orderedCalls.clear();
    queuedEntries.clear();
    entries.forEach(entry -> refuseBatch(entry.batch(), entry.completion(), message));
  }

  private boolean hasUnfinishedBatch(StreamKey stream) {
    return listUnfinishedEntries().stream()
        .anyMatch(entry -> entry.batch().stream().equals(stream));
  }

  private List<Entry> listUnfinishedEntries() {
    List<Entry> entries = new ArrayList<>();
    for (Call call : orderedCalls) {
      entries.addAll(openCalls.contains(call) ? call.entries : call.overtakingEntries);
    }
    entries.addAll(queuedEntries);
    return entries;
  }

  private void startCall(Call call) {
    call.hasPredecessor = !orderedCalls.isEmpty();
    openCalls.add(call);
    orderedCalls.add(call);
    port.startCall(
        topic,
        new KafkaRelayRequest(
            relay, producerName, retryMillis, call.entries.stream().map(Entry::batch).toList()),
        call.response,
        () -> finishCall(call));
  }

  private void finishCall(Call call) {
    if (!openCalls.remove(call)) {
      return;
    }
    if (call.response.isCompletedExceptionally()) {
      // Some records may be stored, so an error on which the client gives up would be wrong.
      String message =
          call.response.handle((unused, cause) -> RequestException.from(cause).getMessage()).join();
      port.reportRefusal(producerName, message);
      call.entries.forEach(entry -> refuseBatch(entry.batch(), entry.completion(), message));
    } else {
      List<Outcome> outcomes = call.response.join().outcomes();
      for (int index = 0; index < outcomes.size(); index++) {
        applyOutcome(call, call.entries.get(index), outcomes.get(index));
      }
    }
    if (call.overtakingEntries.isEmpty()) {
      orderedCalls.remove(call);
    }
    if (openCalls.isEmpty() && !orderedCalls.isEmpty()) {
      List<Entry> entries = listUnfinishedEntries();
      orderedCalls.clear();
      queuedEntries.clear();
      queuedEntries.addAll(entries);
      port.scheduleLane(this, topic, /* mayFollow= */ false);
    }
    progressListener.run();
  }

  private void applyOutcome(Call call, Entry entry, Outcome outcome) {
    KafkaBatch batch = entry.batch();
    Completion completion = entry.completion();
    switch (outcome) {
      case STORED -> {
        refusalsByStream.computeIfPresent(
            batch.stream(),
            (stream, refused) -> new Position(batch).precedes(refused) ? refused : null);
        completion.complete(Errors.NONE, "");
      }
      case GAP, INCOMPLETE -> {
        if (call.hasPredecessor) {
          call.overtakingEntries.add(entry);
        } else if (batch.isOldest()) {
          completion.complete(
              Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
              "the job lacks the records before sequence " + batch.sequence());
        } else {
          refuseBatch(batch, completion, "repeat the batches before sequence " + batch.sequence());
        }
      }
      case FENCED ->
          completion.complete(
              Errors.INVALID_PRODUCER_EPOCH,
              "the producer has a later epoch than " + batch.epoch());
      case CONFLICT ->
          completion.complete(
              Errors.INVALID_RECORD,
              "sequence %d belongs to other records, or was skipped; create a new producer"
                  .formatted(batch.sequence()));
      case TOO_MANY_STREAMS -> {
        String message = "the source has too many recent producers; let each send more records";
        port.reportRefusal(producerName, message);
        refuseBatch(batch, completion, message);
      }
    }
  }
}
