package dev.gtflow.runtime.sink;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.EncodedChunk;
import dev.gtflow.protocol.read.FindOffset;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.read.TrimRequest;
import dev.gtflow.runtime.route.OffsetWaiters;
import dev.gtflow.runtime.task.TaskContext;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads and deletes the records of one sink partition, and holds requests that wait for more. */
final class SinkReadService {
  private static final int MAX_RESPONSE_BYTES = 4 << 20;
  private static final int MAX_WAIT_MILLIS = 60_000;
  private static final long TRIM_CHECKPOINT_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final TaskContext context;
  private final String sinkName;
  private final SinkPartition partition;
  private final OffsetWaiters waiters;
  private CompletableFuture<Void> retention = CompletableFuture.completedFuture(null);

  SinkReadService(TaskContext context, String sinkName, SinkPartition partition) {
    this.sinkName = sinkName;
    this.context = context;
    this.partition = partition;
    waiters = new OffsetWaiters(context.getLoop());
    partition.setCommitListener(() -> waiters.releaseUpTo(partition.getCommittedOffset()));
  }

  CompletableFuture<ReadRequest.Response> handleRequest(ReadRequest request) {
    return confirmOwnershipIf(
            request.confirmsEnd() || request.offset() > partition.getCommittedOffset())
        .thenCompose(unused -> waitForRecords(request))
        .thenCompose(unused -> readRecords(request));
  }

  CompletableFuture<Void> trimRecords(TrimRequest request) {
    return confirmOwnershipIf(request.offset() > partition.getCommittedOffset())
        .thenCompose(
            unused -> {
              checkCursor(request.offset(), request.historyId());
              return context.isRetired() && request.offset() == partition.getCommittedOffset()
                  ? partition.deleteAllRecords()
                  : deleteRecordsBefore(request.offset());
            });
  }

  /** Deletes the blocks that were written before {@code cutoffMillis}, unless that is under way. */
  void applyRetention(long cutoffMillis) {
    hideExpiredRecords(cutoffMillis);
    if (retention.isDone()) {
      retention = partition.trimBlocks(header -> header.createdMillis() >= cutoffMillis);
    }
  }

  /** A retired partition must be empty before its successors delete their first records. */
  void hideExpiredRecords(long cutoffMillis) {
    SinkHistory history = partition.getHistory();
    if (context.isRetired()
        && history.getDeletedOffset() < partition.getCommittedOffset()
        && history.getLastWriteMillis() < cutoffMillis) {
      retention = partition.deleteAllRecords();
    } else {
      history.hideRecords(findCommittedOffset(cutoffMillis));
    }
  }

  FindOffset.Response findOffset(long steadyMillis) {
    long offset = findCommittedOffset(steadyMillis);
    return new FindOffset.Response(context.getEpoch(), offset == 0 ? ReadRequest.EARLIEST : offset);
  }

  /** Reads a record, since only the log knows what earlier releases have deleted. */
  CompletableFuture<FindOffset.Response> findFirstOffset(long cutoffMillis) {
    hideExpiredRecords(cutoffMillis);
    return partition
        .readRecords(0, 1, /* isSizeStrict= */ false)
        .thenApply(
            chunks ->
                new FindOffset.Response(
                    context.getEpoch(),
                    chunks.isEmpty()
                        ? partition.getCommittedOffset()
                        : chunks.get(0).firstOffset()));
  }

  private long findCommittedOffset(long steadyMillis) {
    return Math.min(
        partition.getHistory().findOffset(steadyMillis), partition.getCommittedOffset());
  }

  /** A trim must also return if the task cannot checkpoint, as on full disks. */
  private CompletableFuture<Void> deleteRecordsBefore(long offset) {
    CompletableFuture<Void> hidden = partition.getHistory().deleteRecords(offset).copy();
    context.requestCheckpoint();
    context.getLoop().schedule(TRIM_CHECKPOINT_TIMEOUT_NANOS, () -> hidden.complete(null));
    return CompletableFuture.allOf(
        hidden, partition.trimBlocks(header -> header.endOffset() > offset));
  }

  /** A superseded owner's end is too low, so it must neither report it nor refuse a cursor. */
  private CompletableFuture<Void> confirmOwnershipIf(boolean isEndNeeded) {
    return isEndNeeded ? context.confirmOwnership() : CompletableFuture.completedFuture(null);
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
    if (Math.max(0, request.offset()) < endOffset || request.waitMillis() <= 0) {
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
        context.getEpoch(),
        chunks,
        endOffset,
        partition.getHistory().listRuns(firstOffset, nextOffset));
  }

  private String describeCursor(long offset) {
    return "the cursor is at offset %s in partition %s of sink \"%s\""
        .formatted(offset, context.getTaskId().partition(), sinkName);
  }
}
