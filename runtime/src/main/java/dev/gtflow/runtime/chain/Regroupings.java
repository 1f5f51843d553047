package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.eventtime.WindowResults;
import dev.gtflow.runtime.state.KeyScan;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.TaskMap;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Remembers which results of a task's windows and timers precede an allowed change of keys. */
public final class Regroupings {
  private final KeyedStore store;

  /** For each allowed change of keys, the latest end of the windows that were open. */
  private final TaskMap<String> regroupings;

  private final List<WindowResults> windowResults;

  Regroupings(KeyedStore store, Collection<Object> operators) {
    this.store = store;
    regroupings = getMap(store);
    windowResults =
        operators.stream()
            .filter(WindowResults.class::isInstance)
            .map(WindowResults.class::cast)
            .toList();
  }

  /**
   * Returns the regroupings of a task. The first call must precede the restore of {@code store}.
   */
  public static TaskMap<String> getMap(KeyedStore store) {
    return store.getInternalColumns().getTaskMap("#window-regroupings", Codecs.STRING);
  }

  /** {@code regroupingId} identifies the last upgrade that allowed a regrouping, or is 0. */
  void finishRestore(long regroupingId, Invocation invocation) {

    if (tryAddRegroupingId(regroupingId)) {
      recordRegrouping();
    }
    markObsoleteResults(invocation);
  }

  /** Returns whether the state precedes the allowed regrouping {@code id}, which is 0 for none. */
  private boolean tryAddRegroupingId(long id) {
    String key = "upgrade-" + id;
    boolean isNew = id != 0 && !windowResults.isEmpty() && !regroupings.containsKey(key);

    if (isNew) {
      regroupings.put(key, Long.MIN_VALUE);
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
    // The value is also the key, so that an import keeps that of every predecessor.
    regroupings.put(Long.toString(endMillis), endMillis);
  }

  /**
   * Lets later stages accept the results of the windows and timers that a regrouping has affected.
   */
  private void markObsoleteResults(Invocation invocation) {
    long endMillis =
        regroupings.listEntries().stream()
            .mapToLong(Map.Entry::getValue)
            .max()
            .orElse(Long.MIN_VALUE);
    if (endMillis != Long.MIN_VALUE) {
      windowResults.forEach(
          results ->
              results.acceptRegrouping(
                  endMillis, invocation::markKeyObsolete, invocation::isKeyObsolete));
    }
  }
}
