package dev.gtflow.control.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's persistent state: its term, vote and log. Changes take effect in memory at once, and a
 * disk loop writes them in batches. Whatever must not be observed earlier goes through {@link
 * #runWhenDurable}. Main loop only.
 */
public final class RaftStore {
  /** The position of a store that has lost a record in both of its copies. */
  public static final long CORRUPT = -1;

  private static final Logger LOG = LoggerFactory.getLogger(RaftStore.class);
  private static final long WRITE_RETRY_NANOS = SECONDS.toNanos(1);
  private static final long WRITE_TIMEOUT_SECONDS = 5;
  private static final long SCRUB_INTERVAL_NANOS = SECONDS.toNanos(60);
  private static final int MAX_WAITING_ACTION_COUNT = 1024;

  private static final long UNCHANGED = Long.MAX_VALUE;

  private final Environment environment;
  private final EventLoop loop;
  private final EventLoop diskLoop;
  private final MirroredRaftFile file;
  private final Queue<WaitingAction> waitingActions = new ArrayDeque<>();
  private LongConsumer positionListener = position -> {};

  private Optional<Voter> owner = Optional.empty();
  private long clusterId;
  private int term;
  private Optional<Voter> votedFor = Optional.empty();
  private RaftLog log = new RaftLog(RaftSnapshot.createInitial(List.of()));

  private long position;
  private long nextPosition;
  private long changeCount;
  private long durableChangeCount;
  private long firstChangedIndex = UNCHANGED;
  private boolean isRewriteNeeded = true;
  private boolean isWriting;
  private long writeStartNanos;
  private long recentWriteNanos;

  /** Whether the files belong to an earlier incarnation. Disk loop only. */
  private boolean isArchiveNeeded;

  private record WaitingAction(long changeCount, Runnable action) {}

  public RaftStore(Environment environment) {
    this.environment = environment;
    loop = environment.getMainLoop();
    diskLoop = environment.createLoop("controller-disk");
    file = new MirroredRaftFile(environment.getDisk());
  }

  /** Reads the store, and returns its position: 0 if it is missing, or {@link #CORRUPT}. */
  public CompletableFuture<Long> load() {
    CompletableFuture<Long> result = new CompletableFuture<>();
    diskLoop.execute(
        () -> {
          try {
            Optional<List<StoreRecord>> records = file.readRecords();
            loop.execute(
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
    if (record.base().isPresent()) {
      owner = Optional.of(record.base().get().owner());
      log = new RaftLog(record.base().get().snapshot());
    }
    position = record.position();
    clusterId = record.clusterId();
    term = record.term();
    votedFor = record.votedFor();
    log.replaceEntries(record.firstIndex(), record.entries());
  }

  /** Returns the voter whose state this is; empty if the store is missing or corrupt. */
  public Optional<Voter> findOwner() {
    return owner;
  }

  /** Returns the cluster that this voter has seen a commit of, or 0. */
  public long getClusterId() {
    return clusterId;
  }

  /** Returns the voters of the latest membership in the log, which may be uncommitted. */
  public List<Voter> getVoters() {
    return log.getMembership().listAllVoters();
  }

  /** Returns an index at which {@link #getVoters} were in effect. */
  public long getVotersIndex() {
    return log.getMembershipIndex();
  }

  /**
   * Makes the loaded store writable for {@code local}. The files of another incarnation stay
   * unchanged until the first write, which archives them.
   *
   * @param positionListener receives the position after each write
   */
  void open(Voter local, List<Voter> bootstrapVoters, LongConsumer positionListener) {
    this.positionListener = positionListener;
    if (owner.isEmpty() || owner.get().incarnation() != local.incarnation()) {
      StoreRecord.Base base =
          new StoreRecord.Base(local, RaftSnapshot.createInitial(bootstrapVoters));
      replayRecord(new StoreRecord(0, 0, Optional.of(base), 0, Optional.empty(), 0, List.of()));
      nextPosition = 1;
      diskLoop.execute(() -> isArchiveNeeded = true);
    } else if (owner.get().equals(local)) {
      // The rewrite repairs both copies, and syncs what was read from the page cache.
      nextPosition = position + 1;
      markChanged();
    } else {
      throw new IllegalStateException(
          "the data directory belongs to server \"%s\" at %s, not to \"%s\" at %s; restore those settings, or use an empty data directory"
              .formatted(
                  owner.get().nodeId(), owner.get().address(), local.nodeId(), local.address()));
    }
    loop.schedule(SCRUB_INTERVAL_NANOS, this::scrubFiles);
  }

  /** Returns the position of the last durable write, or 0. */
  long getPosition() {
    return position;
  }

  int getTerm() {
    return term;
  }

  Optional<Voter> getVotedFor() {
    return votedFor;
  }

  /** Returns the log, which callers change only through this store. */
  RaftLog getLog() {
    return log;
  }

  /** Returns about the longest time that a recent successful write took. */
  long getRecentWriteNanos() {
    return recentWriteNanos;
  }

  /** Returns for how long the pending write has lasted, including its retries; or 0. */
  long getPendingWriteNanos() {
    return isWriting ? loop.nowNanos() - writeStartNanos : 0;
  }

  /** Returns why this server cannot vote, if a write hangs or keeps failing. */
  public Optional<String> findFault() {
    return getPendingWriteNanos() > SECONDS.toNanos(WRITE_TIMEOUT_SECONDS)
        ? Optional.of(
            "cannot write the Raft store: no write to controller/ has succeeded for "
                + WRITE_TIMEOUT_SECONDS
                + " s")
        : Optional.empty();
  }

  void setClusterId(long newClusterId) {
    if (clusterId != newClusterId) {
      clusterId = newClusterId;
      // A store in term 0 has nothing to protect, and its first write will include the id.
      if (term > 0) {
        markChanged();
      }
    }
  }

  void setTerm(int newTerm, Optional<Voter> newVotedFor) {
    term = newTerm;
    votedFor = newVotedFor;
    markChanged();
  }

  /** Appends {@code entries}, after dropping any entries from the index of the first on. */
  void appendEntries(List<RaftEntry> entries) {
    long firstIndex = entries.get(0).index();
    log.replaceEntries(firstIndex, entries);
    firstChangedIndex = Math.min(firstChangedIndex, firstIndex);
    markChanged();
  }

  void setSnapshot(RaftSnapshot snapshot) {
    log.replaceSnapshot(snapshot);
    requestRewrite();
  }

  boolean isDurable() {
    return durableChangeCount == changeCount;
  }

  /** Returns whether so many actions wait for the disk that callers should drop further ones. */
  boolean isBacklogged() {
    return waitingActions.size() >= MAX_WAITING_ACTION_COUNT;
  }

  /** Runs {@code action} once all changes so far are durable, which may be at once. */
  void runWhenDurable(Runnable action) {
    if (isDurable()) {
      action.run();
      return;
    }
    waitingActions.add(new WaitingAction(changeCount, action));
  }

  private void requestRewrite() {
    isRewriteNeeded = true;
    markChanged();
  }

  private void markChanged() {
    changeCount++;
    scheduleWrite();
  }

  private void scheduleWrite() {
    if (!isWriting && !isDurable()) {
      isWriting = true;
      writeStartNanos = loop.nowNanos();
      loop.execute(this::startWrite);
    }
  }

  private void startWrite() {
    long firstIndex = isRewriteNeeded ? 0 : firstChangedIndex;
    StoreRecord record =
        new StoreRecord(
            nextPosition++,
            clusterId,
            isRewriteNeeded
                ? Optional.of(new StoreRecord.Base(owner.orElseThrow(), log.getSnapshot()))
                : Optional.empty(),
            term,
            votedFor,
            firstIndex,
            List.copyOf(log.getEntriesFrom(firstIndex)));
    isRewriteNeeded = false;
    firstChangedIndex = UNCHANGED;
    long coveredChangeCount = changeCount;
    long startNanos = loop.nowNanos();
    diskLoop.execute(
        () -> {
          try {
            if (isArchiveNeeded) {
              file.archiveFiles();
              isArchiveNeeded = false;
            }
            file.writeRecord(record);
            loop.execute(() -> completeWrite(record.position(), coveredChangeCount, startNanos));
          } catch (IOException e) {
            loop.execute(() -> retryWrite(e));
          }
        });
  }

  private void completeWrite(long newPosition, long coveredChangeCount, long startNanos) {
    recentWriteNanos = Math.max(recentWriteNanos * 3 / 4, loop.nowNanos() - startNanos);
    isWriting = false;
    position = newPosition;
    durableChangeCount = coveredChangeCount;
    positionListener.accept(position);
    while (!waitingActions.isEmpty()
        && waitingActions.element().changeCount() <= durableChangeCount) {
      waitingActions.remove().action().run();
    }
    scheduleWrite();
  }

  /** Writes new files, since after a failed sync the kernel may have dropped the data. */
  private void retryWrite(IOException cause) {
    LOG.warn("this server does not vote until it can write its Raft store: {}", cause.toString());
    isRewriteNeeded = true;
    loop.schedule(WRITE_RETRY_NANOS, this::startWrite);
  }

  private void scrubFiles() {
    loop.schedule(SCRUB_INTERVAL_NANOS, this::scrubFiles);
    if (isRewriteNeeded || getPendingWriteNanos() > SCRUB_INTERVAL_NANOS) {
      return;
    }
    diskLoop.execute(
        () -> {
          if (!file.verifyFiles()) {
            LOG.warn("a copy of the Raft store is damaged; rewriting both from memory");
            loop.execute(this::requestRewrite);
          }
        });
  }
}
