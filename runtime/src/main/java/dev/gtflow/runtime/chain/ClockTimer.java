package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.KeyedTimer;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.env.ClusterClock;
import dev.gtflow.runtime.state.TimerColumn;
import java.util.function.LongConsumer;

/**
 * A timer in the cluster's time. One that is set while that time is provisional moves with a later
 * step forward, so that a slow clock on one server cannot make it fire early. In a task that never
 * reads the clock, a deadline is a time of day, and stays.
 */
final class ClockTimer implements KeyedTimer {
  /**
   * @param deadlineMillis the deadline that the job set, which its callback gets
   * @param clockOffsetMillis the clock's offset at that time
   * @param queuedMillis the deadline in the column. Another one shows that this record is obsolete
   */
  private record ProvisionalDeadline(
      long deadlineMillis, long clockOffsetMillis, long queuedMillis) {}

  private static final Codec<ProvisionalDeadline> CODEC =
      Codecs.ofRecord(ProvisionalDeadline.class);

  private final Invocation invocation;
  private final TimerColumn column;
  private final ValueState<ProvisionalDeadline> provisional;

  private final ClusterClock clock;
  private final LongConsumer callback;

  ClockTimer(Invocation invocation, String columnName, ClusterClock clock, LongConsumer callback) {
    this.invocation = invocation;
    this.clock = clock;
    this.callback = callback;
    column = invocation.store.createTimers(columnName);
    provisional =
        invocation.store.getInternalColumns().createValue(columnName + "#provisional", CODEC);
  }

  TimerColumn getColumn() {
    return column;
  }

  /** Runs the callback for the selected key, whose deadline has passed, or postpones it. */
  void fireOrPostpone(long queuedMillis) {
    ProvisionalDeadline stored = provisional.get();
    provisional.clear();
    if (stored == null || stored.queuedMillis != queuedMillis) {
      callback.accept(queuedMillis);
      return;
    }
    long dueMillis =
        stored.deadlineMillis + Math.max(0, clock.getOffsetMillis() - stored.clockOffsetMillis);
    if (dueMillis > queuedMillis) {
      column.set(dueMillis);
      provisional.set(
          new ProvisionalDeadline(stored.deadlineMillis, stored.clockOffsetMillis, dueMillis));
    } else {
      invocation.hasExposedClock = true;
      callback.accept(stored.deadlineMillis);
    }
  }

  @Override
  public void set(long timeMillis) {
    column.set(timeMillis);
    if (invocation.hasExposedClock && clock.isProvisional()) {
      provisional.set(new ProvisionalDeadline(timeMillis, clock.getOffsetMillis(), timeMillis));
    } else {
      provisional.clear();
    }
  }

  @Override
  public void cancel() {
    column.cancel();
    provisional.clear();
  }

  @Override
  public boolean isSet() {
    return column.isSet();
  }

  @Override
  public long getTimeMillis() {
    return column.getTimeMillis();
  }
}
