package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.storage.journal.LogMarks;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Has a write quorum of the last published segment record the owner's marks, which also shows that
 * no higher epoch has sealed the log. Requests that arrive during a poll share the next one.
 *
 * <p>While that stalls, queries use a second poll with only the epoch, which needs no write.
 */
final class OwnershipConfirmer {
  private static final long MAX_EPOCH_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final class Request {
    final CompletableFuture<Void> result = new CompletableFuture<>();
  }

  /** A poll with only the epoch. The other polls take over if it stalls, and replace members. */
  private final class EpochRequest {
    final CompletableFuture<Void> result = new CompletableFuture<>();
    private final MarksPoll ownPoll;

    EpochRequest(Segment segment) {
      ownPoll = pollEpoch(segment, this::checkReplies);
    }

    private void checkReplies() {
      if (hasQuorum(ownPoll)) {
        ownPoll.cancel();
        result.complete(null);
      } else if (ownPoll.getDelay().silenceNanos() >= MAX_EPOCH_SILENCE_NANOS) {
        ownPoll.cancel();
        Futures.reportFailure(requestQueryConfirmation().thenRun(() -> result.complete(null)));
      }
    }
  }

  private final LogContext context;
  private final StripedLog log;
  private final Set<Request> requests = new LinkedHashSet<>();

  /** The subset of {@code requests} that need no durable marks. */
  private final Set<Request> queries = new LinkedHashSet<>();

  private @Nullable MarksPoll poll;
  private @Nullable MarksPoll epochPoll;
  private boolean isAwaitingMarks;
  private long waitStartNanos;

  OwnershipConfirmer(LogContext context, StripedLog log) {
    this.context = context;
    this.log = log;
  }

  CompletableFuture<Void> requestConfirmation() {
    return addRequest(new Request());
  }

  CompletableFuture<Void> requestQueryConfirmation() {
    Request query = new Request();
    queries.add(query);
    return addRequest(query);
  }

  CompletableFuture<Void> requestEpochConfirmation() {
    return log.findFencingSegment()
        .map(segment -> new EpochRequest(segment).result)
        .orElseGet(this::requestQueryConfirmation);
  }

  private MarksPoll pollEpoch(Segment segment, Runnable onUpdate) {
    return new MarksPoll(
        context, segment, new LogMarks(log.getEpoch(), 0, 0, 0), onUpdate, log::fence);
  }

  private CompletableFuture<Void> addRequest(Request request) {
    requests.add(request);
    startPoll();
    return request.result;
  }

  Optional<QuorumDelay> findDelay() {
    return Optional.ofNullable(poll)
        .map(MarksPoll::getDelay)
        .filter(unused -> log.findPublishedSegment().isPresent());
  }

  /** Starts a poll if requests are waiting and the last published segment is known. */
  void startPoll() {
    Optional<Segment> segment = log.findFencingSegment();
    if (poll != null
        && segment.isPresent()
        && !segment.get().id().equals(poll.getDelay().segment().id())) {
      cancelPoll();
    }
    if (poll == null && !requests.isEmpty() && segment.isPresent()) {
      if (!isAwaitingMarks) {
        isAwaitingMarks = true;
        waitStartNanos = context.loop().nowNanos();
      }
      List<Request> polled = List.copyOf(requests);
      poll =
          new MarksPoll(
              context, segment.get(), log.getMarks(), () -> checkQuorum(polled), log::fence);
    }
    startEpochPollIfStalled();
  }

  /** Abandons the poll; its requests wait for the next one. */
  void cancelPoll() {
    if (poll != null) {
      poll.cancel();
      poll = null;
    }
    cancelEpochPoll();
  }

  private void cancelEpochPoll() {
    if (epochPoll != null) {
      epochPoll.cancel();
      epochPoll = null;
    }
  }

  private void startEpochPollIfStalled() {
    if (poll != null
        && epochPoll == null
        && !queries.isEmpty()
        && context.loop().nowNanos() - waitStartNanos >= QuorumDelay.STALL_NANOS) {
      List<Request> polled = List.copyOf(queries);
      epochPoll =
          log.findFencingSegment()
              .map(segment -> pollEpoch(segment, () -> checkEpochQuorum(polled)))
              .orElse(null);
    }
  }

  private void checkEpochQuorum(List<Request> polled) {
    if (hasQuorum(Objects.requireNonNull(epochPoll))) {
      cancelEpochPoll();
      completeRequests(polled);
    }
  }

  private void checkQuorum(List<Request> polled) {
    MarksPoll current = Objects.requireNonNull(poll);
    if (!hasQuorum(current)) {
      // A reply is progress, and a wide stripe sends hundreds.
      findDelay().filter(delay -> delay.silenceNanos() > 0).ifPresent(log::onDelay);
      startEpochPollIfStalled();
      return;
    }
    cancelPoll();
    log.recordConfirmedMarks(current.getMarks());
    isAwaitingMarks = false;
    completeRequests(polled);
  }

  private static boolean hasQuorum(MarksPoll poll) {
    QuorumDelay delay = poll.getDelay();
    return delay.confirmedMask().cardinality() >= delay.segment().writeQuorum();
  }

  private void completeRequests(List<Request> confirmed) {
    confirmed.forEach(requests::remove);
    confirmed.forEach(queries::remove);
    startPoll();
    confirmed.forEach(request -> request.result.complete(null));
  }
}
