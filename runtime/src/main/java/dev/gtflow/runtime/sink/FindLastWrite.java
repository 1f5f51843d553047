package dev.gtflow.runtime.sink;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;

/** Asks a task for the latest timestamp of any of its sinks. It needs format level 3. */
@MessageType(id = 640)
public record FindLastWrite(TaskId task) implements Message {
  /** The time is 0 if there is none. */
  public record Response(long timeMillis) {}
}
