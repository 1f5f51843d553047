package dev.gtflow.control.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * MicroRaft's store, without blocking the main loop. Its methods only collect changes; {@link
 * RaftExecutor} then writes those of one task atomically, before any effect of the task is visible.
 */
public final class DiskRaftStore implements RaftStore {
  /** The position of a store that failed its checksums. */
  public static final long CORRUPT = -1;

  private static final Logger LOG = LoggerFactory.getLogger(DiskRaftStore.class);
  private static final long WRITE_RETRY_NANOS = SECONDS.toNanos(1);
  private static final int WRITE_COUNT_BITS = 40;
  private static final long UNCHANGED = Long.MAX_VALUE;

  private final Environment environment;
  private final EventLoop diskLoop;
  private final RaftFile file;
  private final NavigableMap<Long, RaftEntry> entries = new TreeMap<>();
  private StoreRecord.@Nullable Base base;
  private boolean isVoting;
  private int term;
  private Optional<Voter> votedFor = Optional.empty();
  private long position;
  private long clusterId;
  private long writeNanos;
  private boolean isDirty;
  private long firstChangedIndex = UNCHANGED;

  /**
   * The first write of a run replaces the file, which drops a torn tail and syncs what was read.
   */
  private boolean isRewriteNeeded = true;

  private boolean isDiscardNeeded;

  public DiskRaftStore(Environment environment) {
    this.environment = environment;
    diskLoop = environment.createLoop("controller-disk");
    file = new RaftFile(environment.getDisk());
  }

  /** Reads the file, and returns its position: 0 if it is missing, or {@link #CORRUPT}. */
  public CompletableFuture<Long> loadFile() {
    CompletableFuture<Long> result = new CompletableFuture<>();
    diskLoop.execute(
        () -> {
          try {
            Optional<List<StoreRecord>> records = file.readRecords();
            environment
                .getMainLoop()
                .execute(
                    () -> {
                      records.orElse(List.of()).forEach(this::replayRecord);
                      result.complete(records.isPresent() ? position : CORRUPT);
                    });
          } catch (IOException e) {
            environment.halt(e);
          }
        });
    return result;
  }

  private void replayRecord(StoreRecord record) {
    position = record.position();
    clusterId = record.clusterId();
    base = record.base().orElse(base);
    isVoting = record.isVoting();
    term = record.term();
    votedFor = record.votedFor();
    entries.tailMap(record.firstIndex()).clear();
    record.entries().forEach(entry -> entries.put(entry.index(), entry));
  }

  /** Returns the state of {@code local}, which is empty if the file is another incarnation's. */
  RestoredRaftState restoreState(Voter local, List<Voter> founders) {
    if (base == null || base.local().incarnation() != local.incarnation()) {
      StoreRecord.Base empty = new StoreRecord.Base(local, founders, Optional.empty());
      // A restored file of an earlier incarnation must look like a rollback.
      long firstPosition = local.toMember().getDataLossCount() << WRITE_COUNT_BITS;
      replayRecord(
          new StoreRecord(
              firstPosition,
              0,
              Optional.of(empty),
              founders.contains(local),
              0,
              Optional.empty(),
              0,
              List.of()));
      isDiscardNeeded = true;
    }
    StoreRecord.Base restored = requireNonNull(base);
    if (!restored.local().equals(local)) {
      throw new IllegalStateException(
          "the data directory belongs to server \""
              + restored.local().nodeId()
              + "\" at "
              + restored.local().address()
              + ", not to \""
              + local.nodeId()
              + "\" at "
              + local.address()
              + "; restore those settings, or use an empty data directory");
    }
    return new RestoredRaftState(
        RaftCodec.MODELS
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(local)
            .setVoting(isVoting)
            .build(),
        RaftCodec.createMembersView(0, restored.initialVoters()),
        RaftCodec.MODELS
            .createRaftTermPersistentStateBuilder()
            .setTerm(term)
            .setVotedFor(votedFor.orElse(null))
            .build(),
        restored.snapshot().map(RaftSnapshot::toEntry).orElse(null),
        entries.values().stream().map(RaftEntry::toModel).toList());
  }

