package dev.gtflow.protocol.cluster;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import java.util.concurrent.TimeUnit;

/**
 * Asks the intended next owner of a running task to copy its state. The node responds when the move
 * would stall the task least, or when it cannot prepare. Safety never depends on this request.
 *
 * @param epoch the task's present epoch
 */
@MessageType(id = 135, urgent = true)
public record PrepareMove(TaskId task, long epoch) implements Message {
  /** After this long the controller moves the task without a response. */
  public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Tells the controller to move the task now. */
  public record Response() {}
}
