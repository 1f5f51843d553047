package dev.gtflow.server.relay;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Which accepted records of each producer are not known to be stored: those of unfinished requests,
 * and those that were lost with an earlier relay. See journal/http-relay.md.
 */
final class OpenRequests {
  /**
   * The records that one request has sent.
   *
   * @param relaySequence the number that the first of its interval has in the relay's own stream
   */
  record Request(long relaySequence, String producerId, RecordSet records) {}

  /**
   * The changes, or in a snapshot everything.
   *
   * @param finishedSequences the {@link Request#relaySequence}s of requests that have ended
   * @param missingRecords by producer id; an empty set removes the entry
   */
  record Section(
      boolean isSnapshot,
      long nextRelaySequence,
      List<Request> requests,
      List<Long> finishedSequences,
      Map<String, RecordSet> missingRecords) {}

  /** An unfinished request. */
  static final class Progress {
    private Request request;
    private int openTaskCount;
    private boolean isRerouted;

    private Progress(Request request) {
      this.request = request;
    }

    void addTask() {
      openTaskCount++;
    }

    void markRerouted() {
      isRerouted = true;
    }

    long getRelayEndSequence() {
      return request.relaySequence()
          + request.records().endSequence()
          - request.records().firstSequence();
    }
  }

  private record Waiter(long recordCount, Runnable action) {}

  private record ProducerProgress(List<Progress> requests, List<Waiter> waiters) {}

  private final Map<Long, Progress> requestsBySequence = new LinkedHashMap<>();
  private final Map<String, RecordSet> missingByProducer = new LinkedHashMap<>();

  /** Only of producers with an unfinished request. */
  private final Map<String, ProducerProgress> progressByProducer = new HashMap<>();

  /** The unfinished requests of earlier relays. */
  private final Set<Progress> inheritedRequests = new LinkedHashSet<>();

  /**
   * Each of these counts as unfinished until its end is durable, because a successor would
   * otherwise ask for its records again: a repeat that had no missing record, and a rerouted
   * request, since a child range that got none of its records never passes its numbers.
   */
  private final List<Progress> endingRequests = new ArrayList<>();

  private Section changes = createEmptySection();
  private long nextRelaySequence;

  long getNextRelaySequence() {
    return nextRelaySequence;
  }

  Optional<RecordSet> findMissingRecords(String producerId) {
    return Optional.ofNullable(missingByProducer.get(producerId));
  }

  boolean hasUnfinishedRequest(String producerId) {
    return progressByProducer.containsKey(producerId);
  }

  /** Returns whether more of the producer's records may turn out to be missing. */
  boolean hasInheritedRequest(String producerId) {
    ProducerProgress progress = progressByProducer.get(producerId);
    return progress != null && inheritedRequests.contains(progress.requests().get(0));
  }

  /** Returns the sequence below which all accepted records are stored. */
  long getStoredLimit(String producerId) {
    long limit =
        findMissingRecords(producerId).map(RecordSet::firstSequence).orElse(Long.MAX_VALUE);
    ProducerProgress progress = progressByProducer.get(producerId);
    if (progress != null) {
      for (Progress open : progress.requests()) {
        limit = Math.min(limit, open.request.records().firstSequence());
      }
    }
    return limit;
  }

  /**
   * Runs {@code action} when the first {@code recordCount} records, none of them missing, are
   * stored.
   */
  Cancellable awaitRecords(String producerId, long recordCount, Runnable action) {
    if (getStoredLimit(producerId) >= recordCount) {
      action.run();
      return Cancellable.NONE;
    }
    List<Waiter> waiters = requireNonNull(progressByProducer.get(producerId)).waiters();
    Waiter waiter = new Waiter(recordCount, action);
    waiters.add(waiter);
    return () -> waiters.remove(waiter);
  }

  /**
   * Adds a request that includes all missing records below its end, and takes the next numbers of
   * the relay's stream. Unless it is empty, it needs a call of {@link Progress#addTask}, and one of
   * {@link #finishTask} for each.
   */
  Progress addRequest(String producerId, RecordSet records, boolean isEmpty) {
    findMissingRecords(producerId)
        .ifPresent(
            missing ->
                changeMissingRecords(producerId, missing.removeBefore(records.endSequence())));
    Progress progress = new Progress(new Request(nextRelaySequence, producerId, records));
    if (isEmpty) {
      endingRequests.add(progress);
    } else {
      requestsBySequence.put(nextRelaySequence, progress);
      changes.requests().add(progress.request);
      nextRelaySequence = progress.getRelayEndSequence();
    }
    trackRequest(progress);
    return progress;
  }

  void finishTask(Progress progress) {
    if (--progress.openTaskCount == 0) {
      removeRequest(progress);
    }
  }

  /** Returns whether a request ends only with the next checkpoint. */
  boolean awaitsCheckpoint() {
    return !endingRequests.isEmpty();
  }

  void addMissingRecords(String producerId, RecordSet lost) {
    changeMissingRecords(
        producerId, findMissingRecords(producerId).map(lost::mergeWith).orElse(lost));
  }

