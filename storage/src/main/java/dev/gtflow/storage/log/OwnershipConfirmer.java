package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.storage.journal.LogMarks;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has a write quorum of the last published segment record the owner's marks, which also shows that
 * no higher epoch has sealed the log. Requests that arrive during a poll share the next one.
 *
 * <p>While that stalls, queries use a second poll with only the epoch, which needs no write.
 */
final class OwnershipConfirmer {
  private static final class Request {
    final CompletableFuture<Void> result = new CompletableFuture<>();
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
      LogMarks marks = new LogMarks(log.getEpoch(), 0, 0, 0);
      epochPoll =
          log.findFencingSegment()
              .map(
                  segment ->
                      new MarksPoll(
                          context, segment, marks, () -> checkEpochQuorum(polled), log::fence))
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
