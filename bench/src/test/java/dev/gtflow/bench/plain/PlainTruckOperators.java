package dev.gtflow.bench.plain;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.TwoInputOperator;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.bench.check.OutputRecord.FuelTax;
import dev.gtflow.bench.check.OutputRecord.Segment;
import dev.gtflow.bench.plain.PlainFleetJob.Charge;
import dev.gtflow.bench.plain.PlainFleetJob.Event;
import dev.gtflow.bench.plain.PlainFleetJob.Plan;
import java.util.Optional;

/** The stages of {@link PlainFleetJob} that are keyed by truck. */
final class PlainTruckOperators {
  record JoinedEvent(Event event, Optional<Plan> plan) {}

  record Counters(long odometerM, long fuelMl, long segmentCount) {}

  record OpenSegment(Segment segment, String customerId, long rateCentsPerKm) {}

  static final Output<JoinedEvent> JOINED = Output.of("joined", JoinedEvent.class);
  static final Output<Segment> SEGMENTS = Output.of("segments", Segment.class);
  static final Output<FuelTax> FUEL_TAXES = Output.of("fuel-tax", FuelTax.class);

  private PlainTruckOperators() {}

  static final class Join implements TwoInputOperator<Event, Plan> {
    private final ValueState<Long> highestPlanId;
    private final MapState<Long, Plan> plans;
    private final ListState<Event> waitingEvents;
    private final Emitter<JoinedEvent> output;

    Join(KeyedContext<String> context) {
      highestPlanId = context.getValueState("highest", Codecs.LONG);
      plans = context.getMapState("plans", Codecs.LONG, PlainFleetJob.PLANS.codec());
      waitingEvents = context.getListState("waiting", PlainFleetJob.EVENTS.codec());
      output = context.getEmitter(JOINED);
    }

    @Override
    public void processFirst(Event event) {
      if (!waitingEvents.isEmpty() || !tryJoin(event)) {
        waitingEvents.add(event);
      }
    }

    @Override
    public void processSecond(Plan plan) {
      if (plan.planId() >= highestPlanId.getOrDefault(0L) && plans.get(plan.planId()) == null) {
        plans.put(plan.planId(), plan);
      }
      while (!waitingEvents.isEmpty() && tryJoin(requireNonNull(waitingEvents.peekFirst()))) {
        waitingEvents.removeFirst();
      }
    }

    private boolean tryJoin(Event event) {
      long highestId = highestPlanId.getOrDefault(0L);
      boolean needsPlan = event.planId() != 0 && event.planId() >= highestId;
      Plan plan = needsPlan ? plans.get(event.planId()) : null;
      if (needsPlan && plan == null) {
        return false;
      }
      if (event.planId() > highestId) {
        plans.remove(highestId);
        highestPlanId.set(event.planId());
      }
      output.emit(new JoinedEvent(event, Optional.ofNullable(plan)));
      return true;
    }
  }

  static final class Segmenter implements OneInputOperator<JoinedEvent> {
    private final long windowMs;
    private final ValueState<Counters> lastCounters;
    private final ValueState<OpenSegment> openSegment;
    private final Emitter<Segment> segments;
    private final Emitter<FuelTax> fuelTaxes;
    private final Emitter<Charge> charges;

    Segmenter(KeyedContext<String> context, long windowMs) {
      this.windowMs = windowMs;
      lastCounters = context.getValueState("counters", Codecs.ofRecord(Counters.class));
      openSegment = context.getValueState("segment", Codecs.ofRecord(OpenSegment.class));
      segments = context.getEmitter(SEGMENTS);
      fuelTaxes = context.getEmitter(FUEL_TAXES);
      charges = context.getEmitter(PlainFleetJob.CHARGES);
    }

    @Override
    public void process(JoinedEvent joined) {
      Event event = joined.event();
      Plan plan = joined.plan().orElse(null);
      long planId = plan == null ? 0 : plan.planId();
      long jurisdiction = findJurisdiction(event);
      Counters last = lastCounters.getOrDefault(new Counters(event.odometerM(), event.fuelMl(), 0));
      OpenSegment open = openSegment.get();
      if (open != null
          && (open.segment().jurisdiction() != jurisdiction
              || open.segment().planId() != planId
              || open.segment().startMs() / windowMs != event.timeMs() / windowMs)) {
        emitSegment(open);
        open = null;
      }
      if (open == null) {
        open =
            new OpenSegment(
                new Segment(
                    event.truckId(),
                    last.segmentCount() + 1,
                    event.seq(),
                    0,
                    0,
                    event.timeMs(),
                    0,
                    jurisdiction,
                    planId,
                    0,
                    0,
                    0,
                    0),
                plan == null ? "" : plan.customerId(),
                plan == null ? 0 : plan.rateCentsPerKm());
      }
      open =
          new OpenSegment(
              addEvent(open.segment(), event, last, plan != null && isOffRoute(event, plan)),
              open.customerId(),
              open.rateCentsPerKm());
      lastCounters.set(new Counters(event.odometerM(), event.fuelMl(), open.segment().segmentNo()));
      if (event.ignition()) {
        openSegment.set(open);
      } else {
        emitSegment(open);
        openSegment.clear();
      }
    }

    private void emitSegment(OpenSegment closed) {
      Segment segment = closed.segment();
      segments.emit(segment);
      if (segment.distanceM() > 0 || segment.fuelMl() > 0) {
        long taxRate = segment.jurisdiction() == 0 ? 0 : 5 + 7 * segment.jurisdiction() % 16;
        fuelTaxes.emit(
            new FuelTax(
                segment.truckId(),
                segment.segmentNo(),
                segment.jurisdiction(),
                segment.distanceM(),
                segment.fuelMl(),
                segment.fuelMl() * taxRate));
      }
      long billedM = segment.distanceM() - segment.offRouteM();
      if (segment.planId() != 0 && billedM > 0) {
        charges.emit(
            new Charge(
                closed.customerId(),
                segment.truckId(),
                segment.segmentNo(),
                billedM * closed.rateCentsPerKm()));
      }
    }
  }

  private static Segment addEvent(Segment segment, Event event, Counters last, boolean isOffRoute) {
    long distanceM = Math.max(0, event.odometerM() - last.odometerM());
    return new Segment(
        segment.truckId(),
        segment.segmentNo(),
        segment.firstSeq(),
        event.seq(),
        segment.eventCount() + 1,
        segment.startMs(),
        event.timeMs(),
        segment.jurisdiction(),
        segment.planId(),
        segment.distanceM() + distanceM,
        segment.offRouteM() + (isOffRoute ? distanceM : 0),
        segment.fuelMl() + Math.max(0, event.fuelMl() - last.fuelMl()),
        (segment.orderHash() * 1_000_003 + event.seq() + 1) & 0xFFFF_FFFFL);
  }

  private static boolean isOffRoute(Event event, Plan plan) {
    return event.lat() < plan.minLat()
        || event.lat() > plan.maxLat()
        || event.lon() < plan.minLon()
        || event.lon() > plan.maxLon();
  }

  private static long findJurisdiction(Event event) {
    long row = Math.floorDiv(event.lat() - 25_000_000, 4_000_000);
    long column = Math.floorDiv(event.lon() + 125_000_000, 7_000_000);
    return row >= 0 && row < 6 && column >= 0 && column < 8 ? 1 + 8 * row + column : 0;
  }
}
