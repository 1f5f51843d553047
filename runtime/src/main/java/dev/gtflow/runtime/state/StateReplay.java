package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.RunContext;
import dev.gtflow.runtime.run.RunStore;
import dev.gtflow.runtime.state.format.ColumnIds;
import dev.gtflow.runtime.state.format.Conversions;
import dev.gtflow.runtime.state.format.LogTail;
import dev.gtflow.runtime.state.format.ReservedKeys;
import dev.gtflow.runtime.state.format.StateSection;
import dev.gtflow.runtime.state.format.StoredKeys;
import dev.gtflow.runtime.state.memory.MemoryAccount;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Loads the sections of a task's own log, or of other tasks' logs, into a store. */
final class StateReplay {
  /** What a blind replay cannot count itself. See {@link StateSection} for the components. */
  record Counts(long keyCount, Map<String, Long> totals, List<byte[]> countingKeys) {}

  private final KeyedStore store;
  private final ColumnSet columns;
  private final RunContext context;

  /** Separate from the store's, whose growth in a replay is then that of its keys. */
  private final MemoryAccount tailAccount;

  private LogTail tail;
  private long restoredBytes;
  private long checkedOperationId = BackgroundCheck.NO_OPERATION;
  private IntPredicate isLocalHash = hash -> true;

  StateReplay(KeyedStore store, ColumnSet columns, RunContext context) {
    this.store = store;
    this.columns = columns;
    this.context = context;
    tailAccount = new MemoryAccount(store.getNodeMemory());
    tail = new LogTail(tailAccount);
  }

  void close() {
    tailAccount.close();
  }

  /** Sets the routing hashes of the keys that an import keeps. */
  void setLocalHashes(IntPredicate isLocal) {
    isLocalHash = isLocal;
  }

  IntPredicate getLocalHashes() {
    return isLocalHash;
  }

  boolean isImportedKey(Text key) {
    return ReservedKeys.isReserved(key)
        ? ReservedKeys.isReplicated(key)
        : isLocalHash.test(
            Partitioner.computeRoutingHash(key.getArray(), key.getOffset(), key.getLength()));
  }

  /** Returns whether the last manifest names runs whose reads block. */
  boolean hasStoredRuns() {
    return tail.hasStoredRuns();
  }

  void addSection(Bytes section, boolean isImport) {
    tail.addSection(
        section,
        (changes, isEarlierFormat) -> {
          store.getLog().markConverted();
          applyChanges(changes, isEarlierFormat, isImport);
        });
  }

  /** See {@link StateLog#finishSharedImport}. */
  CompletableFuture<Void> finishImport(boolean mayShareRuns) {
    LogTail imported = takeTail();
    StateSection.Root root = imported.findRoot().orElse(null);
    if (root == null) {
      return importTail(imported);
    }
    StoredKeys source =
        new StoredKeys(
            RunStore.restore(context, root.manifest()),
            new ColumnIds(root.columnNames()),
            Conversions.decode(root.conversions()));
    RunSharing sharing = new RunSharing(store, source, context.settings());
    CompletableFuture<Void> finished =
        mayShareRuns
                && imported.hasStoredRuns()
                && sharing.isPossible(root.columnNames(), columns)
                && store
                    .cache
                    .getStoredKeys()
                    .tryAdopt(resolveColumns(root), source.conversions().getSteps())
            ? shareRuns(sharing, root, imported)
            : copyRuns(source).thenCompose(copied -> importTail(imported));
    return finished.whenComplete((ignored, failure) -> source.runs().close());
  }

  /**
   * Makes the runs of the added sections the store's own. The result applies one section of their
   * tail, and returns false when the restore has ended.
   */
  BooleanSupplier beginRestore() {
    LogTail restored = takeTail();
    Optional<StateSection.Root> root = restored.findRoot();
    root.ifPresent(
        present ->
            store.cache.beginRestore(
                new StoredKeys(
                    RunStore.restore(context, present.manifest()),
                    new ColumnIds(resolveColumns(present)),
                    Conversions.decode(present.conversions()))));
    restoredBytes += restored.sumChangeBytes();
    checkedOperationId =
        root.map(StateSection.Root::checkedOperationId).orElse(BackgroundCheck.NO_OPERATION);
    return () -> {
      boolean hasApplied = tryApplyOldestChanges(restored, /* isImport= */ false);
      if (!hasApplied) {
        finishRestore(restored, root);
      }
      return hasApplied;
    };
  }

