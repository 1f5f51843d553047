package dev.gtflow.runtime.source;

import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.source.ProducerEntry.Kind;
import dev.gtflow.runtime.source.ProducerEntry.Registration;
import dev.gtflow.runtime.task.TaskContext;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Grants each producer epoch to one client instance, and retires producer ids. */
final class ProducerRegistrar {
  private final TaskContext context;
  private final ProducerTable table;
  private final Counter staleEpochCounter;

  // Unique across the task's epochs, so a delayed batch never matches an entry that was released
  // and then created again by a delayed claim.
  private long lastGrantId;

  ProducerRegistrar(TaskContext context, ProducerTable table, Counter staleEpochCounter) {
    this.context = context;
    this.table = table;
    this.staleEpochCounter = staleEpochCounter;
    lastGrantId = context.getEpoch() << Integer.SIZE;
  }

  CompletableFuture<ProducerRequest.Response> handleRequest(ProducerRequest request) {
    ProducerEntry entry = table.findEntry(request.producerId());
    if (entry != null) {
      checkKind(entry, request.isForHttp() ? Kind.HTTP : Kind.DIRECT);
    }
    return switch (request.action()) {
      case PROBE -> CompletableFuture.completedFuture(createResponse(entry, ++lastGrantId));
      case PROBE_FOR_HTTP -> CompletableFuture.completedFuture(createResponse(entry, 0));
      case CLAIM -> respondWhenDurable(claimEpoch(request, entry));
      case RESERVE_FOR_HTTP -> respondWhenDurable(registerKind(request.producerId(), Kind.HTTP));
      case RELEASE -> {
        if (entry != null
            && entry.registration.instanceId() == request.instanceId()
            && table.isDurable(entry)) {
          registerKind(entry.id, Kind.RELEASED);
        }
        yield CompletableFuture.completedFuture(createResponse(null, 0));
      }
    };
  }

  CompletableFuture<ProducerRequest.Response> retireProducer(String producerId) {
    return respondWhenDurable(registerKind(producerId, Kind.RETIRED));
  }

  private ProducerEntry claimEpoch(ProducerRequest request, @Nullable ProducerEntry entry) {
    if (entry == null || request.producerEpoch() > entry.registration.epoch()) {
      ProducerEntry claimed =
          register(
              request.producerId(),
              new Registration(
                  Kind.DIRECT, request.producerEpoch(), request.instanceId(), ++lastGrantId));
      claimed.address = null;
      return claimed;
    }
    if (request.instanceId() != entry.registration.instanceId()) {
      staleEpochCounter.increment();
      throw ProducerErrors.createFencedError(entry.id);
    }
    return entry;
  }

  private ProducerEntry registerKind(String producerId, Kind kind) {
    ProducerEntry entry = table.findEntry(producerId);
    return entry != null && entry.registration.kind() == kind
        ? entry
        : register(producerId, Registration.createWithoutGrant(kind));
  }

  private ProducerEntry register(String producerId, Registration registration) {
    if (!context.isProcessing()) {
      throw new RequestException(
          RequestException.UNAVAILABLE, "task " + context.getTaskId() + " is stopped or suspended");
    }
    return table.register(producerId, registration);
  }

  /** Also waits for the previous instance's queued batches, which cannot be withdrawn. */
  private CompletableFuture<ProducerRequest.Response> respondWhenDurable(ProducerEntry entry) {
    if (table.isDurable(entry)) {
      return CompletableFuture.completedFuture(createResponse(entry, entry.registration.grantId()));
    }
    if (entry.durableFuture != null) {
      entry.durableFuture.completeExceptionally(
          new RequestException(
              RequestException.UNAVAILABLE,
              "a later request for producer \"" + entry.id + "\" replaced this one"));
    }
    CompletableFuture<Void> durableFuture = new CompletableFuture<>();
    entry.durableFuture = durableFuture;
    context.requestCheckpoint();
    return durableFuture.thenApply(unused -> createResponse(entry, entry.registration.grantId()));
  }

  private ProducerRequest.Response createResponse(@Nullable ProducerEntry entry, long grantId) {
    return entry == null
        ? new ProducerRequest.Response(context.getEpoch(), 0, grantId, StreamPosition.START)
        : new ProducerRequest.Response(
            context.getEpoch(), entry.registration.epoch(), grantId, entry.durable);
  }

  private static void checkKind(ProducerEntry entry, Kind expected) {
    Kind actual = entry.registration.kind();
    if (actual == Kind.RETIRED) {
      throw ProducerErrors.createRetiredError(entry.id);
    }
    if (actual != expected) {
      throw new RequestException(
          ProducerErrors.WRONG_PATH,
          "producer \"%s\" sends through %s; use another producer id"
              .formatted(entry.id, actual == Kind.HTTP ? "HTTP" : "the client library"));
    }
  }
}
