package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.eventtime.WindowResults;
import dev.gtflow.runtime.state.KeyScan;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.SharedColumn;
import java.util.Collection;
import java.util.List;

/** Remembers which results of a task's windows and timers precede an allowed change of keys. */
final class Regroupings {
  static final String COLUMN_NAME = "#window-regroupings";

  /** Format level 3 stored samples of keys and hashes of window definitions. */
  private static final List<String> OBSOLETE_COLUMN_NAMES =
      List.of("#key-samples", "#window-definitions");

  private final KeyedStore store;

  /** For each allowed change of keys, the latest end of the windows that were open. */
  private final SharedColumn regroupings;

  private final List<SharedColumn> obsoleteColumns;
  private final List<WindowResults> windowResults;

  Regroupings(KeyedStore store, Collection<Object> operators) {
    this.store = store;
    regroupings = store.getInternalColumns().createSharedEntries(COLUMN_NAME);
    obsoleteColumns = createObsoleteColumns(store);
    windowResults =
        operators.stream()
            .filter(WindowResults.class::isInstance)
            .map(WindowResults.class::cast)
            .toList();
  }

  /** Lets {@code store} restore the checkpoints of format level 3. */
  static List<SharedColumn> createObsoleteColumns(KeyedStore store) {
    return OBSOLETE_COLUMN_NAMES.stream()
        .map(store.getInternalColumns()::createSharedEntries)
        .toList();
  }

  /** {@code regroupingId} identifies the last upgrade that allowed a regrouping, or is 0. */
  void finishRestore(long regroupingId, Invocation invocation) {
    obsoleteColumns.forEach(column -> column.copyEntries().keySet().forEach(column::discardEntry));
    if (tryAddRegroupingId(regroupingId)) {
      recordRegrouping();
    }
    markObsoleteResults(invocation);
  }

  /** Returns whether the state precedes the allowed regrouping {@code id}, which is 0 for none. */
  private boolean tryAddRegroupingId(long id) {
    Text name = Text.of("upgrade-" + id);
    boolean isNew =
        id != 0 && !windowResults.isEmpty() && !regroupings.copyEntries().containsKey(name);

    if (isNew) {
      regroupings.setEntry(name, Long.MIN_VALUE);
    }
    return isNew;
  }

  /** Records that the keys of the open windows may no longer be those of their records. */
  private void recordRegrouping() {
    long endMillis = Long.MIN_VALUE;
    for (KeyScan scan = new KeyScan(store); scan.trySelectNextKey(); ) {
      for (WindowResults results : windowResults) {
        endMillis = Math.max(endMillis, results.computeLastEndMillis());
      }
    }
    // The value is also the name, so that an import keeps that of every predecessor.
    regroupings.setEntry(Text.of(Long.toString(endMillis)), endMillis);
  }

  /**
   * Lets later stages accept the results of the windows and timers that a regrouping has affected.
   */
  private void markObsoleteResults(Invocation invocation) {
    long endMillis = regroupings.copyEntries().values().stream().reduce(Long.MIN_VALUE, Math::max);
    if (endMillis != Long.MIN_VALUE) {
      windowResults.forEach(
          results ->
              results.acceptRegrouping(
                  endMillis, invocation::markKeyObsolete, invocation::isKeyObsolete));
    }
  }
}
