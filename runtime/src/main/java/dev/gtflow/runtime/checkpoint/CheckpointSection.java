package dev.gtflow.runtime.checkpoint;

import dev.gtflow.protocol.wire.Bytes;
import java.util.List;

/**
 * One participant's share of a checkpoint entry.
 *
 * @param parts the content; copied before the participant is called again, so arrays may be reused
 * @param onDurable runs on the task's loop, in entry order, when this entry and all earlier ones
 *     are durable; it never runs if the task stops first
 */
public record CheckpointSection(List<Bytes> parts, Runnable onDurable) {
  public CheckpointSection(Bytes data, Runnable onDurable) {
    this(List.of(data), onDurable);
  }

  /** Creates a section whose durability releases nothing. */
  public CheckpointSection(Bytes data) {
    this(data, () -> {});
  }
}