  /** Returns whether the check of an upgrade has covered the restored manifest. */
  boolean isCheckedBy(long operationId) {
    return operationId != BackgroundCheck.NO_OPERATION && operationId == checkedOperationId;
  }

  long getRestoredBytes() {
    return restoredBytes;
  }

  /** Returns the size of the tails that were restored since the last call. */
  long takeRestoredBytes() {
    long byteCount = restoredBytes;
    restoredBytes = 0;
    return byteCount;
  }

  private void finishRestore(LogTail restored, Optional<StateSection.Root> root) {
    store.getWriter().forgetRows();
    root.ifPresent(
        present ->
            finishBlindReplay(
                new Counts(restored.getKeyCount(), restored.getTotals(), present.countingKeys()),
                key -> true));
    for (IdleTimerColumn column : store.getIdleTimers()) {
      IntStream.range(0, store.getTable().getSlotLimit()).forEach(column::enqueueSlot);
    }
  }

  private CompletableFuture<Void> copyRuns(StoredKeys source) {
    return source
        .runs()
        .getRange()
        .intersect(store.cache.getStoredKeys().runs().getRange())
        .map(hashes -> new RunImport(store, store.getLog(), source).importEntries(hashes))
        .orElse(CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> shareRuns(
      RunSharing sharing, StateSection.Root root, LogTail imported) {
    store.getLog().getRuns().inheritRuns(root.manifest(), sharing.getSharedHashes());
    return sharing
        .copyUnsharedKeys()
        .thenCompose(
            unused ->
                replayOnSharedRuns(
                    sharing,
                    new Counts(imported.getKeyCount(), imported.getTotals(), root.countingKeys()),
                    () -> sharing.copyTaskKeys().thenCompose(copied -> importTail(imported))));
  }

  /** Adds a parent's share of {@code counts}, and applies what its runs lack by {@code replay}. */
  CompletableFuture<Void> replayOnSharedRuns(
      RunSharing sharing, Counts counts, Supplier<CompletableFuture<Void>> replay) {
    long keyCount = store.cache.getKeyCount() + sharing.estimateShare(counts.keyCount);
    Map<String, Long> totals = columns.getTotals();
    counts.totals.forEach(
        (name, total) -> totals.merge(name, sharing.estimateShare(total), Long::sum));
    store.cache.beginRestore(store.cache.getStoredKeys());
    return replay
        .get()
        .thenRun(
            () ->
                finishBlindReplay(
                    new Counts(keyCount, totals, counts.countingKeys), this::isImportedKey));
  }

  private List<String> resolveColumns(StateSection.Root root) {
    List<String> names =
        ColumnIds.retireNames(root.columnNames(), store.getInternalColumns()::isRemovedColumn);
    // This fails for a state that the job lacks, before any of its keys is loaded.
    names.stream()
        .filter(name -> !ColumnIds.isRetired(name))
        .forEach(store.getReader()::resolveStoredColumn);
    return names;
  }

  private void finishBlindReplay(Counts counts, Predicate<Text> isLocalKey) {
    store.cache.finishRestore(counts.keyCount);
    columns.setTotals(counts.totals);
    store.cache.loadKeys(
        counts.countingKeys.stream()
            .map(key -> Text.wrap(key, 0, key.length))
            .filter(isLocalKey)
            .toList());
  }

  private LogTail takeTail() {
    LogTail taken = tail;
    tail = new LogTail(tailAccount);
    return taken;
  }

  private CompletableFuture<Void> importTail(LogTail imported) {
    return store.getLog().runSteps(() -> tryApplyOldestChanges(imported, /* isImport= */ true));
  }

  private boolean tryApplyOldestChanges(LogTail taken, boolean isImport) {
    Optional<Bytes> oldest = taken.takeOldestChanges();
    oldest.ifPresentOrElse(
        changes -> applyChanges(changes, /* isEarlierFormat= */ false, isImport),
        store.getReader()::finishReplay);
    return oldest.isPresent();
  }

  private void applyChanges(Bytes changes, boolean isEarlierFormat, boolean isImport) {
    store
        .getReader()
        .readChanges(
            changes,
            isEarlierFormat,
            isImport,
            isImport ? this::isImportedKey : key -> true,
            store.getLog()::limitUnloggedState);
  }
}
