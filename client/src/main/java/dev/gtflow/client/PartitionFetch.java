package dev.gtflow.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.EncodedChunk;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.read.RecordAttributes;
import dev.gtflow.protocol.route.JobRoutes;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A reader's fetches from one partition, and the chunks that it has not returned yet. */
final class PartitionFetch {
  static final long UNKNOWN_END = Long.MAX_VALUE;

  /** Each response doubles it, so a reader of one page does not fetch much more than that. */
  private static final int INITIAL_FETCH_BYTES = 256 << 10;

  private static final int POLL_MILLIS = 5_000;
  private static final long POLL_PERIOD_NANOS_PER_NODE = 250_000;
  private static final long MAX_POLL_PERIOD_NANOS = MILLISECONDS.toNanos(150);

  final TaskId task;
  final HashRange range;
  final KeySelection keys;
  final int initialPartition;
  final Deque<EncodedChunk> chunks = new ArrayDeque<>();

  /** Where the reader stops: a final end, or a confirmed one if it does not follow. */
  long endOffset = UNKNOWN_END;

  /** The records of the first chunk that belong to other readers. */
  BitSet foreignRecords = new BitSet();

  /** The sink's mark at {@link #committedOffset}. */
  long markMillis = RecordAttributes.NO_MARK;

  long committedOffset;
  boolean hasResponded;
  boolean isFinal;
  int fetchBytes = INITIAL_FETCH_BYTES;
  CompletableFuture<?> call = CompletableFuture.completedFuture(null);

  PartitionFetch(RouteWatcher routes, TaskId task, HashRange range, KeySelection keys) {
    this.task = task;
    this.range = range;
    this.keys = keys;
    initialPartition =
        Partitioner.selectPartition(
            (int) range.start(), routes.getLayout(task.groupId()).initialPartitionCount());
  }

  /**
   * A partition that has caught up polls again at its node's next slot, which all readers of this
   * process share, so that their requests take one socket write. Slots are further apart in larger
   * clusters, and staggered among the nodes.
   */
  long computePollDelayNanos(RouteWatcher routes, long nowNanos) {
    JobRoutes.Owner owner = routes.findOwner(task);
    long periodNanos =
        Math.min(routes.getNodeCount() * POLL_PERIOD_NANOS_PER_NODE, MAX_POLL_PERIOD_NANOS);
    long phaseNanos = owner == null ? 0 : owner.address().hashCode() * POLL_PERIOD_NANOS_PER_NODE;
    return Math.floorMod(phaseNanos - nowNanos, periodNanos);
  }

  /** Returns a request for the records at the position of {@code probe}. */
  ReadRequest createRequest(
      ReadRequest probe,
      FetchBudget budget,
      RouteWatcher routes,
      boolean isFollowing,
      boolean mayFirstRequestWait) {
    int partitionCount = routes.countTasks(task.groupId());
    boolean mayWait =
        isFollowing
            && probe.offset() != ReadRequest.EARLIEST
            && (mayFirstRequestWait || hasResponded);
    return new ReadRequest(
        task,
        probe.sinkName(),
        probe.offset(),
        probe.historyId(),
        budget.computeMaxBytes(this, partitionCount),
        !budget.mayFetchBlocks(this, partitionCount),
        mayWait ? POLL_MILLIS : 0,
        !isFollowing && endOffset == UNKNOWN_END);
  }

  /** Takes a response, and resolves an offset at {@link ReadRequest#EARLIEST} if it can. */
  void addResponse(
      ReadRequest request,
      ReadRequest.Response response,
      Map<TaskId, Long> offsets,
      int maxFetchBytes) {
    hasResponded = true;
    committedOffset = response.endOffset();
    markMillis = response.markMillis();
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
