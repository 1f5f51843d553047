package dev.gtflow.runtime.sink;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.EncodedChunk;
import dev.gtflow.protocol.read.FindOffset;
import dev.gtflow.protocol.read.HistoryRun;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.read.RecordAttributes;
import dev.gtflow.protocol.read.TrimRequest;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.route.OffsetWaiters;
import dev.gtflow.runtime.task.LogOwner;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads and deletes the records of one sink partition, and holds requests that wait for more. */
final class SinkReadService {
  private static final int MAX_RESPONSE_BYTES = 4 << 20;
  private static final int MAX_WAIT_MILLIS = 60_000;
  private static final long TRIM_TIMEOUT_NANOS = SECONDS.toNanos(30);
  private static final long CLEANUP_DELAY_NANOS = SECONDS.toNanos(1);

  private final LogOwner owner;
  private final String sinkName;
  private final SinkPartition partition;
  private final OffsetWaiters waiters;
  private CompletableFuture<Void> overdueUpdate = CompletableFuture.completedFuture(null);
  private boolean isTrimTimerRunning;
  private boolean isFinal;
  private long releasedMarkMillis = RecordAttributes.NO_MARK;
  private CompletableFuture<Void> retention = CompletableFuture.completedFuture(null);

  SinkReadService(LogOwner owner, String sinkName, SinkPartition partition) {
    this.sinkName = sinkName;
    this.owner = owner;
    this.partition = partition;
    waiters = new OffsetWaiters(owner.getLoop());
    partition.setCommitListener(this::releaseWaiters);
  }

  /**
   * A follower at the end needs no confirmation if its records come from a later checkpoint. One in
   * flight may have reached its quorum before a takeover. Under a lease, no stored record needs
   * one.
   */
  CompletableFuture<ReadRequest.Response> handleRequest(ReadRequest request) {
    boolean isAtEnd = Math.max(0, request.offset()) == partition.getCommittedOffset();
    boolean isLeased =
        partition.getLease().isValid() && request.offset() <= partition.getCommittedOffset();
    return confirmOwnershipIf(
            request.confirmsEnd() || (!isLeased && (!isAtEnd || partition.isCommittingRecords())))
        .thenCompose(unused -> waitForRecords(request))
        .thenCompose(unused -> readRecords(request));
  }

  /**
   * Deletes what no job holds even if it then fails, so that a lagging job does not stop all trims.
   */
  CompletableFuture<Void> trimRecords(TrimRequest request, SinkHolds.Table holds) {
    long offset =
        isFinal && request.offset() == TrimRequest.FINAL_END
            ? partition.getCommittedOffset()
            : request.offset();
    return confirmOwnershipIf(offset > partition.getCommittedOffset())
        .thenCompose(
            unused -> {
              checkCursor(offset, request.historyId());
              return deleteRecordsBefore(Math.min(offset, holds.findHeldOffset(owner.getTaskId())));
            })
        .thenCompose(unused -> partition.getLease().awaitEarlierLeases())
        .thenRun(() -> checkHolds(offset, holds));
  }

  /** Tells readers that no record will follow the committed ones. */
  void markFinal() {
    isFinal = true;
    waiters.releaseUpTo(Long.MAX_VALUE);
  }

  /** An earlier epoch may have ended before it deleted the blocks of hidden records. */
  void scheduleCleanup() {
    owner.getLoop().schedule(CLEANUP_DELAY_NANOS, () -> applyRetention(Expiry.NONE));
  }

  /** Deletes the records that have expired. */
  void applyRetention(Expiry expiry) {
    hideExpiredRecords(expiry);
    long cutoffMillis = expiry.cutoffMillis();
    long heldOffset = expiry.holds().findHeldOffset(owner.getTaskId());
    SinkHistory history = partition.getHistory();
    if (retention.isDone() && (cutoffMillis != Long.MIN_VALUE || history.getDeletedOffset() > 0)) {
      retention =
          partition.trimBlocks(
              header ->
                  header.endOffset() > history.getDeletedOffset()
                      && (header.endOffset() > heldOffset
                          || !hasExpiredByHeader(header, cutoffMillis)));
    }
    if (!owner.isProcessing()) {
      commitHistory();
    }
  }

