package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.eventtime.EventWindowOperator;
import dev.gtflow.api.internal.eventtime.WindowResults;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.Window;
import dev.gtflow.runtime.state.KeyScan;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.SharedColumn;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks a task's open event-time windows against the definitions of an upgrade. The windows show
 * neither their hop nor an earlier allowed change, so the definitions are checkpointed too.
 */
final class WindowDefinitions {
  static final String COLUMN_NAME = "#window-definitions";
  static final String REGROUPINGS_COLUMN_NAME = "#window-regroupings";

  private final KeyedStore store;

  /** By stage name, the result of {@link #computeFingerprint}. */
  private final SharedColumn entries;

  /** For each allowed change of keys, the latest end of the windows that were open. */
  private final SharedColumn regroupings;

  private final Map<Text, EventWindowOperator<?, ?, ?, ?>> operatorsByStage = new LinkedHashMap<>();
  private final List<WindowResults> windowResults = new ArrayList<>();
  private boolean isStored;

  WindowDefinitions(KeyedStore store, Map<String, Object> allOperatorsByStage) {
    this.store = store;
    entries = store.getInternalColumns().createSharedEntries(COLUMN_NAME);
    regroupings = store.getInternalColumns().createSharedEntries(REGROUPINGS_COLUMN_NAME);
    allOperatorsByStage.forEach(
        (stageName, operator) -> {
          if (operator instanceof EventWindowOperator<?, ?, ?, ?> windowOperator) {
            operatorsByStage.put(Text.of(stageName), windowOperator);
          }
          if (operator instanceof WindowResults results) {
            windowResults.add(results);
          }
        });
  }

  /** Drops the restored definitions of other tasks' stages, which would become outdated. */
  void discardForeignEntries() {
    entries.copyEntries().keySet().stream()
        .filter(stageName -> !operatorsByStage.containsKey(stageName))
        .forEach(entries::discardEntry);
  }

  /** Replaces the restored definitions once the cluster is finalized. No key may be active. */
  void storeIfWritable() {
    if (!isStored && store.getInternalColumns().isWritable()) {
      isStored = true;
      operatorsByStage.forEach(
          (stageName, operator) ->
              entries.setEntry(stageName, computeFingerprint(operator.getWindows())));
    }
  }

  /** Returns whether the state precedes the allowed regrouping {@code id}, which is 0 for none. */
  boolean tryAddRegroupingId(long id) {
    Text name = Text.of("upgrade-" + id);
    boolean isNew =
        id != 0
            && !windowResults.isEmpty()
            && store.getInternalColumns().isWritable()
            && !regroupings.copyEntries().containsKey(name);
    if (isNew) {
      regroupings.setEntry(name, Long.MIN_VALUE);
    }
    return isNew;
  }

  /** Records that the keys of the open windows may no longer be those of their records. */
  void recordRegrouping() {
    if (windowResults.isEmpty()) {
      return;
    }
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
  void markObsoleteResults(Invocation invocation) {
    long endMillis = regroupings.copyEntries().values().stream().reduce(Long.MIN_VALUE, Math::max);
    if (endMillis != Long.MIN_VALUE) {
      windowResults.forEach(
          results ->
              results.acceptRegrouping(
                  endMillis, invocation::markKeyObsolete, invocation::isKeyObsolete));
    }
  }

  /** Describes a restored window whose records would now get other windows. */
  Optional<String> findChange() {
    Map<Text, Long> fingerprints = entries.copyEntries();
    return operatorsByStage.entrySet().stream()
        .flatMap(
            stage ->
                findChange(stage.getKey(), stage.getValue(), fingerprints.get(stage.getKey()))
                    .stream())
        .findFirst();
  }

  private Optional<String> findChange(
      Text stageName, EventWindowOperator<?, ?, ?, ?> operator, @Nullable Long oldFingerprint) {
    EventWindows windows = operator.getWindows();
    long fingerprint = computeFingerprint(windows);
    if (oldFingerprint != null && oldFingerprint == fingerprint) {
      return Optional.empty();
    }
    boolean hasOtherOverlap =
        oldFingerprint != null && oldFingerprint.intValue() != (int) fingerprint;
    Predicate<Window> isChanged =
        window ->
            hasOtherOverlap
                || windows.getStartMillis(window.startMillis()) != window.startMillis()
                || windows.getEndMillis(window.startMillis()) != window.endMillis();
    for (KeyScan scan = new KeyScan(store); scan.trySelectNextKey(); ) {
      Optional<Window> changed = operator.listOpenWindows().stream().filter(isChanged).findFirst();
      if (changed.isPresent()) {
        scan.close();
        return Optional.of(
            "stage \"%s\" has an open window from %s to %s, whose records now get other windows"
                .formatted(
                    stageName,
                    Instant.ofEpochMilli(changed.get().startMillis()),
                    Instant.ofEpochMilli(changed.get().endMillis())));
      }
    }
    return Optional.empty();
  }

  /** Hashes the definition into the high half, and the overlap of two windows into the low half. */
  private static long computeFingerprint(EventWindows windows) {
    long startMillis = windows.getStartMillis(0);
    long overlapMillis =
        windows.getEndMillis(startMillis) - windows.getNextStartMillis(startMillis);
    return ((long) windows.toString().hashCode() << Integer.SIZE)
        | Integer.toUnsignedLong(Long.hashCode(overlapMillis));
  }
}
