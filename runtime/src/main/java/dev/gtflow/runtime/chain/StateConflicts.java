package dev.gtflow.runtime.chain;

import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.StateConflict;
import dev.gtflow.runtime.state.KeyScan;
import dev.gtflow.runtime.state.KeyedStore;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Decides the {@link StateConflict conflicts} of an upgrade by a task's restored state. */
final class StateConflicts {
  private StateConflicts() {}

  /** Throws a {@link StageFailure} for the first conflict whose state is in {@code store}. */
  static void checkConflicts(List<StateConflict> conflicts, ChainPlan chain, KeyedStore store) {
    for (StateConflict conflict : conflicts) {
      for (Stage stage : chain.stages()) {
        if (stage.name().equals(conflict.stageName())
            && conflict
                .keyHex()
                .map(keyHex -> hasState(store, stage, HexFormat.of().parseHex(keyHex)))
                .orElseGet(() -> hasAnyState(store, stage))) {
          throw StageFailure.createRefusal(conflict.reason(), conflict.remedy());
        }
      }
    }
  }

  private static boolean hasState(KeyedStore store, Stage stage, byte[] key) {
    if (!store.hasState(key)) {
      return false;
    }
    store.selectKey(key, 0, key.length);
    return hasSelectedState(store, stage);
  }

  private static boolean hasAnyState(KeyedStore store, Stage stage) {
    for (KeyScan scan = new KeyScan(store); scan.trySelectNextKey(); ) {
      if (hasSelectedState(store, stage)) {
        scan.close();
        return true;
      }
    }
    return false;
  }

  /** Counts of records are statistics, on which no result depends. */
  private static boolean hasSelectedState(KeyedStore store, Stage stage) {
    return Stream.concat(
            Stream.of(StateNames.ofTimers(stage)),
            stage.states().stream()
                .filter(state -> state.kind() != StateSpec.Kind.RECORD_COUNT)
                .map(state -> StateNames.ofState(stage, state.name())))
        .anyMatch(
            name -> {
              AtomicBoolean hasEntry = new AtomicBoolean();
              store.getAccessor(name).scanner().accept(entry -> hasEntry.set(true));
              return hasEntry.get();
            });
  }
}
