package dev.gtflow.runtime.state;

import static dev.gtflow.runtime.state.format.StateSection.ENDS_FLUSH;
import static dev.gtflow.runtime.state.format.StateSection.STARTS_FLUSH;

import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.run.ManifestSnapshot;
import dev.gtflow.runtime.run.RunContext;
import dev.gtflow.runtime.run.RunStatistics;
import dev.gtflow.runtime.run.RunStore;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.run.format.RunWriter;
import dev.gtflow.runtime.state.format.ColumnIds;
import dev.gtflow.runtime.state.format.Conversions;
import dev.gtflow.runtime.state.format.StateSection;
import dev.gtflow.runtime.state.format.StoredKeys;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/**
 * Uses a task's checkpoint log as the write-ahead log of its runs. A snapshot pass is one flush: it
 * starts after a section's changes, and ends with the section whose manifest has it.
 *
 * <p>A key's first update after a flush holds its whole head, so a restore replays the tail without
 * reading any run. A manifest is logged only if the changes after the last ended flush still apply
 * to it; after a flush in a replay or an import, that takes a new pass.
 */
public final class StateLog implements CheckpointParticipant {
  /** A replay or an import flushes when it has added this fraction of the state limit. */
  private static final int UNLOGGED_DIVISOR = 8;

  /**
   * On a node without room, it flushes at this fraction. Many tiny runs would slow every lookup.
   */
  private static final int MIN_UNLOGGED_DIVISOR = 32;

  /** A store keeps the buffer of its sections up to this size, or this fraction of its own. */
  private static final long RETAINED_BUFFER_BYTES = 4 << 20;

  private static final int RETAINED_BUFFER_DIVISOR = 16;

  private enum Pass {
    NONE,
    /** The next section starts a flush. */
    STARTING,
    /** No manifest has the flush yet. */
    STORING
  }

  /** What the store may do with the logs of its runs. */
  private enum RunAccess {
    /** Flushes stay in memory, since the store reads another task's log, or its own is not open. */
    READ_ONLY,
    WRITABLE,
    /** Flushes are being stored, and runs merged. */
    WRITING
  }

  private final KeyedStore store;
  private final ColumnSet columns;
  private final StateMemory memory;
  private final RunContext context;
  private final KeyCache cache;
  private final KeyEvictor evictor;
  private final CacheWarmer warmer;
  private final FlushSchedule schedule;
  private final StateReplay replay;
  private final ReplayThrottle throttle;
  private final BackgroundCheck check;
  private Pass pass = Pass.NONE;

  /** Whether a replay or an import has left state that only a new pass can describe. */
  private boolean hasUnloggedState;

  private long lastFlushNumber;
  private long passFlushBytes;

  /**
   * Whether a pass has made many sections obsolete. A log records a trim only with its next append,
   * so a restore would read them until another section follows.
   */
  private boolean isAppendNeeded;

  private RunAccess runAccess = RunAccess.READ_ONLY;
  private boolean areMergesHeld;
  private boolean mayBlock;

  private long writtenSectionCount;
  private long durableSectionCount;

  private long runHeapBytes;
  private long bytesAfterFlush;

  /** The least size of the keys since the node last had room. */
  private long settledBytes;

  private final StateMeter meter;

  StateLog(KeyedStore store, ColumnSet columns, RunContext taskContext, HashRange range) {
    this.store = store;
    this.columns = columns;
    memory = store.getNodeMemory();
    context =
        new RunContext(
            taskContext.task(),
            taskContext.loop(),
            taskContext.random(),
            taskContext.settings(),
            taskContext.services(),
            taskContext.logs(),
            taskContext.waiter(),
            this::handleRunChange);
    cache =
        new KeyCache(
            store,
            columns,
            new StoredKeys(
                RunStore.create(context, range),
                new ColumnIds(List.of()),
                new Conversions(List.of())));
    evictor = new KeyEvictor(store, cache, columns);
    evictor.setWakeUp(() -> context.loop().execute(() -> {}));
    warmer = new CacheWarmer(cache, memory);
    schedule = new FlushSchedule(store, context);
    replay = new StateReplay(store, columns, context);
    throttle = new ReplayThrottle(context.loop());
    check = new BackgroundCheck(store, context.loop());
    meter = new StateMeter(store.account, getRuns().getStatistics());
  }

  KeyCache getCache() {
    return cache;
  }

  RunStore getRuns() {
    return cache.getStoredKeys().runs();
  }

  public StateMeter getMeter() {
    return meter;
  }

  public BackgroundCheck getCheck() {
    return check;
  }

  /** Follows the recovery of the task's own log. */
  public void permitWrites() {
    if (runAccess == RunAccess.READ_ONLY) {
      runAccess = RunAccess.WRITABLE;
    }
  }

