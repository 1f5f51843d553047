package dev.gtflow.protocol.group;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.route.TaskResponse;
import java.util.Optional;

/**
 * Creates, resets or deletes a group that has no members.
 *
 * @param cursor its new {@link GroupSlice#cursor}; absent to delete it
 */
@MessageType(id = 442)
public record ReplaceGroup(TaskId task, GroupId group, Optional<String> cursor) implements Message {
  /** Confirms that the change is durable. */
  public record Response(long taskEpoch) implements TaskResponse {}
}