  /**
   * Finds what earlier relays have lost in {@code range}, given its final {@code positions}. That
   * is durable before any later record, with which the range passes the numbers of the lost ones.
   */
  void resolveRange(HashRange range, RangeTable<ProducerPosition> positions) {
    List<RangeTable.Piece<ProducerPosition>> pieces = positions.listPieces(range);
    for (Progress progress : List.copyOf(inheritedRequests)) {
      Request request = progress.request;
      RecordSet sent = request.records();
      if (sent.starts().stream().noneMatch(start -> start.range().overlaps(range))) {
        continue;
      }
      RangeTable<Long> unresolved = sent.toTable();
      RangeTable<Long> unstored = new RangeTable<>(RecordSet.NO_RECORDS);
      for (RangeTable.Piece<ProducerPosition> piece : pieces) {
        long storedEnd = piece.value().sequence() - request.relaySequence() + sent.firstSequence();
        unresolved
            .listPieces(piece.range())
            .forEach(
                start ->
                    unstored.updateValues(
                        start.range(), unused -> Math.max(start.value(), storedEnd)));
      }
      unresolved.updateValues(range, unused -> RecordSet.NO_RECORDS);
      progress.request =
          new Request(request.relaySequence(), request.producerId(), sent.withStarts(unresolved));
      RecordSet lost = sent.withStarts(unstored);
      if (!lost.isEmpty()) {
        addMissingRecords(request.producerId(), lost);
        changes.requests().add(progress.request);
      }
      if (progress.request.records().isEmpty()) {
        inheritedRequests.remove(progress);
        removeRequest(progress);
      }
    }
    // Only a relay whose log was restored from an older copy than the source's is behind it.
    pieces.forEach(
        piece -> nextRelaySequence = Math.max(nextRelaySequence, piece.value().sequence()));
  }

  /** Returns the action for when the changes so far are durable. */
  Runnable takeDurabilityAction() {
    List<Progress> written = List.copyOf(endingRequests);
    endingRequests.clear();
    return () -> written.forEach(this::finishRequest);
  }

  boolean hasChanges() {
    return !changes.requests().isEmpty()
        || !changes.finishedSequences().isEmpty()
        || !changes.missingRecords().isEmpty();
  }

  /** Returns a section that must be encoded before the next change. */
  Section takeSection(boolean isSnapshot) {
    Section section =
        isSnapshot
            ? new Section(
                true,
                nextRelaySequence,
                requestsBySequence.values().stream().map(open -> open.request).toList(),
                List.of(),
                missingByProducer)
            : new Section(
                false,
                nextRelaySequence,
                changes.requests(),
                changes.finishedSequences(),
                changes.missingRecords());
    changes = createEmptySection();
    return section;
  }

  void restoreSection(Section section) {
    if (section.isSnapshot()) {
      requestsBySequence.clear();
      missingByProducer.clear();
    }
    nextRelaySequence = section.nextRelaySequence();
    section
        .requests()
        .forEach(request -> requestsBySequence.put(request.relaySequence(), new Progress(request)));
    section.finishedSequences().forEach(requestsBySequence::remove);
    section.missingRecords().forEach(this::putMissingRecords);
  }

  /** Returns the hash ranges of the inherited requests, which need {@link #resolveRange}. */
  Set<HashRange> finishRestore() {
    Set<HashRange> ranges = new LinkedHashSet<>();
    for (Progress progress : requestsBySequence.values()) {
      inheritedRequests.add(progress);
      trackRequest(progress);
      progress.request.records().starts().forEach(start -> ranges.add(start.range()));
    }
    return ranges;
  }

  private void trackRequest(Progress progress) {
    progressByProducer
        .computeIfAbsent(
            progress.request.producerId(),
            unused -> new ProducerProgress(new ArrayList<>(1), new ArrayList<>(1)))
        .requests()
        .add(progress);
  }

  private void removeRequest(Progress progress) {
    requestsBySequence.remove(progress.request.relaySequence());
    changes.finishedSequences().add(progress.request.relaySequence());
    if (progress.isRerouted) {
      endingRequests.add(progress);
    } else {
      finishRequest(progress);
    }
  }

  private void finishRequest(Progress finished) {
    String producerId = finished.request.producerId();
    ProducerProgress progress = requireNonNull(progressByProducer.get(producerId));
    progress.requests().remove(finished);
    if (progress.requests().isEmpty()) {
      progressByProducer.remove(producerId);
    }
    long storedLimit = getStoredLimit(producerId);
    for (Waiter waiter : List.copyOf(progress.waiters())) {
      if (waiter.recordCount() <= storedLimit) {
        progress.waiters().remove(waiter);
        waiter.action().run();
      }
    }
  }

  private void changeMissingRecords(String producerId, RecordSet missing) {
    changes.missingRecords().put(producerId, missing);
    putMissingRecords(producerId, missing);
  }

  private void putMissingRecords(String producerId, RecordSet missing) {
    if (missing.isEmpty()) {
      missingByProducer.remove(producerId);
    } else {
      missingByProducer.put(producerId, missing);
    }
  }

  private static Section createEmptySection() {
    return new Section(
        /* isSnapshot= */ false, 0, new ArrayList<>(), new ArrayList<>(), new LinkedHashMap<>());
  }
}