  /** Keeps the last manifest valid, for the tasks that will import it, unless a flush ends. */
  public void holdMerges(boolean isHeld) {
    areMergesHeld = isHeld;
  }

  boolean areMergesHeld() {
    return areMergesHeld;
  }

  void close() {
    evictor.close();
    check.close();
    throttle.close();
    replay.close();
    schedule.cancelTimers();
    getRuns().close();
  }

  @Override
  public boolean hasChanges() {
    return store.getWriter().hasChanges()
        || store.changes.getChangedBytes() > 0
        || isAppendNeeded
        || isManifestDue();
  }

  @Override
  public boolean isSnapshotNeeded() {
    return pass == Pass.NONE
        && (schedule.isDue() || hasUnloggedState || check.needsFlush())
        && !getRuns().isBacklogged();
  }

  @Override
  public void beginSnapshot() {
    pass = Pass.STARTING;
  }

  @Override
  public boolean isSnapshotComplete() {
    return pass == Pass.NONE;
  }

  @Override
  public long getExternalSnapshotBytes() {
    return getRuns().hasStoredRuns() ? passFlushBytes : 0;
  }

  /** Returns what the keys have added since their node ran short of memory. */
  public long getGrowthBytes() {
    return store.getUsedBytes() - (pass == Pass.STORING ? 0 : runHeapBytes) - settledBytes;
  }

  /** Returns whether input and timers must wait until the runs have caught up. */
  public boolean isBacklogged() {
    return getRuns().isBacklogged() || schedule.isTailFull();
  }

  /** Returns the sections written in this epoch. The next one holds every change made so far. */
  public long getWrittenSectionCount() {
    return writtenSectionCount;
  }

  public long getDurableSectionCount() {
    return durableSectionCount;
  }

  @Override
  public CheckpointSection writeSection() {
    if (!store.getReader().isReplayFinished()) {
      throw new IllegalStateException("writeSection was called before finishReplay");
    }
    evictor.recordUse(store.getWriter().getSelectedSlots());
    Bytes changes = writeChanges();

    Runnable releaseChanges = store.changes.finishSection();
    int flags = 0;
    isAppendNeeded = false;
    if (pass == Pass.STARTING) {
      flags |= STARTS_FLUSH;
      flushKeys();
      check.recordFlush();
      pass = Pass.STORING;
      if (evictor.tryShrinkTable()) {
        warmer.startIfUseful();
      }
    }
    Optional<ManifestSnapshot> manifest =
        isManifestDue() || (flags != 0 && passFlushBytes == 0)
            ? Optional.of(getRuns().takeManifest())
                .filter(taken -> taken.flushNumber() >= lastFlushNumber || mayOmitFlush())
            : Optional.empty();
    boolean hasLastFlush =
        manifest.filter(taken -> taken.flushNumber() >= lastFlushNumber).isPresent();
    boolean trimsMuch =
        hasLastFlush && (hasUnloggedState || (pass == Pass.STORING && getRuns().hasStoredRuns()));
    if (hasLastFlush && pass == Pass.STORING) {
      flags |= ENDS_FLUSH;
      pass = Pass.NONE;
      hasUnloggedState = false;
      schedule.recordStoredFlush();
      evictor.recordStoredFlush();
    }
    flags |= manifest.isPresent() && getRuns().hasStoredRuns() ? StateSection.HAS_STORED_RUNS : 0;
    updateStatistics();
    limitMemory();
    schedule.recordChanges((flags & STARTS_FLUSH) == 0 ? changes.length() : 0);
    StateSection section =
        new StateSection(
            flags,
            cache.getKeyCount(),
            columns.getTotals(),
            manifest.map(this::createRoot),
            changes);
    writtenSectionCount++;
    // The checkpoint has a copy of the inline runs, so they need not outlive it here.
    Optional<ManifestSnapshot> trims = manifest.map(ManifestSnapshot::withoutBytes);
    return new CheckpointSection(
        section.encodeParts(),
        () -> {
          durableSectionCount++;
          releaseChanges.run();
          trims.ifPresent(getRuns()::confirmManifest);
          isAppendNeeded |= trimsMuch;
        });
  }

  /** Evicts keys, or requests a flush, if the node is short of memory. No key may be active. */
  public void limitMemory() {
    if (!evictor.tryFreeMemory(getKeyBytes())
        && (!cache.getDirtySlots().isEmpty()
            || store.getWriter().hasChanges()
            || store.getTable().computeUnusedBytes() > 0)) {
      schedule.requestFlush();
    }
    if (memory.isExhausted() && getRuns().tryDropRecentPages()) {
      updateStatistics();
      store.account.reportBytes();
    }
    long keyBytes = getKeyBytes();
    if (keyBytes < settledBytes || !memory.isShareNearlyExhausted()) {
      settledBytes = keyBytes;
    }
  }

