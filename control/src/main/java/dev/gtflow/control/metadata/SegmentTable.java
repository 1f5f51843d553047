package dev.gtflow.control.metadata;

import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.cluster.SegmentList;
import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The segment lists. Thousands of segments name the same few member lists, so each list is stored
 * once, in memory and in a snapshot.
 */
final class SegmentTable {
  private static final int MAX_INTERNED_LIST_COUNT = 1024;

  record CompactSegment(
      long epoch,
      int attempt,
      long firstIndex,
      int memberListIndex,
      int dataShardCount,
      int writeQuorum) {}

  record CompactSegmentList(LogId log, long version, List<CompactSegment> segments) {}

  record Snapshot(List<List<Member>> memberLists, List<CompactSegmentList> segmentLists) {}

  private final Map<LogId, SegmentList> segmentLists = new LinkedHashMap<>();

  /** A cache, which copies of the table share. */
  private final Map<Bytes, List<Member>> internedLists;

  SegmentTable(Snapshot snapshot) {
    internedLists = new HashMap<>();
    snapshot
        .memberLists()
        .forEach(members -> internedLists.put(EncodedSegment.encodeMembers(members), members));
    for (CompactSegmentList segmentList : snapshot.segmentLists()) {
      List<Segment> segments = new ArrayList<>();
      for (CompactSegment segment : segmentList.segments()) {
        SegmentId id = new SegmentId(segmentList.log(), segment.epoch(), segment.attempt());
        List<Member> members = snapshot.memberLists().get(segment.memberListIndex());
        segments.add(
            new Segment(
                id,
                segment.firstIndex(),
                members,
                segment.dataShardCount(),
                segment.writeQuorum()));
      }
      segmentLists.put(
          segmentList.log(), new SegmentList(segmentList.version(), List.copyOf(segments)));
    }
  }

  SegmentTable(SegmentTable original) {
    internedLists = original.internedLists;
    segmentLists.putAll(original.segmentLists);
  }

  Snapshot toSnapshot() {
    Map<List<Member>, Integer> listIndexes = new LinkedHashMap<>();
    List<CompactSegmentList> compactLists = new ArrayList<>();
    for (Map.Entry<LogId, SegmentList> segmentList : segmentLists.entrySet()) {
      List<CompactSegment> segments = new ArrayList<>();
      for (Segment segment : segmentList.getValue().segments()) {
        int listIndex =
            listIndexes.computeIfAbsent(segment.members(), members -> listIndexes.size());
        segments.add(
            new CompactSegment(
                segment.id().epoch(),
                segment.id().attempt(),
                segment.firstIndex(),
                listIndex,
                segment.dataShardCount(),
                segment.writeQuorum()));
      }
      compactLists.add(
          new CompactSegmentList(segmentList.getKey(), segmentList.getValue().version(), segments));
    }
    return new Snapshot(List.copyOf(listIndexes.keySet()), compactLists);
  }

  Map<LogId, SegmentList> getSegmentLists() {
    return Collections.unmodifiableMap(segmentLists);
  }

  Outcome publishSegments(Change.PublishEncodedSegments change) {
    long version = segmentLists.getOrDefault(change.log(), SegmentList.EMPTY).version();
    if (version != change.expectedVersion()) {
      return Outcome.createFailure(
          LogCatalog.VERSION_CONFLICT,
          "the segment list of log "
              + change.log()
              + " has version "
              + version
              + ", expected "
              + change.expectedVersion());
    }
    segmentLists.put(
        change.log(),
        new SegmentList(version + 1, change.segments().stream().map(this::internMembers).toList()));
    return Outcome.SUCCESS;
  }

  void removeLogs(Predicate<LogId> isDeleted) {
    segmentLists.keySet().removeIf(isDeleted);
  }

  private Segment internMembers(EncodedSegment segment) {
    if (internedLists.size() >= MAX_INTERNED_LIST_COUNT) {
      internedLists.clear();
    }
    // A slice would retain its whole batch.
    List<Member> members =
        internedLists.computeIfAbsent(segment.members().compact(), EncodedSegment::decodeMembers);
    return new Segment(
        segment.id(),
        segment.firstIndex(),
        members,
        segment.dataShardCount(),
        segment.writeQuorum());
  }
}