  void hideExpiredRecords(Expiry expiry) {
    long offset = findCommittedOffset(expiry.cutoffMillis());
    if (offset > partition.getHistory().getDeletedOffset()) {
      partition
          .getHistory()
          .hideRecords(Math.min(offset, expiry.holds().findHeldOffset(owner.getTaskId())));
    }
  }

  CompletableFuture<FindOffset.Response> findOffset(long steadyMillis) {
    return owner
        .confirmOwnershipForQuery()
        .thenApply(unused -> findCommittedOffset(steadyMillis))
        .thenApply(offset -> createOffsetResponse(offset == 0 ? ReadRequest.EARLIEST : offset));
  }

  CompletableFuture<FindOffset.Response> findDeletedOffset() {
    return owner
        .confirmOwnershipForQuery()
        .thenApply(unused -> createOffsetResponse(partition.getHistory().getDeletedOffset()));
  }

  /** Reads a record, since only the log knows what earlier releases have deleted. */
  CompletableFuture<FindOffset.Response> findFirstOffset() {
    return owner
        .confirmOwnershipForQuery()
        .thenCompose(unused -> partition.readRecords(0, 1, /* isSizeStrict= */ false))
        .thenApply(
            chunks ->
                createOffsetResponse(
                    chunks.isEmpty()
                        ? partition.getCommittedOffset()
                        : chunks.get(0).firstOffset()));
  }

  /** A new mark ends every wait, since only a sink with event times has marks. */
  private void releaseWaiters() {
    boolean hasNewMark = partition.getCommittedMarkMillis() > releasedMarkMillis;
    releasedMarkMillis = partition.getCommittedMarkMillis();
    waiters.releaseUpTo(hasNewMark ? Long.MAX_VALUE : partition.getCommittedOffset());
  }

  private void checkHolds(long offset, SinkHolds.Table holds) {
    holds
        .findHold(owner.getTaskId())
        .filter(hold -> offset > Math.max(hold.offset(), partition.getHistory().getDeletedOffset()))
        .ifPresent(
            hold -> {
              throw new RequestException(
                  TrimRequest.RECORDS_HELD,
                  "job \"%s\" has yet to read partition %d of sink \"%s\" from offset %d, so it was not trimmed as far as %d; flush that job, and repeat the trim"
                      .formatted(
                          hold.jobName(),
                          owner.getTaskId().partition(),
                          sinkName,
                          hold.offset(),
                          offset));
            });
  }

  private FindOffset.Response createOffsetResponse(long offset) {
    return new FindOffset.Response(owner.getEpoch(), offset);
  }

  private long findCommittedOffset(long steadyMillis) {
    return Math.min(
        partition.getHistory().findOffset(steadyMillis), partition.getCommittedOffset());
  }

  /** Release 0.1.0 stored no commit times. */
  private boolean hasExpiredByHeader(Block.Header header, long cutoffMillis) {
    return header.createdMillis() < cutoffMillis
        && partition.getHistory().getRunBefore(header.endOffset()).historyId()
            == HistoryRun.INITIAL_HISTORY_ID;
  }

  private void commitHistory() {
    if (partition.getHistory().hasChanges()) {
      owner.tryCommitSection(SinkPlugin.getSectionName(sinkName), partition::writeHistorySection);
    }
  }

  /** The blocks do not wait for the history, since full disks may need their space first. */
  private CompletableFuture<Void> deleteRecordsBefore(long offset) {
    SinkHistory history = partition.getHistory();
    history.hideRecords(offset);
    CompletableFuture<Void> trimmed = partition.trimBlocks(header -> header.endOffset() > offset);
    if (offset <= history.getDurableDeletedOffset()) {
      return trimmed;
    }
    commitHistory();
    if (history.hasChanges()) {
      throw TaskErrors.createUnavailableError(owner.getTaskId(), "cannot store a trim now");
    }
    checkTrimTimeout(history.whenDurable());
    return CompletableFuture.allOf(history.whenDurable(), trimmed);
  }

