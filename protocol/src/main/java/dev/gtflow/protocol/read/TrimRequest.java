package dev.gtflow.protocol.read;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.route.TaskResponse;
import java.util.Optional;

/** Allows a sink partition to delete the records before {@code offset}. */
@MessageType(id = 421)
public record TrimRequest(TaskId task, String sinkName, long offset, Optional<Integer> historyId)
    implements Message {
  /** The offset that stands for the end of a partition that a split or merge has ended. */
  public static final long FINAL_END = Long.MAX_VALUE;

  /** Error code: the partition's log does not accept the trim. */
  public static final String NOT_DURABLE = "trim_not_durable";

  /** Error code: another job has yet to read some of the records. */
  public static final String RECORDS_HELD = "records_held";

  /** Confirms that the trim is durable. */
  public record Response(long taskEpoch) implements TaskResponse {}
}
