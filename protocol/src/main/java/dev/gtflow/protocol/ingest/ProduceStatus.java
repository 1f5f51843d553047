package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;

/**
 * A task's progress on one producer's records.
 *
 * @param attempt for a refusal, that of the refused batch
 * @param durableSequence the acknowledgment: a durable checkpoint covers the task's records below
 *     it
 * @param windowBytes how much the producer may send beyond {@code processedSequence}
 * @param senderCount about how many producers are sending to the task
 * @param checkpointIntervalNanos the task checkpoints shortly after each multiple of this on the
 *     wall clock
 */
@MessageType(id = 413)
public record ProduceStatus(
    TaskId task,
    long taskEpoch,
    long instanceId,
    Code code,
    int attempt,
    long receivedSequence,
    long processedSequence,
    long durableSequence,
    int windowBytes,
    int senderCount,
    long checkpointIntervalNanos)
    implements Message {
  /** Why the status was sent. The sequences are valid for the first three codes only. */
  public enum Code {
    PROGRESS,
    /** A batch was refused because its predecessor is missing. */
    GAP,
    /** A batch was refused because the task's queue is full. */
    QUEUE_FULL,
    /** The node does not run the task, or the task accepts no input now. */
    UNAVAILABLE,
    /** The batch's grant is superseded. */
    FENCED,
    /** The batch is malformed, or its predecessor's hash differs. */
    MISMATCH,
    /** The token does not allow the source, the producer id or a key. It has no epoch. */
    FORBIDDEN
  }

  /** Creates a refusal that has no sequences. */
  public static ProduceStatus createRefusal(ProduceBatch message, long taskEpoch, Code code) {
    return new ProduceStatus(
        message.partition().task(),
        taskEpoch,
        message.instanceId(),
        code,
        message.attempt(),
        0,
        0,
        0,
        0,
        0,
        0);
  }
}
