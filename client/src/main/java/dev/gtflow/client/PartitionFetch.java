package dev.gtflow.client;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.EncodedChunk;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A reader's fetches from one partition, and the chunks that it has not returned yet. */
final class PartitionFetch {
  static final long UNKNOWN_END = Long.MAX_VALUE;

  /** Each response doubles it, so a reader of one page does not fetch much more than that. */
  private static final int INITIAL_FETCH_BYTES = 256 << 10;

  final TaskId task;
  final HashRange range;
  final int initialPartition;
  final Deque<EncodedChunk> chunks = new ArrayDeque<>();

  /** Where the reader stops: a final end, or a confirmed one if it does not follow. */
  long endOffset = UNKNOWN_END;

  long committedOffset;
  boolean hasResponded;
  boolean isFinal;
  int fetchBytes = INITIAL_FETCH_BYTES;
  CompletableFuture<?> call = CompletableFuture.completedFuture(null);

  PartitionFetch(RouteWatcher routes, TaskId task, HashRange range) {
    this.task = task;
    this.range = range;
    initialPartition =
        Partitioner.selectPartition(
            (int) range.start(), routes.getLayout(task.groupId()).initialPartitionCount());
  }

  /** Takes a response, and resolves an offset at {@link ReadRequest#EARLIEST} if it can. */
  void addResponse(
      ReadRequest request,
      ReadRequest.Response response,
      Map<TaskId, Long> offsets,
      int maxFetchBytes) {
    hasResponded = true;
    committedOffset = response.endOffset();
    isFinal = response.isFinal();
    if (request.confirmsEnd() || isFinal) {
      endOffset = response.endOffset();
    }
    chunks.addAll(response.chunks());
    if (!chunks.isEmpty()) {
      fetchBytes = Math.min(2 * fetchBytes, maxFetchBytes);
      offsets.replace(task, ReadRequest.EARLIEST, chunks.element().firstOffset());
    } else if (!request.isSizeStrict() || response.endOffset() == 0) {
      offsets.replace(task, ReadRequest.EARLIEST, response.endOffset());
    }
  }
}
