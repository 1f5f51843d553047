package dev.gtflow.protocol.group;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.route.TaskResponse;
import java.util.List;

/** Asks for the reader groups of one sink. */
@MessageType(id = 441)
public record ListGroups(TaskId task, String sinkName) implements Message {
  /** The durable state of one group. */
  public record Group(GroupId id, int memberCount, List<GroupSlice> slices) {}

  /** The groups, in the order of their names. */
  public record Response(long taskEpoch, List<Group> groups) implements TaskResponse {}
}
