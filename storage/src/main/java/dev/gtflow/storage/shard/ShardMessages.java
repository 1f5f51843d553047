package dev.gtflow.storage.shard;

import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.storage.journal.IndexRange;
import dev.gtflow.storage.journal.IndexRanges;
import dev.gtflow.storage.journal.LogMarks;
import dev.gtflow.storage.journal.Shard;
import dev.gtflow.storage.journal.ShardRange;
import dev.gtflow.storage.witness.ServerPosition;
import java.util.List;
import java.util.Map;

/** The messages between a log's owner and its members. All are idempotent. */
public final class ShardMessages {
  private ShardMessages() {}

  /**
   * Stores a shard at the member that has {@code incarnation}.
   *
   * @param isRecovered whether the entry may use a full disk's reserve, because a takeover or a
   *     trim needs it
   */
  @MessageType(id = 200)
  public record AppendShard(
      SegmentId segment,
      LogMarks marks,
      long index,
      boolean isRecovered,
      long incarnation,
      Shard shard)
      implements Message {
    /** The leading components, which are equal for all members. */
    public static final int COMMON_COMPONENT_COUNT = 4;
  }

  /** The outcome of an append. */
  public enum AppendStatus {
    DURABLE,
    /** A higher epoch has sealed the log. */
    FENCED,
    /** The member has another incarnation than the segment names. */
    WRONG_INCARNATION,
    DISK_FULL,
    /** The member has dropped the shard. Sent from feature level 3 on. */
    OVERLOADED
  }

  /** The outcome for one shard. */
  public record AppendResult(SegmentId segment, long index, int shardIndex, AppendStatus status) {}

  /** The results of one journal batch for one node. */
  @MessageType(id = 201, urgent = true)
  public record AppendResults(ServerPosition sender, List<AppendResult> results)
      implements Message {
    /** The leading components, which are equal for all owners. */
    public static final int COMMON_COMPONENT_COUNT = 1;
  }

  /**
   * Raises a log's marks durably. This seals the log, confirms ownership, or trims it.
   *
   * @param maxTailBytes the limit on {@link MarksReply#tailShards}
   */
  @MessageType(id = 202, urgent = true)
  public record UpdateMarks(SegmentId segment, LogMarks marks, int maxTailBytes)
      implements Message {}

  /**
   * A member's marks after an update.
   *
   * @param tailIndexes the segment's stored indexes from {@code marks.durableIndex()} on, ascending
   * @param tailShards the readable shards of the first of those entries, by their entry index
   * @param isFull whether the member refuses new shards
   */
  public record MarksReply(
      ServerPosition sender,
      LogMarks marks,
      long[] tailIndexes,
      Map<Long, Shard> tailShards,
      boolean isFull) {}

  /** Reads a member's shards of consecutive entries. */
  @MessageType(id = 203)
  public record ReadShards(SegmentId segment, long fromIndex, long endIndex, int maxBytes)
      implements Message {}

  /** Reads parts of a member's shards of state logs, unverified. The reply has one for each. */
  @MessageType(id = 208)
  public record ReadShardRanges(List<ShardRange> ranges) implements Message {}

  /** For {@link ReadShards}, the shards up to the first that is missing or corrupt. */
  public record ShardsReply(List<Shard> shards) {}

  /**
   * Asks for which entries within {@code range} a member holds the shard {@code shardIndex}.
   *
   * @param listVersion a member that knows only an older segment list refuses, since it may still
   *     delete those shards
   */
  @MessageType(id = 205)
  public record ListShards(SegmentId segment, long listVersion, int shardIndex, IndexRange range)
      implements Message {}

  /** The bounds of an {@link IndexRanges}. */
  public record ShardRanges(long[] bounds) {}

  /** Stores repaired shards of durable entries, which share an extent, by their entry index. */
  @MessageType(id = 206)
  public record RestoreShards(
      SegmentId segment, long incarnation, LogMarks marks, Map<Long, Shard> shards)
      implements Message {}

  /** The outcome of {@link RestoreShards}. */
  public record RestoreReply(AppendStatus status) {}

  /**
   * States that the segments from {@code first} to {@code last}, inclusive, will never be
   * published.
   */
  @MessageType(id = 207)
  public record DiscardSegments(SegmentId first, SegmentId last) implements Message {}

  /** Asks the owner to repair a segment in which a member found a corrupt shard. */
  @MessageType(id = 204)
  public record ReportCorruption(SegmentId segment) implements Message {}
}
