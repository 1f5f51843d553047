package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.IdleTimer;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.TwoInputOperator;
import dev.gtflow.api.state.RowState;
import java.time.Duration;
import java.util.Optional;

/** Runs a join, and retires each truck that is parked and has had no line for a timeout. */
final class RetiringJoin<T> implements TwoInputOperator<T, Plan> {
  /** 1 if the last joined event had ignition 0. */
  private enum Status {
    IS_PARKED
  }

  private final KeyedContext<Text> context;
  private final Emitter<TruckUpdate> updates;
  private final RowState<Status> status;
  private final IdleTimer idleTimer;
  private final Join<T> join;

  RetiringJoin(KeyedContext<Text> context, Join.Factory<T> joinFactory, Duration timeout) {
    this.context = context;
    updates = context.getEmitter(TruckUpdate.OUTPUT);
    status = context.getRowState("status", Status.class);
    idleTimer = context.getIdleTimer("retirement", timeout, this::retireIfParked);
    join = joinFactory.createJoin(context, this::emitEvent);
  }

  @Override
  public void processFirst(T event) {
    join.processFirst(event);
    restartTimerIfParked();
  }

  @Override
  public void prefetchFirst(T event) {
    join.prefetchFirst(event);
  }

  @Override
  public void processSecond(Plan plan) {
    join.processSecond(plan);
    restartTimerIfParked();
  }

  @Override
  public void onResume() {
    join.onResume();
    restartTimerIfParked();
  }

  private void emitEvent(JoinedEvent joined) {
    status.set(Status.IS_PARKED, joined.event().ignition() ? 0 : 1);
    updates.emit(new TruckUpdate(joined.event().truckId(), Optional.of(joined)));
  }

  private void restartTimerIfParked() {
    if (status.get(Status.IS_PARKED) == 1) {
      idleTimer.restart();
    }
  }

  private void retireIfParked() {
    if (status.get(Status.IS_PARKED) == 1 && !join.hasWaitingEvents()) {
      status.clear();
      join.deleteTruck();
      updates.emit(new TruckUpdate(context.getKey(), Optional.empty()));
    }
  }
}
