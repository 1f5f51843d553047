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
  }

  public long getFirstIndex() {
    return marks.trimIndex();
  }

  /** Returns the index below which all entries are known to have been durable. */
  public long getDurableIndex() {
    return marks.durableIndex();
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
