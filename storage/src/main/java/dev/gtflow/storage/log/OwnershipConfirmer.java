package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has a write quorum of the last published segment record the owner's marks, which also shows that
 * no higher epoch has sealed the log. Requests that arrive during a poll share the next one.
 */
final class OwnershipConfirmer {
  private final LogContext context;
  private final StripedLog log;
  private final List<CompletableFuture<Void>> requests = new ArrayList<>();
  private @Nullable MarksPoll poll;
  private int polledRequestCount;

  OwnershipConfirmer(LogContext context, StripedLog log) {
    this.context = context;
    this.log = log;
  }

  CompletableFuture<Void> requestConfirmation() {
    CompletableFuture<Void> request = new CompletableFuture<>();
    requests.add(request);
    startPoll();
    return request;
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
      polledRequestCount = requests.size();
      poll = new MarksPoll(context, segment.get(), log.getMarks(), this::checkQuorum, log::fence);
    }
  }

  /** Abandons the poll; its requests wait for the next one. */
  void cancelPoll() {
    if (poll != null) {
      poll.cancel();
      poll = null;
    }
  }

  private void checkQuorum() {
    MarksPoll current = Objects.requireNonNull(poll);
    QuorumDelay delay = current.getDelay();
    if (delay.confirmedMask().cardinality() < delay.segment().writeQuorum()) {
      findDelay().ifPresent(log::onDelay);
      return;
    }
    cancelPoll();
    log.recordConfirmedMarks(current.getMarks());
    List<CompletableFuture<Void>> confirmed = List.copyOf(requests.subList(0, polledRequestCount));
    requests.subList(0, polledRequestCount).clear();
    startPoll();
    confirmed.forEach(request -> request.complete(null));
  }
}
