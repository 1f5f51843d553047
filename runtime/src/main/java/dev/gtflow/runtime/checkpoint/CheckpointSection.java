package dev.gtflow.runtime.checkpoint;

import dev.gtflow.protocol.wire.Bytes;

/**
 * One participant's share of a checkpoint entry.
 *
 * @param data copied before the participant is called again, so its array may be reused
 * @param onDurable runs on the task's loop, in entry order, when this entry and all earlier ones
 *     are durable; it never runs if the task stops first
 */
public record CheckpointSection(Bytes data, Runnable onDurable) {
  /** Creates a section whose durability releases nothing. */
  public CheckpointSection(Bytes data) {
    this(data, () -> {});
  }
}
