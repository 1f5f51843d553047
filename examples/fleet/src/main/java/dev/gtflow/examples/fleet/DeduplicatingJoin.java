package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.state.RowState;

/**
 * Diverts retransmitted events before the join. It shares the join's stage, so that a retirement
 * deletes a truck's plans and remembered events atomically.
 */
final class DeduplicatingJoin implements Join<Reading> {
  /** The highest time of the truck's accepted events. */
  private enum Horizon {
    NEWEST_MS
  }

  private final PlanJoin join;
  private final long dedupMs;
  private final RowState<Horizon> horizon;
  private final RememberedEvents rememberedEvents;
  private final Emitter<Duplicate> duplicates;

  DeduplicatingJoin(
      KeyedContext<Text> context, PlanJoin join, RememberedEvents rememberedEvents, long dedupMs) {
    this.join = join;
    this.dedupMs = dedupMs;
    this.rememberedEvents = rememberedEvents;
    horizon = context.getRowState("horizon", Horizon.class);
    duplicates = context.getEmitter(Duplicate.OUTPUT);
  }

  @Override
  public void processFirst(Reading reading) {
    Event event = reading.event();
    long newestMs = horizon.get(Horizon.NEWEST_MS);
    if (event.timeMs() > newestMs) {
      horizon.set(Horizon.NEWEST_MS, event.timeMs());
      rememberedEvents.add(reading.computeId());
      rememberedEvents.expireBefore(event.timeMs() - dedupMs);
    } else if (event.timeMs() >= newestMs - dedupMs) {
      EventId id = reading.computeId();
      if (rememberedEvents.contains(id)) {
        duplicates.emit(new Duplicate(event.truckId(), event.seq(), event.timeMs()));
        return;
      }
      rememberedEvents.add(id);
    }
    join.processFirst(event);
  }

  @Override
  public void prefetchFirst(Reading reading) {
    long ageMs = horizon.get(Horizon.NEWEST_MS) - reading.event().timeMs();
    if (ageMs < 0) {
      rememberedEvents.prefetchOldest();
    } else if (ageMs <= dedupMs) {
      rememberedEvents.contains(reading.computeId());
    }
  }

  @Override
  public void processSecond(Plan plan) {
    join.processSecond(plan);
  }

  @Override
  public void onResume() {
    join.onResume();
  }

  @Override
  public boolean hasWaitingEvents() {
    return join.hasWaitingEvents();
  }

  @Override
  public void deleteTruck() {
    horizon.clear();
    rememberedEvents.clear();
    join.deleteTruck();
  }
}
