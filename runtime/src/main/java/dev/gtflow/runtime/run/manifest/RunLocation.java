package dev.gtflow.runtime.run.manifest;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.Tag;

/** Where the bytes of a durable run are. */
public sealed interface RunLocation {
  /** In the manifest itself, so that small state needs no log. */
  @Tag(0)
  record Inline(Bytes content) implements RunLocation {}

  /**
   * In consecutive entries of a log. All but the last have {@code entryBytes}, so an offset in the
   * run determines an entry and an offset in it. The job is that of the reader, since a restore of
   * a backup changes its identifier.
   *
   * @param level selects one of the logs of the task ({@code groupId}, {@code partition})
   */
  @Tag(1)
  record Logged(int groupId, int partition, int level, long firstIndex, int entryBytes)
      implements RunLocation {
    /** The level that sweeps write. Its runs have no tombstones, and disjoint references. */
    public static final int BASE_LEVEL = 0;

    /** The level that flushes write. A merge of a level's runs writes the next higher one. */
    public static final int FLUSH_LEVEL = 1;

    public static final int LEVEL_COUNT = 5;

    public static LogId createLogId(TaskId task, int level) {
      return new LogId(task, LogId.Kind.STATE, Integer.toString(level));
    }

    public LogId createLogId(long jobId) {
      return createLogId(new TaskId(jobId, groupId, partition), level);
    }

    public boolean isOwnedBy(TaskId task) {
      return groupId == task.groupId() && partition == task.partition();
    }
  }
}
