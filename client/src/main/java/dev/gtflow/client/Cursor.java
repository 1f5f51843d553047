package dev.gtflow.client;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.HistoryRun;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.Since;
import dev.gtflow.protocol.wire.WireFormat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A position in one sink. It stays valid across failovers, upgrades and repartitioning.
 *
 * @param clusterId needed because every cluster numbers its jobs from 1; 0 if unknown
 * @param offsets the next offset of each partition; an absent partition is at offset 0 unless
 *     {@code ranges} shows it as finished, and {@link ReadRequest#EARLIEST} marks one that a reader
 *     without a cursor has not reached yet
 * @param historyIds for each partition, the {@link HistoryRun} of the record before its offset. A
 *     partition without one is not checked against a restore of older disks.
 * @param startGroupId the generation that was current when a reader of some partitions began, or 0
 *     if an earlier release saw that the sink had lost no partitions by then
 * @param rangeGroupId the generation whose hash ranges the numbers of such a reader denote, or a
 *     negative number. {@link #NO_GROUP} stands for the last one in {@code offsets}
 * @param firstGroupId in earlier generations, the numbers select whole partitions, as in the
 *     release that began this cursor
 */
public record Cursor(
    long clusterId,
    long jobId,
    String sinkName,
    Map<TaskId, Long> offsets,
    Map<TaskId, Integer> historyIds,
    @Since(FormatLevel.V3) int startGroupId,
    @Since(FormatLevel.V4) int rangeGroupId,
    @Since(FormatLevel.V4) int firstGroupId,
    @Since(FormatLevel.V4) CursorRanges ranges) {
  public static final int NO_GROUP = -1;

  /**
   * The {@code rangeGroupId} of a cursor of the whole sink, which earlier releases did not mark.
   */
  static final int ALL_GROUPS = -2;

  private static final int FORMAT_VERSION = 3;

  /** Written only for a cursor that needs it, since earlier releases cannot read it. */
  private static final int START_GROUP_FORMAT_VERSION = 4;

  private static final int RANGE_FORMAT_VERSION = 5;

  /** Written only for a part of the sink, or once a partition has split or merged. */
  private static final int FRONTIER_FORMAT_VERSION = 6;

  private static final long UNKNOWN_CLUSTER_ID = 0;

  private record Version1(long jobId, String sinkName, Map<TaskId, Long> offsets) {}

  private record Version2(long clusterId, long jobId, String sinkName, Map<TaskId, Long> offsets) {}

  private record Version3(long clusterId, long jobId, String sinkName, List<Position> positions) {}

  private record Version4(Version3 positions, int startGroupId) {}

  private record Version5(Version4 cursor, int rangeGroupId, int firstGroupId) {}

  private record Version6(Version5 cursor, CursorRanges ranges) {}

  private record Position(TaskId task, long offset, Optional<Integer> historyId) {}

  public Cursor {
    offsets = Collections.unmodifiableMap(new TreeMap<>(offsets));
    historyIds = Collections.unmodifiableMap(new TreeMap<>(historyIds));
  }

  public Cursor(
      long clusterId,
      long jobId,
      String sinkName,
      Map<TaskId, Long> offsets,
      Map<TaskId, Integer> historyIds) {
    this(clusterId, jobId, sinkName, offsets, historyIds, 0);
  }

  public Cursor(
      long clusterId,
      long jobId,
      String sinkName,
      Map<TaskId, Long> offsets,
      Map<TaskId, Integer> historyIds,
      int startGroupId) {
    this(
        clusterId,
        jobId,
        sinkName,
        offsets,
        historyIds,
        startGroupId,
        NO_GROUP,
        0,
        CursorRanges.NONE);
  }

  /** Creates a cursor that any history of the sink accepts. */
  public Cursor(long clusterId, long jobId, String sinkName, Map<TaskId, Long> offsets) {
    this(clusterId, jobId, sinkName, offsets, Map.of());
  }

  /** Creates a cursor that any cluster accepts. */
  public Cursor(long jobId, String sinkName, Map<TaskId, Long> offsets) {
    this(UNKNOWN_CLUSTER_ID, jobId, sinkName, offsets);
  }

  /** Parses the result of {@link #encode}, or throws {@link IllegalArgumentException}. */
  public static Cursor decode(String text) {
    return TokenText.decode(
        Cursor.class,
        text,
        Map.of(
            1,
            Cursor::decodeVersion1,
            2,
            Cursor::decodeVersion2,
            FORMAT_VERSION,
            Cursor::decodeVersion3,
            START_GROUP_FORMAT_VERSION,
            Cursor::decodeVersion4,
            RANGE_FORMAT_VERSION,
            Cursor::decodeVersion5,
            FRONTIER_FORMAT_VERSION,
            Cursor::decodeVersion6));
  }

  /** Returns URL-safe text. */
  public String encode() {
    List<Position> positions = new ArrayList<>();
    offsets.forEach(
        (task, offset) ->
            positions.add(new Position(task, offset, Optional.ofNullable(historyIds.get(task)))));
    Version3 content = new Version3(clusterId, jobId, sinkName, positions);
    Version5 selection =
        new Version5(new Version4(content, startGroupId), rangeGroupId, firstGroupId);
    if (!ranges.equals(CursorRanges.NONE)) {
      return TokenText.encode(
          Version6.class, FRONTIER_FORMAT_VERSION, new Version6(selection, ranges));
    }
    if (rangeGroupId != NO_GROUP) {
      return TokenText.encode(Version5.class, RANGE_FORMAT_VERSION, selection);
    }
    return startGroupId == 0
        ? TokenText.encode(Version3.class, FORMAT_VERSION, content)
        : TokenText.encode(
            Version4.class, START_GROUP_FORMAT_VERSION, new Version4(content, startGroupId));
  }

  /** Returns this cursor with other offsets for the same partitions. */
  public Cursor withOffsets(Map<TaskId, Long> newOffsets) {
    return new Cursor(
        clusterId,
        jobId,
        sinkName,
        newOffsets,
        historyIds,
        startGroupId,
        rangeGroupId,
        firstGroupId,
        ranges);
  }

  /** Returns the first offset of a partition of its reader that this cursor has not passed. */
  public long findNextOffset(TaskId task, HashRange range) {
    if (task.jobId() != jobId) {
      return 0;
    }
    return new Frontier(ranges.frontier()).hasPassed(task, range)
        ? Long.MAX_VALUE
        : Math.max(0, offsets.getOrDefault(task, 0L));
  }

  /** Returns this cursor at another offset of a partition that it has begun. */
  Cursor withPosition(TaskId task, long offset, int historyId) {
    Map<TaskId, Long> newOffsets = new TreeMap<>(offsets);
    newOffsets.put(task, offset);
    Map<TaskId, Integer> newIds = new TreeMap<>(historyIds);
    newIds.put(task, historyId);
    return new Cursor(
        clusterId,
        jobId,
        sinkName,
        newOffsets,
        newIds,
        startGroupId,
        rangeGroupId,
        firstGroupId,
        ranges);
  }

  /** Throws a {@link RequestException} if this is a cursor of another sink, job or cluster. */
  public void checkSink(long expectedClusterId, long expectedJobId, String expectedSinkName) {
    if (clusterId != UNKNOWN_CLUSTER_ID && clusterId != expectedClusterId) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          "the cursor is for another cluster, or for this one before it was created again");
    }
    if (jobId != expectedJobId || !sinkName.equals(expectedSinkName)) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          "the cursor is for sink \"%s\" of job %s, not sink \"%s\" of job %s"
              .formatted(sinkName, jobId, expectedSinkName, expectedJobId));
    }
  }

  private static Cursor decodeVersion1(Bytes content) {
    Version1 cursor = WireFormat.of(Version1.class).decode(content);
    return createInInitialHistory(
        new Version2(UNKNOWN_CLUSTER_ID, cursor.jobId(), cursor.sinkName(), cursor.offsets()));
  }

  private static Cursor decodeVersion2(Bytes content) {
    return createInInitialHistory(WireFormat.of(Version2.class).decode(content));
  }

  /** Releases up to 0.1.0 wrote versions 1 and 2, so those cannot have passed any later record. */
  private static Cursor createInInitialHistory(Version2 cursor) {
    Map<TaskId, Integer> historyIds = new TreeMap<>();
    cursor.offsets().keySet().forEach(task -> historyIds.put(task, HistoryRun.INITIAL_HISTORY_ID));
    return new Cursor(
        cursor.clusterId(), cursor.jobId(), cursor.sinkName(), cursor.offsets(), historyIds);
  }

  private static Cursor decodeVersion3(Bytes content) {
    return createCursor(WireFormat.of(Version3.class).decode(content), 0);
  }

  private static Cursor decodeVersion4(Bytes content) {
    Version4 cursor = WireFormat.of(Version4.class).decode(content);
    return createCursor(cursor.positions(), cursor.startGroupId());
  }

  private static Cursor decodeVersion5(Bytes content) {
    return createCursor(WireFormat.of(Version5.class).decode(content), CursorRanges.NONE);
  }

  private static Cursor decodeVersion6(Bytes content) {
    Version6 stored = WireFormat.of(Version6.class).decode(content);
    return createCursor(stored.cursor(), stored.ranges());
  }

  private static Cursor createCursor(Version5 stored, CursorRanges ranges) {
    Cursor base = createCursor(stored.cursor().positions(), stored.cursor().startGroupId());
    return new Cursor(
        base.clusterId,
        base.jobId,
        base.sinkName,
        base.offsets,
        base.historyIds,
        base.startGroupId,
        stored.rangeGroupId(),
        stored.firstGroupId(),
        ranges);
  }

  private static Cursor createCursor(Version3 cursor, int startGroupId) {
    Map<TaskId, Long> offsets = new TreeMap<>();
    Map<TaskId, Integer> historyIds = new TreeMap<>();
    for (Position position : cursor.positions()) {
      offsets.put(position.task(), position.offset());
      position.historyId().ifPresent(id -> historyIds.put(position.task(), id));
    }
    return new Cursor(
        cursor.clusterId(), cursor.jobId(), cursor.sinkName(), offsets, historyIds, startGroupId);
  }
}
