package dev.gtflow.control.metadata;

import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.LogChain;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.SegmentId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The segment chains. Thousands of segments name the same few member lists, so each list is stored
 * once, in memory and in a snapshot.
 */
final class ChainTable {
  private static final int MAX_INTERNED_LIST_COUNT = 4096;

  record CompactSegment(
      long epoch,
      int attempt,
      long firstIndex,
      int memberListIndex,
      int dataShardCount,
      int writeQuorum) {}

  record CompactChain(LogId log, long version, List<CompactSegment> segments) {}

  record Snapshot(List<List<Member>> memberLists, List<CompactChain> chains) {}

  private final Map<LogId, LogChain> chains = new LinkedHashMap<>();
  private final Map<List<Member>, List<Member>> internedLists = new HashMap<>();

  ChainTable(Snapshot snapshot) {
    snapshot.memberLists().forEach(members -> internedLists.put(members, members));
    for (CompactChain chain : snapshot.chains()) {
      List<Segment> segments = new ArrayList<>();
      for (CompactSegment segment : chain.segments()) {
        SegmentId id = new SegmentId(chain.log(), segment.epoch(), segment.attempt());
        List<Member> members = snapshot.memberLists().get(segment.memberListIndex());
        segments.add(
            new Segment(
                id,
                segment.firstIndex(),
                members,
                segment.dataShardCount(),
                segment.writeQuorum()));
      }
      chains.put(chain.log(), new LogChain(chain.version(), List.copyOf(segments)));
    }
  }

  ChainTable(ChainTable original) {
    chains.putAll(original.chains);
  }

  Snapshot toSnapshot() {
    Map<List<Member>, Integer> listIndexes = new LinkedHashMap<>();
    List<CompactChain> compactChains = new ArrayList<>();
    for (Map.Entry<LogId, LogChain> chain : chains.entrySet()) {
      List<CompactSegment> segments = new ArrayList<>();
      for (Segment segment : chain.getValue().segments()) {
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
      compactChains.add(new CompactChain(chain.getKey(), chain.getValue().version(), segments));
    }
    return new Snapshot(List.copyOf(listIndexes.keySet()), compactChains);
  }

  Map<LogId, LogChain> getChains() {
    return Collections.unmodifiableMap(chains);
  }

  Outcome publishChain(Change.PublishChain change) {
    long version = chains.getOrDefault(change.log(), LogChain.EMPTY).version();
    if (version != change.expectedVersion()) {
      return Outcome.createFailure(
          LogCatalog.VERSION_CONFLICT,
          "the chain of log "
              + change.log()
              + " has version "
              + version
              + ", expected "
              + change.expectedVersion());
    }
    chains.put(
        change.log(),
        new LogChain(version + 1, change.segments().stream().map(this::internMembers).toList()));
    return Outcome.SUCCESS;
  }

  void removeChains(Predicate<LogId> isDeleted) {
    chains.keySet().removeIf(isDeleted);
  }

  private Segment internMembers(Segment segment) {
    if (internedLists.size() >= MAX_INTERNED_LIST_COUNT) {
      internedLists.clear();
    }
    List<Member> members = internedLists.computeIfAbsent(segment.members(), list -> list);
    return new Segment(
        segment.id(),
        segment.firstIndex(),
        members,
        segment.dataShardCount(),
        segment.writeQuorum());
  }
}