  /**
   * Fails a repeated request. An owner that may be superseded leaves the answer to its successor.
   */
  private void checkTrimTimeout(CompletableFuture<Void> update) {
    if (!overdueUpdate.isDone()) {
      overdueUpdate = CompletableFuture.completedFuture(null);
      throw new RequestException(
          TrimRequest.NOT_DURABLE,
          "the trim of partition %d of sink \"%s\" is not durable, so its records may return; if \"gtflow status\" shows full disks, free more space, and repeat the trim"
              .formatted(owner.getTaskId().partition(), sinkName));
    }
    if (!isTrimTimerRunning) {
      isTrimTimerRunning = true;
      Runnable onTimeout =
          () -> {
            isTrimTimerRunning = false;
            overdueUpdate = update;
          };
      Futures.reportFailure(
          owner
              .confirmOwnership()
              .thenRun(() -> owner.getLoop().schedule(TRIM_TIMEOUT_NANOS, onTimeout)));
    }
  }

  /** A superseded owner's end is too low, and it has records that its successor has trimmed. */
  private CompletableFuture<Void> confirmOwnershipIf(boolean isRequired) {
    return isRequired ? owner.confirmOwnershipForQuery() : CompletableFuture.completedFuture(null);
  }

  private void checkCursor(long offset, Optional<Integer> historyId) {
    long endOffset = partition.getCommittedOffset();
    if (offset > endOffset) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          describeCursor(offset) + ", but the partition ends at offset " + endOffset);
    }
    int expectedId = partition.getHistory().getRunBefore(offset).historyId();
    if (offset >= Math.max(1, partition.getHistory().getDeletedOffset())
        && historyId.orElse(expectedId) != expectedId) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          describeCursor(offset)
              + ", but other records precede that offset now; were the data directories restored from older copies?");
    }
  }

  private CompletableFuture<Void> waitForRecords(ReadRequest request) {
    checkCursor(request.offset(), request.historyId());
    long endOffset = partition.getCommittedOffset();
    long knownMarkMillis =
        request.consumer().map(ReadRequest.Consumer::knownMarkMillis).orElse(Long.MAX_VALUE);
    if (Math.max(0, request.offset()) < endOffset
        || request.waitMillis() <= 0
        || isFinal
        || partition.getCommittedMarkMillis() > knownMarkMillis) {
      return CompletableFuture.completedFuture(null);
    }
    return waiters.waitFor(endOffset + 1, Math.min(request.waitMillis(), MAX_WAIT_MILLIS));
  }

  private CompletableFuture<ReadRequest.Response> readRecords(ReadRequest request) {
    int maxBytes = Math.min(request.maxBytes(), MAX_RESPONSE_BYTES);
    return partition
        .readRecords(Math.max(0, request.offset()), maxBytes, request.isSizeStrict())
        .thenApply(chunks -> createResponse(request, chunks));
  }

  private ReadRequest.Response createResponse(ReadRequest request, List<EncodedChunk> chunks) {
    long endOffset = partition.getCommittedOffset();
    long emptyOffset = request.isSizeStrict() ? request.offset() : endOffset;
    long firstOffset = chunks.isEmpty() ? emptyOffset : chunks.get(0).firstOffset();
    if (request.offset() != ReadRequest.EARLIEST && firstOffset != request.offset()) {
      throw new RequestException(
          ReadRequest.CURSOR_TRIMMED,
          "%s, but the records before offset %s were deleted; read without a cursor to get the rest"
              .formatted(describeCursor(request.offset()), firstOffset));
    }
    long nextOffset = chunks.isEmpty() ? firstOffset : chunks.get(chunks.size() - 1).getEndOffset();
    return new ReadRequest.Response(
        owner.getEpoch(),
        chunks,
        endOffset,
        partition.getHistory().listRuns(firstOffset, nextOffset),
        isFinal,
        partition.getHistory().getDeletedOffset(),
        partition.getCommittedMarkMillis());
  }

  private String describeCursor(long offset) {
    return "the cursor is at offset %s in partition %s of sink \"%s\""
        .formatted(offset, owner.getTaskId().partition(), sinkName);
  }
}
