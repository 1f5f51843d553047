package dev.gtflow.runtime.chain;

import dev.gtflow.api.internal.operator.RestoreHandler;
import dev.gtflow.api.operator.Operator;
import dev.gtflow.runtime.state.KeyScan;
import dev.gtflow.runtime.state.KeyedStore;
import java.util.function.Consumer;

/** Passes each stored key to an operator's {@link RestoreHandler} after an upgrade, in steps. */
final class KeyUpdater {
  private static final int KEYS_PER_STEP = 256;

  private sealed interface Progress {}

  /** The store may not be restored yet, so it is unknown whether an earlier epoch has finished. */
  private record Unstarted(RestoreHandler handler) implements Progress {}

  private record Scanning(RestoreHandler handler, KeyScan scan) implements Progress {}

  private record Complete() implements Progress {}

  private final UpdatePass pass;
  private final KeyedStore store;
  private final Consumer<Runnable> callbackRunner;
  private Progress progress;
  private long unvisitedKeyCount;

  /** {@code callbackRunner} runs an invocation of the operator's stage for the selected key. */
  KeyUpdater(
      Operator operator, UpdatePass pass, KeyedStore store, Consumer<Runnable> callbackRunner) {
    this.pass = pass;
    this.store = store;
    this.callbackRunner = callbackRunner;
    progress =
        operator instanceof RestoreHandler handler && handler.mayNeedUpdates()
            ? new Unstarted(handler)
            : new Complete();
  }

  boolean isComplete() {
    return progress instanceof Complete;
  }

  /** Estimates the keys that {@link #updateKeys} has yet to visit; 0 only at its end. */
  long countPendingKeys() {
    return isComplete()
        ? 0
        : Math.max(1, progress instanceof Scanning ? unvisitedKeyCount : store.getKeyCount());
  }

  /** Runs one step, and returns whether more keys remain. */
  boolean updateKeys() {
    if (progress instanceof Unstarted unstarted) {
      progress =
          pass.isComplete() ? new Complete() : new Scanning(unstarted.handler, new KeyScan(store));
      unvisitedKeyCount = store.getKeyCount();
    }
    if (!(progress instanceof Scanning scanning)) {
      return false;
    }
    unvisitedKeyCount -= KEYS_PER_STEP;
    for (int count = 0; count < KEYS_PER_STEP; count++) {
      if (!scanning.scan.trySelectNextKey()) {
        progress = new Complete();
        pass.markComplete();
        return false;
      }
      byte[] key = store.copyCurrentKey();
      if (scanning.handler.needsUpdate(key)) {
        store.selectKey(key, 0, key.length);
        callbackRunner.accept(scanning.handler::updateRestoredKey);
      }
    }
    return true;
  }
}
