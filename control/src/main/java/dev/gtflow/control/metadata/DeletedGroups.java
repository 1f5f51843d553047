package dev.gtflow.control.metadata;

import dev.gtflow.protocol.cluster.TaskGroup;
import java.util.ArrayList;
import java.util.List;

/** The ids within which a job's groups of one kind are deleted, unless it still has them. */
record DeletedGroups(TaskGroup.Kind kind, int firstId, int lastId) {
  /** The ids of each kind only rise, so one range suffices for any number of reconfigurations. */
  static List<DeletedGroups> addGroup(List<DeletedGroups> ranges, TaskGroup group) {
    List<DeletedGroups> result = new ArrayList<>();
    int firstId = group.id();
    int lastId = group.id();
    for (DeletedGroups range : ranges) {
      if (range.kind == group.kind()) {
        firstId = Math.min(firstId, range.firstId);
        lastId = Math.max(lastId, range.lastId);
      } else {
        result.add(range);
      }
    }
    result.add(new DeletedGroups(group.kind(), firstId, lastId));
    return result;
  }

  boolean contains(int groupId) {
    return firstId <= groupId && groupId <= lastId;
  }
}