  /** Like {@link #limitMemory}, for changes that no section of this task will hold. */
  void limitUnloggedState() {
    boolean isShort = !evictor.tryFreeMemory(getKeyBytes());
    bytesAfterFlush = Math.min(bytesAfterFlush, getKeyBytes());
    long grownBytes = getKeyBytes() - bytesAfterFlush;
    if (grownBytes
        <= memory.getLimitBytes()
            / (throttle.isStalled() ? UNLOGGED_DIVISOR : MIN_UNLOGGED_DIVISOR)) {
      return;
    }
    // The task's own tail is bounded. An import, or a log in an earlier format, is not,
    // and so flushes even while the node has room.
    boolean isLarge = hasUnloggedState && grownBytes > memory.getLimitBytes() / UNLOGGED_DIVISOR;
    if ((isShort || isLarge) && !cache.getDirtySlots().isEmpty()) {
      hasUnloggedState = true;
      if (runAccess != RunAccess.READ_ONLY) {
        throttle.pause(runHeapBytes);
      }
      flushKeys();
      evictor.tryFreeMemory(0);
      bytesAfterFlush = getKeyBytes();
    }
  }

  private long getKeyBytes() {
    return store.getUsedBytes() - runHeapBytes;
  }

  @Override
  public CompletableFuture<Void> awaitCapacity() {
    return throttle.getCapacity();
  }

  /** Repeats {@code step} until it returns false, and waits for {@link #awaitCapacity} between. */
  public CompletableFuture<Void> runSteps(BooleanSupplier step) {
    return throttle.runSteps(step);
  }

  /**
   * Evicts state to make room for a checkpoint that a replay is about to join from its fragments,
   * which takes twice its size. Only a node with a larger heap writes checkpoints that need this.
   */
  @Override
  public void prepareForCheckpoint(long byteCount) {
    long excessBytes = 2 * byteCount - memory.getLimitBytes() / 4;
    if (excessBytes > 0) {
      memory.addBytes(excessBytes);
      limitUnloggedState();
      memory.addBytes(-excessBytes);
    }
  }

  /** Loads some keys in advance, and returns whether it did. No key may be active. */
  public boolean tryWarmUp() {
    // The input that has waited for the restore goes first.
    return durableSectionCount > 0 && warmer.tryLoadKeys();
  }

  @Override
  public void restoreSection(Bytes section) {
    addSection(section, /* isImport= */ false);
  }

  /**
   * Takes a section of another task, of which only the keys with a local routing hash count. Either
   * {@link #finishImport} follows, or {@link #finishReplay} to read that task's runs in place.
   */
  public void importSection(Bytes section, IntPredicate isLocalHash) {
    hasUnloggedState = true;
    replay.setLocalHashes(isLocalHash);
    addSection(section, /* isImport= */ true);
  }

  /** Returns whether an import keeps {@code key}. The runs of the imported task have others too. */
  public boolean isImportedKey(Text key) {
    return replay.isImportedKey(key);
  }

  /** Drops the record of the changes, which only the next snapshot pass will store. */
  public void discardChanges() {
    writeChanges();
    store.getWriter().forgetNames();
    store.changes.finishSection().run();
    hasUnloggedState = true;
    limitUnloggedState();
  }

  /** Copies the runs of the task whose sections were imported, and then applies its tail. */
  public CompletableFuture<Void> finishImport() {
    return replay.finishImport(/* mayShareRuns= */ false);
  }

  /**
   * Like {@link #finishImport}, but shares the runs where that is possible. No other task may have
   * state of the same keys for this one, and that task must remain as a retired task.
   */
  public CompletableFuture<Void> finishSharedImport() {
    return replay.finishImport(/* mayShareRuns= */ true);
  }

  /** Adds entries that belong to no key in memory. The next step awaits the capacity. */
  void addImportedFlush(RunWriter run) {
    startRuns();
    throttle.pause(runHeapBytes);
    lastFlushNumber = getRuns().addFlush(run);
    updateStatistics();
  }

  /** Shares the runs of a store that is only read, including the flushes that it cannot store. */
  void inheritUnstoredRuns(RunStore parent, HashRange hashes) {
    getRuns().inheritRuns(parent.takeManifest().bytes(), hashes);
    startRuns();
    lastFlushNumber = getRuns().inheritFlushes(parent, hashes);
    hasUnloggedState = true;
    updateStatistics();
  }

  StateReplay getReplay() {
    return replay;
  }

  RunSettings getRunSettings() {
    return context.settings();
  }

  /** See {@link RunStore#getInheritedIndexes}. */
  public Map<LogId, Long> getInheritedIndexes() {
    return getRuns().getInheritedIndexes();
  }