  /** Returns the number of durable writes. */
  long getPosition() {
    return position;
  }

  /** Returns the cluster that this voter has seen a commit of, or 0. */
  long getClusterId() {
    return clusterId;
  }

  void setClusterId(long newId) {
    isDirty |= clusterId != newId;
    clusterId = newId;
  }

  /** Returns about the longest time that a recent write took. */
  long getWriteNanos() {
    return writeNanos;
  }

  boolean hasChanges() {
    return isDirty;
  }

  /** Makes the collected changes durable. No change may be made until {@code onDurable} runs. */
  void writeChanges(Runnable onDurable) {
    long firstIndex = isRewriteNeeded ? 0 : firstChangedIndex;
    StoreRecord record =
        new StoreRecord(
            position + 1,
            clusterId,
            Optional.ofNullable(isRewriteNeeded ? base : null),
            isVoting,
            term,
            votedFor,
            firstIndex,
            List.copyOf(entries.tailMap(firstIndex).values()));
    boolean shouldDiscard = isDiscardNeeded;
    isDirty = false;
    isRewriteNeeded = false;
    isDiscardNeeded = false;
    firstChangedIndex = UNCHANGED;
    EventLoop loop = environment.getMainLoop();
    long startNanos = loop.nowNanos();
    Runnable onWritten =
        () -> {
          writeNanos = Math.max(writeNanos * 3 / 4, loop.nowNanos() - startNanos);
          position = record.position();
          onDurable.run();
        };
    diskLoop.execute(() -> writeRecord(record, shouldDiscard, onWritten));
  }

  private void writeRecord(StoreRecord record, boolean shouldDiscard, Runnable onWritten) {
    try {
      if (shouldDiscard) {
        file.discardFile();
      }
      file.writeRecord(record);
      environment.getMainLoop().execute(onWritten);
    } catch (RaftFile.SyncException e) {
      environment.halt(e);
    } catch (IOException e) {
      LOG.warn("this server does not vote until it can write {}: {}", RaftFile.PATH, e.toString());
      diskLoop.schedule(WRITE_RETRY_NANOS, () -> writeRecord(record, shouldDiscard, onWritten));
    }
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
    isVoting = state.isVoting();
    isDirty = true;
  }

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
    // They came from restoreState, and are in the base.
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    term = state.getTerm();
    votedFor = Optional.ofNullable((Voter) state.getVotedFor());
    isDirty = true;
  }

  @Override
  public void persistLogEntries(List<LogEntry> appended) {
    for (LogEntry entry : appended) {
      entries.put(entry.getIndex(), RaftEntry.fromModel(entry));
      markChanged(entry.getIndex());
    }
  }

  @Override
  public void truncateLogEntriesFrom(long firstIndex) {
    entries.tailMap(firstIndex).clear();
    markChanged(firstIndex);
  }

  private void markChanged(long index) {
    firstChangedIndex = Math.min(firstChangedIndex, index);
    isDirty = true;
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    RaftSnapshot snapshot = RaftSnapshot.fromChunk(chunk);
    // MicroRaft 0.9 fails to restore if the local voter is an initial one but not in the snapshot.
    base =
        new StoreRecord.Base(
            requireNonNull(base).local(), snapshot.voters(), Optional.of(snapshot));
    entries.headMap(snapshot.index(), true).clear();
    isRewriteNeeded = true;
    isDirty = true;
  }

  @Override
  public void truncateLogEntriesUntil(long lastIndex) {
    // Done together with the snapshot.
  }

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {
    // A snapshot of one chunk is never partial.
  }

  @Override
  public void flush() {
    // RaftExecutor writes at the end of the task.
  }
}
