package dev.gtflow.runtime.sink;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.read.HistoryRun;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Who wrote a sink partition's records and when, and which of them are deleted. */
final class SinkHistory {
  private static final int FORMAT_VERSION = 1;
  private static final WireFormat<Update> FORMAT = WireFormat.of(Update.class);

  /** The end of a sink's checkpoint section. Only a snapshot repeats earlier runs. */
  record Update(
      long lastWriteMillis,
      long deletedOffset,
      List<HistoryRun> runs,
      Map<Long, Long> offsetsByCommitMillis) {}

  private final LongSupplier steadyMillis;
  private final int ownHistoryId;
  private final NavigableMap<Long, HistoryRun> runsByFirstOffset = new TreeMap<>();
  private final CommitTimes commitTimes = new CommitTimes();
  private final Map<Long, Long> unwrittenCommits = new TreeMap<>();
  private long lastWriteMillis;
  private long deletedOffset;
  private long writtenDeletedOffset;
  private long durableDeletedOffset;
  private CompletableFuture<Void> lastUpdate = CompletableFuture.completedFuture(null);

  SinkHistory(LongSupplier steadyMillis, int ownHistoryId) {
    this.steadyMillis = steadyMillis;
    this.ownHistoryId = ownHistoryId;
    addRun(new HistoryRun(0, HistoryRun.INITIAL_HISTORY_ID));
  }

  /** Returns the timestamp of records that are written now. It never decreases. */
  long advanceTimestamp() {
    lastWriteMillis = Math.max(lastWriteMillis, steadyMillis.getAsLong());
    return lastWriteMillis;
  }

  /** Returns the latest timestamp, or 0 if only release 0.1.0 has written. */
  long getLastWriteMillis() {
    return lastWriteMillis;
  }

  long findOffset(long commitMillis) {
    return commitTimes.findOffset(commitMillis);
  }

  long getDeletedOffset() {
    return deletedOffset;
  }

  /** Hides the records before {@code offset}. That becomes durable with the next section. */
  void hideRecords(long offset) {
    deletedOffset = Math.max(deletedOffset, offset);
    commitTimes.removeEntriesUpTo(deletedOffset);
    runsByFirstOffset.headMap(getRunBefore(deletedOffset).firstOffset()).clear();
  }

  long getDurableDeletedOffset() {
    return durableDeletedOffset;
  }

  /** Completes when the updates written so far are durable. */
  CompletableFuture<Void> whenDurable() {
    return lastUpdate;
  }

  boolean hasChanges() {
    return !unwrittenCommits.isEmpty() || hasUnwrittenDeletion();
  }

  boolean hasUnwrittenDeletion() {
    return deletedOffset > writtenDeletedOffset;
  }

  /**
   * Gives the present time to the durable records before {@code endOffset} that have none. A
   * checkpoint may take any time to become durable, so only a later section can store that.
   */
  void recordCommit(long endOffset) {
    if (endOffset > Math.max(deletedOffset, commitTimes.findOffset(Long.MAX_VALUE))) {
      commitTimes.addCommit(advanceTimestamp(), endOffset);
      unwrittenCommits.put(lastWriteMillis, endOffset);
    }
  }

  /** Notes that this epoch checkpoints records from {@code firstOffset} on. */
  void recordWrite(long firstOffset) {
    if (runsByFirstOffset.lastEntry().getValue().historyId() != ownHistoryId) {
      addRun(new HistoryRun(firstOffset, ownHistoryId));
    }
  }

  /** Returns the run of the record before {@code offset}, or the first run. */
  HistoryRun getRunBefore(long offset) {
    return requireNonNull(
            runsByFirstOffset.floorEntry(Math.max(runsByFirstOffset.firstKey(), offset - 1)))
        .getValue();
  }

  /**
   * Returns the runs from the record before {@code startOffset} to that before {@code endOffset}.
   */
  List<HistoryRun> listRuns(long startOffset, long endOffset) {
    return List.copyOf(
        runsByFirstOffset
            .subMap(
                getRunBefore(startOffset).firstOffset(),
                Math.max(runsByFirstOffset.firstKey(), endOffset))
            .values());
  }

  /**
   * Writes the runs from {@code startOffset} on, and returns the action for when they are durable.
   */
  Runnable writeUpdate(WireWriter writer, long startOffset) {
    writer.writeByte(FORMAT_VERSION);
    FORMAT.write(
        writer,
        new Update(
            lastWriteMillis,
            deletedOffset,
            List.copyOf(runsByFirstOffset.tailMap(startOffset).values()),
            startOffset == 0 ? commitTimes.getEntries() : unwrittenCommits));
    unwrittenCommits.clear();
    long offset = deletedOffset;
    writtenDeletedOffset = offset;
    CompletableFuture<Void> update = new CompletableFuture<>();
    lastUpdate = update;
    return () -> {
      durableDeletedOffset = offset;
      update.complete(null);
    };
  }

  void restoreUpdate(WireReader reader) {
    FormatVersions.requireVersion("a sink's history", reader.readByte(), FORMAT_VERSION);
    Update update = FORMAT.read(reader);
    lastWriteMillis = update.lastWriteMillis();
    update.runs().forEach(this::addRun);
    update.offsetsByCommitMillis().forEach(commitTimes::addCommit);
    hideRecords(update.deletedOffset());
    writtenDeletedOffset = deletedOffset;
    durableDeletedOffset = deletedOffset;
  }

  private void addRun(HistoryRun run) {
    runsByFirstOffset.put(run.firstOffset(), run);
  }
}