  /** Opens the restored runs and applies the tail. It must precede any use of the state. */
  public void finishReplay() {
    BooleanSupplier step = replay.beginRestore();
    boolean hasMoreSteps = true;
    while (hasMoreSteps) {
      hasMoreSteps = step.getAsBoolean();
    }
    beginOwnership();
  }

  /** Like {@link #finishReplay}, but a tail that exceeds the memory waits for its flushes. */
  public CompletableFuture<Void> finishReplayInSteps() {
    BooleanSupplier step = replay.beginRestore();
    // A key that is evicted and changed again is flushed again.
    throttle.setMaxUnstoredBytes(
        2 * replay.getRestoredBytes() + memory.getLimitBytes() / UNLOGGED_DIVISOR);
    return runSteps(step).thenRun(this::beginOwnership);
  }

  private void beginOwnership() {
    throttle.setMaxUnstoredBytes(0);
    warmer.startIfUseful();
    store.changes.finishSection().run();
    startRuns();
    updateStatistics();
    // The tail stays in the log, so it counts toward the next flush.
    schedule.recordChanges(replay.takeRestoredBytes());
  }

  /** Records that the log has sections of an earlier format, which a pass must replace. */
  void markConverted() {
    hasUnloggedState = true;
  }

  private void addSection(Bytes section, boolean isImport) {
    replay.addSection(section, isImport);
    if (replay.hasStoredRuns() && !mayBlock) {
      // The loop permits blocking only from its next action on, so the replay waits for that.
      mayBlock = true;
      context.loop().permitBlocking();
      throttle.pause(runHeapBytes);
      context.loop().execute(this::handleRunChange);
    }
  }

  private Bytes writeChanges() {
    Bytes changes = store.getWriter().writeChanges();
    // Hundreds of tasks must not each keep a buffer that is larger than their state.
    long usedBytes = store.getUsedBytes();
    long smallBytes =
        store.account.isNodeUnderPressure()
            ? Math.min(RETAINED_BUFFER_BYTES, usedBytes / 4)
            : RETAINED_BUFFER_BYTES;
    store.getWriter().trimBuffer(Math.max(smallBytes, usedBytes / RETAINED_BUFFER_DIVISOR));
    return changes;
  }

  private void startRuns() {
    if (runAccess == RunAccess.WRITABLE) {
      runAccess = RunAccess.WRITING;
      getRuns().start();
    }
  }

  /**
   * Returns whether a manifest may be logged before the last flush is stored. On full disks, that
   * flush waits for the space that a manifest with the latest merges frees.
   */
  private boolean mayOmitFlush() {
    return !hasUnloggedState && !areMergesHeld && getRuns().hasStoredRuns();
  }

  private boolean isManifestDue() {
    return (getRuns().hasNewManifest() || (pass == Pass.NONE && check.hasUnloggedResult()))
        && !check.hasUncheckedFlush()
        && (pass == Pass.STORING || (!hasUnloggedState && !areMergesHeld));
  }

  void flushKeys() {
    store.getWriter().markFlushed();
    evictor.recordUse(store.getWriter().getSelectedSlots());
    schedule.recordFlush();
    evictor.recordFlush();
    passFlushBytes = 0;
    if (cache.getDirtySlots().isEmpty()) {
      return;
    }
    startRuns();
    KeyFlusher flusher =
        new KeyFlusher(cache, store.getTable(), columns, context.settings().pageBytes());
    RunWriter run = flusher.writeRun();
    long previousBytes = getRuns().getStatistics().flushedBytes();
    getRuns().limitMemory(memory.getAllowanceBytes());
    lastFlushNumber = getRuns().addFlush(run);
    updateStatistics();
    passFlushBytes =
        meter.getStatistics().flushedBytes()
            - previousBytes
            + schedule.weighRewrittenHeads(flusher.getRewrittenHeadBytes());
  }

  private StateSection.Root createRoot(ManifestSnapshot manifest) {
    StoredKeys stored = cache.getStoredKeys();
    return new StateSection.Root(
        stored.ids().getNames(),
        cache.listCountingKeys(),
        stored.conversions().encode(),
        check.takeCheckedOperationId(),
        manifest.bytes());
  }

  private void handleRunChange() {
    updateStatistics();
    if (!getRuns().isBacklogged()) {
      throttle.resume();
    }
  }

  private void updateStatistics() {
    if (getRuns().hasStoredRuns()) {
      context.loop().permitBlocking();
    }
    RunStatistics statistics = getRuns().getStatistics();
    meter.update(cache.getStoredKeys(), statistics, context.loop().nowNanos());
    store.account.addBytes(statistics.heapBytes() - runHeapBytes);
    runHeapBytes = statistics.heapBytes();
  }
}
