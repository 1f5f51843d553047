package dev.gtflow.runtime.sink;

import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.EncodedChunk;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.runtime.route.OffsetWaiters;
import dev.gtflow.runtime.task.TaskContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Answers the read requests of one sink partition, and holds those that wait for records. */
final class SinkReadService {
  private static final int MAX_RESPONSE_BYTES = 4 << 20;
  private static final int MAX_WAIT_MILLIS = 60_000;

  private final TaskContext context;
  private final SinkPartition partition;
  private final OffsetWaiters waiters;

  SinkReadService(TaskContext context, SinkPartition partition) {
    this.context = context;
    this.partition = partition;
    waiters = new OffsetWaiters(context.getLoop());
    partition.setCommitListener(() -> waiters.releaseUpTo(partition.getCommittedOffset()));
  }

  CompletableFuture<ReadRequest.Response> handleRequest(ReadRequest request) {
    // A superseded owner's end is too low, so it must neither report it nor refuse a cursor.
    CompletableFuture<Void> ownership =
        request.confirmsEnd() || request.offset() > partition.getCommittedOffset()
            ? context.confirmOwnership()
            : CompletableFuture.completedFuture(null);
    return ownership
        .thenCompose(unused -> waitForRecords(request))
        .thenCompose(unused -> readRecords(request));
  }

  private CompletableFuture<Void> waitForRecords(ReadRequest request) {
    long endOffset = partition.getCommittedOffset();
    if (request.offset() > endOffset) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          describeCursor(request) + ", but the partition ends at offset " + endOffset);
    }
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
              .formatted(describeCursor(request), firstOffset));
    }
    return new ReadRequest.Response(context.getEpoch(), chunks, endOffset);
  }

  private static String describeCursor(ReadRequest request) {
    return "the cursor is at offset %s in partition %s of sink \"%s\""
        .formatted(request.offset(), request.task().partition(), request.sinkName());
  }
}
