package dev.gtflow.protocol.read;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.route.TaskResponse;

/**
 * Asks a sink partition for an offset that precedes every record committed at or after a cluster
 * time.
 */
@MessageType(id = 614)
public record FindOffset(TaskId task, String sinkName, long timeMillis) implements Message {
  /**
   * The time that asks for the offset of the oldest stored record, or for the end if there is none.
   */
  public static final long FIRST_STORED = Long.MIN_VALUE / 2;

  /**
   * The time that asks for the offset before which trims and the retention have deleted records.
   * Unlike {@link #FIRST_STORED} it reads no block, and so may omit deletions by earlier releases.
   */
  public static final long DELETED_END = FIRST_STORED + 1;

  /** The offset is {@link ReadRequest#EARLIEST} if no stored record is known to be older. */
  public record Response(long taskEpoch, long offset) implements TaskResponse {}
}
