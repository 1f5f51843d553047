package dev.gtflow.runtime.state;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.runtime.run.read.EntryCursor;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link ValueCheck} of an upgrade while the old code still changes the state. It scans
 * all runs once, and each later flush before a manifest names it. Merges add no value, so a
 * manifest after the scan has only checked values, and the pause need check only the tail.
 */
public final class BackgroundCheck {
  /** The operation id of a manifest that no check covers. */
  static final long NO_OPERATION = 0;

  /** An upgrade that has not asked for this long has ended, unless the job is paused for it. */
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** So many batches take a few milliseconds, of the task's time slice of 20 ms. */
  private static final int SCAN_BATCHES_PER_STEP = 32;

  /** More, since an unchecked flush delays its manifest, and input waits when the tail is full. */
  private static final int FLUSH_BATCHES_PER_STEP = 256;

  /** The progress of one upgrade's check. */
  public enum Phase {
    /** This store has no check of that upgrade. */
    ABSENT,
    /** Stored values may have been replaced since, and must not refuse the upgrade. */
    AWAITING_FLUSH,
    SCANNING,
    /** Also the phase of a state that is so small that the pause checks it. */
    COMPLETE,
    REFUSED
  }

  /**
   * The answer to a poll.
   *
   * @param checkedBytes grows while the check advances
   * @param refusal what the new code has thrown, in {@link Phase#REFUSED}
   */
  public record Status(Phase phase, long checkedBytes, String refusal) {}

  private final KeyedStore store;
  private final EventLoop loop;

  private long operationId = NO_OPERATION;
  private Phase phase = Phase.ABSENT;
  private Supplier<List<ValueCheck.Target>> targetFactory = List::of;
  private @Nullable ValueCheck check;
  private @Nullable EntryCursor scan;
  private @Nullable EntryCursor flushScan;
  private long loggedOperationId = NO_OPERATION;
  private String refusal = "";
  private Cancellable lease = Cancellable.NONE;

  BackgroundCheck(KeyedStore store, EventLoop loop) {
    this.store = store;
    this.loop = loop;
  }

  /** Also renews the check's lease. */
  public Status pollStatus(long upgradeId) {
    if (upgradeId != operationId) {
      return new Status(InPlaceMigration.isLarge(store) ? Phase.ABSENT : Phase.COMPLETE, 0, "");
    }
    renewLease();
    return new Status(
        hasUnloggedResult() ? Phase.SCANNING : phase,
        check == null ? 0 : check.getCheckedBytes(),
        refusal);
  }

  /** Replaces the check of any other upgrade. {@code factory} runs in a step. */
  public void startCheck(long upgradeId, Supplier<List<ValueCheck.Target>> factory) {
    if (upgradeId != operationId) {
      close();
      operationId = upgradeId;
      targetFactory = factory;
      phase = Phase.AWAITING_FLUSH;
      renewLease();
    }
  }

  /** Runs job code of the new version, and returns whether work remains. It may block. */
  public boolean runStep() {
    if (scan == null && flushScan == null) {
      return false;
    }
    try {
      if (check == null) {
        check = new ValueCheck(store.cache.getStoredKeys(), targetFactory.get());
      }
      if (flushScan != null) {
        // A drained task runs no further step.
        int batchCount =
            store.getLog().areMergesHeld() ? Integer.MAX_VALUE : FLUSH_BATCHES_PER_STEP;
        flushScan = checkBatches(check, flushScan, batchCount) ? flushScan : null;
      } else if (!checkBatches(check, Objects.requireNonNull(scan), SCAN_BATCHES_PER_STEP)) {
        scan = null;
        phase = Phase.COMPLETE;
      }
    } catch (RuntimeException e) {
      // The new task would fail likewise, and this one's state is unaffected.
      dropScans();
      phase = Phase.REFUSED;
      refusal = e instanceof ValueRefusal ? String.valueOf(e.getMessage()) : e.toString();
    }
    return scan != null || flushScan != null;
  }

  boolean needsFlush() {
    return phase == Phase.AWAITING_FLUSH;
  }

  /** Follows each flush, whose run must still be in memory. */
  void recordFlush() {
    if (phase == Phase.AWAITING_FLUSH) {
      phase = Phase.SCANNING;
      scan = store.getLog().getRuns().openScan(store.getLog().getRuns().getRange());
    } else if (phase == Phase.SCANNING || phase == Phase.COMPLETE) {
      flushScan = store.getLog().getRuns().openFlushScan(store.getLog().getRuns().getRange());
    }
  }

  /** Returns whether the next manifest must wait. */
  boolean hasUncheckedFlush() {
    return flushScan != null;
  }

  /** Returns whether the last manifest lacks the check's result. */
  boolean hasUnloggedResult() {
    return phase == Phase.COMPLETE && loggedOperationId != operationId;
  }

  /** Returns the upgrade whose check covers the manifest that is being written. */
  long takeCheckedOperationId() {
    loggedOperationId = phase == Phase.COMPLETE ? operationId : NO_OPERATION;
    return loggedOperationId;
  }

  void close() {
    lease.cancel();
    dropScans();
    operationId = NO_OPERATION;
    loggedOperationId = NO_OPERATION;
    phase = Phase.ABSENT;
    refusal = "";
  }

  private static boolean checkBatches(ValueCheck check, EntryCursor cursor, int batchCount) {
    boolean hasEntries = true;
    for (int count = 0; hasEntries && count < batchCount; count++) {
      hasEntries = check.tryCheckEntries(cursor);
    }
    return hasEntries;
  }

  private void dropScans() {
    targetFactory = List::of;
    check = null;
    scan = null;
    flushScan = null;
  }

  private void renewLease() {
    lease.cancel();
    lease =
        loop.schedule(
            LEASE_NANOS,
            () -> {
              if (store.getLog().areMergesHeld()) {
                renewLease();
              } else {
                close();
              }
            });
  }
}
