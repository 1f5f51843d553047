package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.env.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Reads a journal and its extents without a running server. Every method blocks. */
public final class OfflineJournal {
  private final JournalDirectory directory;
  private final JournalScanner.Result scan;
  private final Optional<Member> member;
  private Optional<String> damage;

  /** {@code member} is the server and incarnation that wrote the journal, if known. */
  public OfflineJournal(Disk disk, LogId.Kind kind, Optional<Member> member) throws IOException {
    this.member = member;
    directory = JournalDirectory.ofKind(disk, kind);
    scan = JournalScanner.scanJournal(directory, true);
    damage = scan.damage();
  }

  /** Returns the cluster that wrote the journal, or 0 if that is unknown. */
  public long getClusterId() {
    return scan.getClusterId();
  }

  public Optional<String> findDamage() {
    return damage;
  }

  /** Returns the member all of whose writes the journal holds; none if it is damaged or missing. */
  public Optional<Member> findIntactMember() {
    return member.filter(unused -> damage.isEmpty() && scan.index().getLastFileId() != 0);
  }

  /** Returns the count of synced writes. */
  public long getPosition() {
    return scan.index().getPosition();
  }

  /** Records that a witness has seen the higher position {@code witnessedPosition}. */
  public void markTruncated(long witnessedPosition) {
    damage =
        Optional.of(
            "%s is old or truncated: it has %d writes, but had %d"
                .formatted(directory.path(), getPosition(), witnessedPosition));
  }

  public LogMarks getMarks(LogId log) {
    return scan.index().getMarks(log);
  }

  /** Returns the stored entries that were appended to the segments that {@code filter} accepts. */
  public LongStream streamAppendedIndexes(Predicate<SegmentId> filter) {
    return scan.index().listSegmentIds().stream()
        .filter(filter)
        .flatMapToLong(segment -> scan.index().streamStoredIndexes(segment, 0));
  }

  /** Returns the shard, or empty if it is missing, corrupt or unreadable. */
  public Optional<Shard> readShard(SegmentId segment, long index) {
    return Optional.ofNullable(scan.index().findShard(segment, index))
        .flatMap(
            stored ->
                directory.readShards(List.of(stored)).get(0).flatMap(stored.header()::verifyData))
        .or(
            () ->
                directory
                    .getExtents()
                    .readShards(segment, new IndexRange(index, index + 1), 1)
                    .getOrDefault(index, Optional.empty()));
  }
}
