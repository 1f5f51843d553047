package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.RunContext;
import dev.gtflow.runtime.run.RunStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Loads the sections of a task's own log, or of other tasks' logs, into a store. */
final class StateReplay {
  private final KeyedStore store;
  private final ColumnSet columns;
  private final RunContext context;
  private LogTail tail;
  private IntPredicate isLocalHash = hash -> true;

  StateReplay(KeyedStore store, ColumnSet columns, RunContext context) {
    this.store = store;
    this.columns = columns;
    this.context = context;
    tail = new LogTail(store.account);
  }

  /** Sets the routing hashes of the keys that an import keeps. */
  void setLocalHashes(IntPredicate isLocal) {
    isLocalHash = isLocal;
  }

  boolean isImportedKey(Text key) {
    return key.equals(SharedColumn.KEY)
        || (!InternalColumns.isTaskLocalKey(key)
            && isLocalHash.test(
                Partitioner.computeRoutingHash(key.getArray(), key.getOffset(), key.getLength())));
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

  /** Copies the runs of the task whose sections were added, and then applies its tail. */
  CompletableFuture<Void> finishImport() {
    LogTail imported = takeTail();
    return imported
        .findRoot()
        .map(root -> copyRuns(openRuns(root, root.columnNames())))
        .orElse(CompletableFuture.completedFuture(null))
        .thenRun(() -> applyTail(imported, /* isImport= */ true));
  }

  /** Makes the runs of the added sections the store's own, and applies their tail. */
  void finishRestore() {
    LogTail restored = takeTail();
    Optional<StateSection.Root> root = restored.findRoot();
    if (root.isPresent()) {
      List<String> names =
          ColumnIds.retireNames(
              root.get().columnNames(), store.getInternalColumns()::isRemovedColumn);
      // This fails for a state that the job lacks, before any of its keys is loaded.
      names.forEach(store.getReader()::resolveStoredColumn);
      store.cache.beginRestore(openRuns(root.get(), names));
    }
    applyTail(restored, /* isImport= */ false);
    store.getWriter().forgetRows();
    if (root.isPresent()) {
      store.cache.finishRestore(restored.getKeyCount());
      columns.setTotals(restored.getTotals());
      store.cache.loadKeys(
          root.get().pinnedKeys().stream().map(key -> Text.wrap(key, 0, key.length)).toList());
    }
    for (IdleTimerColumn column : store.getIdleTimers()) {
      IntStream.range(0, store.getTable().getSlotLimit()).forEach(column::enqueueSlot);
    }
  }

  private CompletableFuture<Void> copyRuns(StoredKeys source) {
    return source
        .runs()
        .getRange()
        .intersect(store.cache.getStoredKeys().runs().getRange())
        .map(hashes -> new RunImport(store, store.getLog(), source, hashes).importEntries())
        .orElse(CompletableFuture.completedFuture(null))
        .whenComplete((ignored, failure) -> source.runs().close());
  }

  private LogTail takeTail() {
    LogTail taken = tail;
    tail = new LogTail(store.account);
    return taken;
  }

  private void applyTail(LogTail taken, boolean isImport) {
    taken.takeChanges(changes -> applyChanges(changes, /* isEarlierFormat= */ false, isImport));
    store.getReader().finishReplay();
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

  private StoredKeys openRuns(StateSection.Root root, List<String> columnNames) {
    return new StoredKeys(RunStore.restore(context, root.manifest()), new ColumnIds(columnNames));
  }
}
