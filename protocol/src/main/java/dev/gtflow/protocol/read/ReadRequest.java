package dev.gtflow.protocol.read;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.route.TaskResponse;
import java.util.List;
import java.util.Optional;

/**
 * Reads committed records of one sink partition.
 *
 * @param offset the number of records before the first one to return, or {@link #EARLIEST}
 * @param historyId that of the record before {@code offset}, if the reader knows it
 * @param maxBytes the size of the response, which one block may exceed unless {@code isSizeStrict}
 * @param isSizeStrict whether to return no records rather than read a block or exceed the size
 * @param waitMillis how long to wait for a record if there is none
 * @param confirmsEnd whether the task must confirm that it is not superseded, so that the end
 *     offset covers everything that was committed before this request
 * @param consumer present if the reader is a source of another job
 */
@MessageType(id = 420)
public record ReadRequest(
    TaskId task,
    String sinkName,
    long offset,
    Optional<Integer> historyId,
    int maxBytes,
    boolean isSizeStrict,
    int waitMillis,
    boolean confirmsEnd,
    Optional<Consumer> consumer)
    implements Message {
  /** Stands for the first offset that is not trimmed. */
  public static final long EARLIEST = -1;

  /** Error code: the job has no sink of that name. */
  public static final String UNKNOWN_SINK = "unknown_sink";

  /** Error code: the cursor is malformed, of another sink, or of records that are not committed. */
  public static final String INVALID_CURSOR = "invalid_cursor";

  /** Error code: the records at the cursor were deleted. */
  public static final String CURSOR_TRIMMED = "cursor_trimmed";

  /** Error code: a later partition has keys of a reader's selected partitions, and of others. */
  public static final String PARTITIONS_CHANGED = "partitions_changed";

  /**
   * A job that reads the sink. A node serves it only once it knows that version of the job, since
   * it would otherwise delete records that the job holds.
   *
   * @param knownMarkMillis a later mark ends the wait for records
   */
  public record Consumer(long jobId, long jobVersion, long knownMarkMillis) {}

  public ReadRequest(
      TaskId task,
      String sinkName,
      long offset,
      Optional<Integer> historyId,
      int maxBytes,
      boolean isSizeStrict,
      int waitMillis,
      boolean confirmsEnd) {
    this(
        task,
        sinkName,
        offset,
        historyId,
        maxBytes,
        isSizeStrict,
        waitMillis,
        confirmsEnd,
        Optional.empty());
  }

  public ReadRequest withConsumer(Consumer job) {
    return new ReadRequest(
        task,
        sinkName,
        offset,
        historyId,
        maxBytes,
        isSizeStrict,
        waitMillis,
        confirmsEnd,
        Optional.of(job));
  }

  /**
   * The records from the requested offset, and the partition's committed end.
   *
   * @param history covers the chunks, and the record before them
   * @param isFinal whether a split or merge has ended the partition at {@code endOffset}
   * @param deletedOffset the records before it are deleted
   * @param markMillis no record from {@code endOffset} on has an earlier event time
   */
  public record Response(
      long taskEpoch,
      List<EncodedChunk> chunks,
      long endOffset,
      List<HistoryRun> history,
      boolean isFinal,
      long deletedOffset,
      long markMillis)
      implements TaskResponse {}

  /** Returns a request that checks a position and confirms the end, and fetches no record. */
  public static ReadRequest createProbe(
      TaskId task, String sinkName, long offset, Optional<Integer> historyId) {
    return new ReadRequest(task, sinkName, offset, historyId, 0, true, 0, true);
  }
}
