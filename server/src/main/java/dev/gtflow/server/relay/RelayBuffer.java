package dev.gtflow.server.relay;

import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.runtime.source.HttpProducerTable;
import dev.gtflow.runtime.task.TaskContext;
import dev.gtflow.server.relay.RelayAdmission.Call;
import dev.gtflow.server.relay.RelayRequest.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Serves the HTTP requests to one source at a relay task. It checks the numbers of HTTP requests,
 * passes their new records to the outbox, and answers when those and all the producer's earlier
 * ones are stored.
 */
final class RelayBuffer {
  private final TaskContext context;
  private final HttpProducerTable producers;
  private final RequestChecksums checksums;
  private final StalePositionGuard guard;
  private final OpenRequests requests;
  private final RelayOutbox outbox;
  private final RelayAdmission admission;

  RelayBuffer(
      TaskContext context,
      HttpProducerTable producers,
      RequestChecksums checksums,
      StalePositionGuard guard,
      OpenRequests requests,
      RelayOutbox outbox,
      RelayAdmission admission) {
    this.requests = requests;
    this.context = context;
    this.producers = producers;
    this.checksums = checksums;
    this.guard = guard;
    this.outbox = outbox;
    this.admission = admission;
  }

  CompletableFuture<Response> handleRequest(RelayRequest request) {
    NumberedRecords body = request.body();
    return admission.submitCall(
        request.producerId(),
        List.of(
            new RelayAdmission.Part(
                request.producerId(), body.sequence(), List.of(body.records()))),
        (call, records) -> serveCall(request, call, records.get(0)));
  }

  private void serveCall(RelayRequest request, Call<Response> call, RecordBuffer records) {
    try {
      StreamPosition stored =
          producers
              .findPosition(request.producerId(), request.isReserved())
              .orElseThrow(
                  () ->
                      new RequestException(
                          RelayRequest.NOT_RESERVED, "the producer id is not reserved"));
      if (request.isAbandoning() && request.body().sequence() > stored.recordCount()) {
        confirmPosition(request, call, stored, () -> respond(call, stored.recordCount()));
        return;
      }
      if (request.isAbandoning()) {
        outbox.abandonRecords(request.producerId(), request.body().sequence());
      }
      RequestChecksums.Comparison comparison = compareRepeat(request, stored);
      long nextSequence =
          requests
              .findMissingRecords(request.producerId())
              .map(RecordSet::firstSequence)
              .orElse(stored.recordCount());
      if (request.body().sequence() > nextSequence || request.body().recordCount() == 0) {
        confirmPosition(
            request,
            call,
            stored,
            () ->
                call.awaitRecords(
                    request.producerId(), nextSequence, () -> respond(call, nextSequence)));
      } else if (comparison == RequestChecksums.Comparison.DIFFERENT) {
        confirmPosition(
            request,
            call,
            stored,
            () ->
                call.response.completeExceptionally(
                    createMismatchError(request, stored, nextSequence)));
      } else if (comparison == RequestChecksums.Comparison.UNKNOWN && !request.isReplay()) {
        confirmPosition(
            request,
            call,
            stored,
            () -> call.response.completeExceptionally(createUnverifiableError(request)));
      } else if (request.body().sequence() < nextSequence
          && !request.isReplay()
          && guard.mayPrecedeRemoval(request.producerId(), request.body().sequence())) {
        confirmPosition(
            request,
            call,
            stored,
            () -> call.response.completeExceptionally(createStalePositionError(request)));
      } else {
        admitRecords(request, call, records, stored);
      }
    } catch (RequestException e) {
      call.response.completeExceptionally(e);
    }
  }

  private RequestChecksums.Comparison compareRepeat(RelayRequest request, StreamPosition stored) {
    RequestChecksums.Comparison comparison =
        checksums.compareRepeat(request.producerId(), request.body(), stored);
    return comparison == RequestChecksums.Comparison.UNKNOWN
        ? checksums.compareRepeat(
            request.producerId(),
            request.body(),
            stored,
            producers.listArchivedBoundaries(request.producerId()),
            request.isReplay())
        : comparison;
  }

  /** A superseded relay, or a position that is lost in a failover, would give a false answer. */
  private void confirmPosition(
      RelayRequest request, Call<Response> call, StreamPosition stored, Runnable action) {
    if (producers.getDurableCount(request.producerId()) < stored.recordCount()) {
      context.requestCheckpoint();
      throw Retries.createUnavailable("the producer's position is not durable yet");
    }
    call.confirmOwnership(action);
  }

  private void admitRecords(
      RelayRequest request, Call<Response> call, RecordBuffer records, StreamPosition stored) {
    String producerId = request.producerId();
    NumberedRecords body = request.body();
    long overlapCount = stored.recordCount() - body.sequence();
    boolean hasNewRecords = overlapCount < body.recordCount();
    if (hasNewRecords) {
      NumberedRecords added =
          new NumberedRecords(
              stored.recordCount(),
              (int) (body.recordCount() - overlapCount),
              RecordCursor.skipRecords(body.records(), overlapCount),
              body.isContinuation());
      guard.addRequest(producerId, stored, added);
      producers.setPosition(
          producerId, checksums.addRequest(producerId, body.sequence(), stored, added));
    }
    outbox.addRecords(producerId, records, stored.recordCount());
    call.flushIfBulk();
    // A client may discard all records below a count that it is told, so they must be stored.
    call.awaitRecords(
        producerId,
        body.sequence() + body.recordCount(),
        () -> {
          long storedCount =
              Math.min(producers.getDurableCount(producerId), requests.getStoredLimit(producerId));
          if (hasNewRecords) {
            respond(call, storedCount);
          } else {
            // A repeat writes no checkpoint, which would show that this relay is not superseded.
            call.confirmOwnership(() -> respond(call, storedCount));
          }
        });
  }

  private void respond(Call<Response> call, long recordCount) {
    call.response.complete(new Response(context.getEpoch(), recordCount));
  }

  private static RequestException createMismatchError(
      RelayRequest request, StreamPosition stored, long nextSequence) {
    String remedy =
        nextSequence == stored.recordCount()
            ? "new records start at sequence " + nextSequence
            : "repeat the unanswered records from sequence "
                + nextSequence
                + ", or if they are lost, post an empty body with abandon=true and sequence="
                + stored.recordCount();
    return new RequestException(
        ProducerErrors.INPUT_MISMATCH,
        "the body%s differs from what producer \"%s\" already sent from sequence %s; %s"
            .formatted(
                request.isReplay() ? ", or one that was replayed before it," : "",
                request.producerId(),
                request.body().sequence(),
                remedy));
  }

  private static RequestException createStalePositionError(RelayRequest request) {
    return new RequestException(
        ProducerErrors.UNVERIFIABLE_REPEAT,
        ("source \"%s\" was removed and added again before \"cluster finalize\", and producer \"%s\""
                + " may have sent the records from sequence %s before the removal; if so, send them"
                + " under a new producer id, and otherwise pass replay=true to skip them")
            .formatted(
                request.partition().sourceName(), request.producerId(), request.body().sequence()));
  }

  private static RequestException createUnverifiableError(RelayRequest request) {
    return new RequestException(
        ProducerErrors.UNVERIFIABLE_REPEAT,
        ("the records of producer \"%s\" from sequence %s are too old to compare with the body; use a"
                + " new producer id for new input, or replay=true if these are the same records")
            .formatted(request.producerId(), request.body().sequence()));
  }
}
