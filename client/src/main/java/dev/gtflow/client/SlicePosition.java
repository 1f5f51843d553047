package dev.gtflow.client;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.group.GroupSlice;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * What the committed cursor of a slice has passed.
 *
 * @param offsets empty before the first commit
 */
record SlicePosition(int generationId, Map<TaskId, Long> offsets, Frontier frontier) {
  /** The cursor may be of the job from whose backup job {@code jobId} was restored. */
  static SlicePosition parse(GroupSlice slice, long jobId) {
    Map<TaskId, Long> offsets = new HashMap<>();
    Frontier frontier = new Frontier(Map.of());
    parseCursor(slice)
        .ifPresent(
            cursor -> {
              cursor
                  .offsets()
                  .forEach((task, offset) -> offsets.put(task.withJobId(jobId), offset));
              cursor
                  .ranges()
                  .frontier()
                  .forEach((task, range) -> frontier.addTask(task.withJobId(jobId), range));
            });
    return new SlicePosition(slice.generationId(), offsets, frontier);
  }

  /** The coordinator stores any text that a member commits. */
  static Optional<Cursor> parseCursor(GroupSlice slice) {
    try {
      return Optional.of(slice.cursor()).filter(text -> !text.isEmpty()).map(Cursor::decode);
    } catch (IllegalArgumentException e) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          "the group's cursor is malformed; reset the group: " + e.getMessage());
    }
  }

  long getOffset(TaskId task) {
    return offsets.isEmpty() ? ReadRequest.EARLIEST : offsets.getOrDefault(task, 0L);
  }

  boolean hasFinished(TaskId task, HashRange range) {
    return task.groupId() < generationId || frontier.hasPassed(task, range);
  }

  /** Returns whether the cursor has finished all predecessors of a child of a split or merge. */
  boolean hasBegun(TaskId task, HashRange range) {
    return frontier.hasBegun(task) || hasFinished(task, range);
  }
}
