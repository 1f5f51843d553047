package dev.gtflow.runtime.source;

import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.ingest.FindUnlistedProducers;
import dev.gtflow.protocol.ingest.InheritedPositions;
import dev.gtflow.protocol.ingest.ListProducersRequest;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.ProducerSummary;
import dev.gtflow.protocol.ingest.RetireProducerRequest;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.runtime.source.ProducerEntry.Kind;
import dev.gtflow.runtime.source.ProducerEntry.Registration;
import dev.gtflow.runtime.task.TaskContext;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Grants each producer epoch to one client instance, and lists and retires producer ids. */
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
    ProducerEntry entry = table.findAnyEntry(request.producerId());
    if (entry != null) {
      checkKind(entry, request.isForHttp() ? Kind.HTTP : Kind.DIRECT);
    }
    return switch (request.action()) {
      case PROBE, PROBE_FOR_HTTP ->
          CompletableFuture.completedFuture(
              createResponse(entry, table.getInheritedEpoch() + ++lastGrantId));
      case CLAIM -> respondWhenDurable(claimEpoch(request, entry));
      case RECLAIM -> {
        if (entry == null || entry.registration.epoch() == 0) {
          throw ProducerErrors.createFencedError(request.producerId());
        }
        yield respondWhenDurable(claimEpoch(request, entry));
      }
      case TRY_CLAIM ->
          context.isSuspended()
              ? respondWithoutGrant(entry)
              : respondWhenDurable(claimEpoch(request, entry));
      case RESERVE_FOR_HTTP -> respondWhenDurable(registerKind(request.producerId(), Kind.HTTP));
      case CLOSE -> endInstance(request, Kind.DIRECT);
      case RELEASE -> endInstance(request, Kind.RELEASED);
    };
  }

  CompletableFuture<RetireProducerRequest.Response> retireProducers(List<String> producerIds) {
    return CompletableFuture.allOf(
            producerIds.stream()
                .distinct()
                .map(id -> respondWhenDurable(registerKind(id, Kind.RETIRED)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> new RetireProducerRequest.Response(context.getEpoch()));
  }

  /** A superseded owner lacks new ids and ages active ones, and clients retire ids by this list. */
  CompletableFuture<ListProducersRequest.Response> listProducers(ListProducersRequest request) {
    return context.confirmOwnershipForQuery().thenApply(unused -> createPage(request));
  }

  private ListProducersRequest.Response createPage(ListProducersRequest request) {
    HashRange range = SourceParents.getRange(context);
    List<ListProducersRequest.Item> producers =
        table
            .streamEntries()
            .filter(
                entry ->
                    entry.registration.kind() != Kind.RETIRED
                        && !entry.id.startsWith(ProducerRequest.RELAY_ID_PREFIX))
            .filter(
                entry ->
                    entry.id.startsWith(request.idPrefix())
                        && entry.id.compareTo(request.afterId()) > 0)
            .sorted(Comparator.comparing(entry -> entry.id))
            .limit(ListProducersRequest.PAGE_SIZE)
            .map(entry -> summarizeEntry(entry, range))
            .toList();
    return new ListProducersRequest.Response(context.getEpoch(), producers);
  }

  CompletableFuture<FindUnlistedProducers.Response> findUnlistedProducers(
      List<String> producerIds) {
    return context
        .confirmOwnershipForQuery()
        .thenApply(
            unused ->
                new FindUnlistedProducers.Response(
                    context.getEpoch(),
                    producerIds.stream().filter(this::isRetiredOrArchived).toList(),
                    table.getUptimeMinutes()));
  }

  void close() {
    table.close();
  }

  /** Starts to age the restored entries. */
  void finishRestore() {
    table.finishRestore();
    scheduleUptimeStep();
  }

  /** Of the tasks that have inherited a counted position, only the first reports it. */
  private ListProducersRequest.Item summarizeEntry(ProducerEntry entry, HashRange range) {
    long sequence =
        entry.inherited.subranges().stream()
            .mapToLong(subrange -> subrange.position().sequence())
            .reduce(entry.durable.sequence(), Math::max);
    return new ListProducersRequest.Item(
        new ProducerSummary(
            entry.id,
            entry.registration.kind() == Kind.HTTP,
            sequence,
            table.getIdleMinutes(entry)),
        entry.inherited.counted().stream()
            .filter(counted -> counted.getRange().start() >= range.start())
            .mapToLong(counted -> counted.position().recordCount())
            .sum());
  }

  private boolean isRetiredOrArchived(String producerId) {
    ProducerEntry entry = table.findEntry(producerId);
    return entry == null
        ? table.findAnyEntry(producerId) != null
        : entry.registration.kind() == Kind.RETIRED;
  }

  private void scheduleUptimeStep() {
    context
        .getLoop()
        .schedule(
            TimeUnit.MINUTES.toNanos(1),
            () -> {
              if (context.isProcessing()) {
                table.advanceUptime();
              }
              scheduleUptimeStep();
            });
  }

  private CompletableFuture<ProducerRequest.Response> endInstance(
      ProducerRequest request, Kind kind) {
    ProducerEntry entry = table.findEntry(request.producerId());
    if (entry != null
        && entry.registration.instanceId() == request.instanceId()
        && entry.received.equals(entry.durable)
        && context.isProcessing()) {
      table.register(entry.id, entry.registration.revokeGrant(kind)).address = null;
    }
    return CompletableFuture.completedFuture(createResponse(null, ProducerRequest.NO_GRANT));
  }

  /** The position cannot change until the task has a new epoch. */
  private CompletableFuture<ProducerRequest.Response> respondWithoutGrant(
      @Nullable ProducerEntry entry) {
    if (entry != null && entry.pendingWriteCount > 0) {
      throw Retries.createUnavailable(
          "a checkpoint of task " + context.getTaskId() + " is not durable yet");
    }
    return context
        .confirmOwnershipForQuery()
        .thenApply(unused -> createResponse(entry, ProducerRequest.NO_GRANT));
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
        ? new ProducerRequest.Response(
            context.getEpoch(),
            context.isSuspended(),
            0,
            grantId,
            ProducerPosition.START,
            InheritedPositions.NONE)
        : new ProducerRequest.Response(
            context.getEpoch(),
            context.isSuspended(),
            entry.registration.epoch(),
            grantId,
            entry.durable,
            entry.inherited);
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
