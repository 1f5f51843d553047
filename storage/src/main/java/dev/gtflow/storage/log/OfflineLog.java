package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.coding.ReedSolomon;
import dev.gtflow.storage.journal.LogMarks;
import dev.gtflow.storage.journal.OfflineJournal;
import dev.gtflow.storage.journal.Shard;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * What some servers' journals still hold of one log. Like a takeover, it includes the last entries,
 * which no member knows to be durable. Every method blocks.
 */
public final class OfflineLog {
  private final List<Segment> segments;
  private final List<OfflineJournal> journals;
  private final LogMarks marks;
  private final long endIndex;
  private final long durableIndex;

  /** From here on, an epoch that {@link #segments} lack has replaced their entries. */
  private final long supersededIndex;

  public OfflineLog(LogId id, List<Segment> segments, List<OfflineJournal> journals) {
    this.segments = segments;
    this.journals = journals;
    Optional<Segment> last = segments.stream().reduce((earlier, later) -> later);
    LogMarks published =
        last.map(
                open ->
                    new LogMarks(
                        open.id().epoch(), open.firstIndex(), segments.get(0).firstIndex(), 0))
            .orElse(LogMarks.NONE);
    marks =
        journals.stream()
            .map(journal -> journal.getMarks(id))
            .reduce(published, LogMarks::mergeWith);
    endIndex =
        Math.max(marks.durableIndex(), streamIndexes(id, published.epoch()).max().orElse(-1) + 1);
    supersededIndex = streamIndexes(id, published.epoch() + 1).min().orElse(Long.MAX_VALUE);
    durableIndex =
        last.map(open -> findQuorumEnd(open, marks.durableIndex())).orElse(marks.durableIndex());
  }

  public long getFirstIndex() {
    return marks.trimIndex();
  }

  /** Returns the index below which all entries are known to have been durable. */
  public long getDurableIndex() {
    return durableIndex;
  }

  /** Returns whether too few members are missing to have committed an entry at the end index. */
  public boolean isEndProven() {
    if (segments.isEmpty()) {
      return true;
    }
    Segment last = segments.get(segments.size() - 1);
    return countMembers(last, journal -> true) > last.members().size() - last.writeQuorum();
  }

  /** Returns the index after the last entry of which the journals have any trace. */
  public long getEndIndex() {
    return endIndex;
  }

  /** Returns the entry, or empty if the journals have too few intact shards of it. */
  public Optional<Bytes> readEntry(long index) {
    return segments.stream()
        .filter(segment -> segment.firstIndex() <= index && index < supersededIndex)
        .reduce((earlier, later) -> later)
        .flatMap(segment -> decodeEntry(segment, index));
  }

  private long findQuorumEnd(Segment segment, long startIndex) {
    return LongStream.iterate(startIndex, index -> index + 1)
        .filter(
            index ->
                countMembers(segment, journal -> journal.readShard(segment.id(), index).isPresent())
                    < segment.writeQuorum())
        .findFirst()
        .orElseThrow();
  }

  private long countMembers(Segment segment, Predicate<OfflineJournal> condition) {
    return journals.stream()
        .filter(condition)
        .flatMap(journal -> journal.findIntactMember().stream())
        .filter(segment.members()::contains)
        .distinct()
        .count();
  }

  private Optional<Bytes> decodeEntry(Segment segment, long index) {
    NavigableMap<Integer, Bytes> stripe = new TreeMap<>();
    for (OfflineJournal journal : journals) {
      Shard shard = journal.readShard(segment.id(), index).orElse(null);
      if (shard != null) {
        stripe.put(shard.shardIndex(), shard.data());
        if (stripe.size() == segment.dataShardCount()) {
          return Optional.of(
              new ReedSolomon(stripe.size(), segment.members().size())
                  .decodeEntry(stripe, shard.entryLength()));
        }
      }
    }
    return Optional.empty();
  }

  private LongStream streamIndexes(LogId id, long minEpoch) {
    return journals.stream()
        .flatMapToLong(
            journal ->
                journal.streamAppendedIndexes(
                    segment -> segment.log().equals(id) && segment.epoch() >= minEpoch));
  }
}
