package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.RowState;
import java.util.Optional;

/**
 * Matches each event with the plan that it names. If that plan has not arrived, the event and the
 * truck's later events wait, so the result does not depend on how the two inputs interleave.
 */
final class PlanJoin implements Join<Event> {
  /** The highest plan that the truck's events have used. */
  private enum ActivePlan {
    PLAN_ID,
    MIN_LAT,
    MIN_LON,
    MAX_LAT,
    MAX_LON
  }

  private final KeyedContext<Text> context;
  private final RowState<ActivePlan> activePlan;
  private final MapState<Long, Plan> futurePlans;
  private final ListState<Event> waitingEvents;
  private final Emitter<JoinedEvent> joinedEvents;

  PlanJoin(KeyedContext<Text> context, Emitter<JoinedEvent> joinedEvents) {
    this.context = context;
    this.joinedEvents = joinedEvents;
    activePlan = context.getRowState("active-plan", ActivePlan.class);
    futurePlans = context.getMapState("future-plans", Codecs.LONG, Plan.OUTPUT.codec());
    waitingEvents = context.getListState("waiting-events", Event.OUTPUT.codec());
  }

  @Override
  public void processFirst(Event event) {
    if (!waitingEvents.isEmpty() || !tryJoin(event)) {
      waitingEvents.add(event);
    }
  }

  @Override
  public void processSecond(Plan plan) {
    if (plan.planId() > activePlan.get(ActivePlan.PLAN_ID)
        && futurePlans.get(plan.planId()) == null) {
      futurePlans.put(plan.planId(), plan);
      onResume();
    }
  }

  @Override
  public void onResume() {
    for (Event event = waitingEvents.peekFirst();
        event != null && tryJoin(event);
        event = waitingEvents.peekFirst()) {
      waitingEvents.removeFirst();
      if (context.shouldYield()) {
        context.resumeLater();
        return;
      }
    }
  }

  @Override
  public boolean hasWaitingEvents() {
    return !waitingEvents.isEmpty();
  }

  @Override
  public void deleteTruck() {
    activePlan.clear();
    futurePlans.clear();
  }

  /** Emits the joined event, or returns false if its plan is missing. */
  private boolean tryJoin(Event event) {
    Optional<Tariff> newTariff = Optional.empty();
    if (event.planId() > activePlan.get(ActivePlan.PLAN_ID)) {
      newTariff = activatePlan(event.planId());
      if (newTariff.isEmpty()) {
        return false;
      }
    }
    long planId = event.planId() == activePlan.get(ActivePlan.PLAN_ID) ? event.planId() : 0;
    boolean offRoute = planId != 0 && isOutsideBox(event);
    joinedEvents.emit(new JoinedEvent(event, planId, offRoute, newTariff));
    return true;
  }

  /** Returns the plan's tariff, or nothing if the plan has not arrived. */
  private Optional<Tariff> activatePlan(long planId) {
    Plan plan = futurePlans.get(planId);
    if (plan == null) {
      return Optional.empty();
    }
    activePlan.set(ActivePlan.PLAN_ID, planId);
    activePlan.set(ActivePlan.MIN_LAT, plan.minLat());
    activePlan.set(ActivePlan.MIN_LON, plan.minLon());
    activePlan.set(ActivePlan.MAX_LAT, plan.maxLat());
    activePlan.set(ActivePlan.MAX_LON, plan.maxLon());
    futurePlans.remove(planId);
    return Optional.of(plan.tariff());
  }

  /** One comparison instead of four, since each is as unpredictable as the next truck. */
  private boolean isOutsideBox(Event event) {
    long margins =
        (event.lat() - activePlan.get(ActivePlan.MIN_LAT))
            | (activePlan.get(ActivePlan.MAX_LAT) - event.lat())
            | (event.lon() - activePlan.get(ActivePlan.MIN_LON))
            | (activePlan.get(ActivePlan.MAX_LON) - event.lon());
    return margins < 0;
  }
}
