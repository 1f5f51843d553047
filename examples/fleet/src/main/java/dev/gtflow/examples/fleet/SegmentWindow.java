package dev.gtflow.examples.fleet;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;

/** Accumulates each truck's events into segments, and emits a closed segment's tax and charge. */
final class SegmentWindow implements OneInputOperator<JoinedEvent> {
  /** The truck's last counters and its current segment, which is open if EVENT_COUNT is not 0. */
  private enum Field {
    LAST_ODOMETER_M,
    LAST_FUEL_ML,
    EVENT_COUNT,
    LAST_SEQ,
    END_MS,
    DISTANCE_M,
    OFF_ROUTE_M,
    FUEL_ML,
    ORDER_HASH,
    JURISDICTION,
    PLAN_ID,
    WINDOW_START_MS,
    START_MS,
    FIRST_SEQ,
    SEGMENT_NO
  }

  private static final long ORDER_HASH_MULTIPLIER = 1_000_003;
  private static final long ORDER_HASH_MASK = 0xFFFF_FFFFL;
  private static final Codec<Tariff> TARIFF_CODEC = Codecs.ofRecord(Tariff.class);

  private final long windowMs;
  private final RowState<Field> row;
  private final ValueState<Tariff> latestTariff;
  private final Emitter<Segment> segments;
  private final Emitter<FuelTax> fuelTaxes;
  private final Emitter<Charge> charges;

  SegmentWindow(KeyedContext<Text> context, long windowMs) {
    this.windowMs = windowMs;
    row = context.getRowState("segment", Field.class);
    latestTariff = context.getValueState("tariff", TARIFF_CODEC);
    segments = context.getEmitter(Segment.OUTPUT);
    fuelTaxes = context.getEmitter(FuelTax.OUTPUT);
    charges = context.getEmitter(Charge.OUTPUT);
  }

  @Override
  public void process(JoinedEvent joined) {
    Event event = joined.event();
    int jurisdiction = Jurisdictions.findJurisdiction(event.lat(), event.lon());
    if (!continuesSegment(event.timeMs(), jurisdiction, joined.planId())) {
      closeSegment(event.truckId());
      openSegment(event, jurisdiction, joined.planId());
      joined.newTariff().ifPresent(latestTariff::set);
    }
    addEvent(event, joined.offRoute());
    if (!event.ignition()) {
      closeSegment(event.truckId());
    }
  }

  /** Deletes the current truck, which must have no open segment. */
  RetiredTruck deleteTruck(Text truckId) {
    RetiredTruck retired =
        new RetiredTruck(truckId, row.get(Field.SEGMENT_NO), row.get(Field.LAST_SEQ));
    row.clear();
    latestTariff.clear();
    return retired;
  }

  private boolean continuesSegment(long timeMs, int jurisdiction, long planId) {
    long offsetMs = timeMs - row.get(Field.WINDOW_START_MS);
    return row.get(Field.EVENT_COUNT) != 0
        && jurisdiction == row.get(Field.JURISDICTION)
        && planId == row.get(Field.PLAN_ID)
        && offsetMs >= 0
        && offsetMs < windowMs;
  }

  private void openSegment(Event event, int jurisdiction, long planId) {
    if (row.add(Field.SEGMENT_NO, 1) == 1) {
      // The truck's first event has no predecessor, so its deltas are 0.
      row.set(Field.LAST_ODOMETER_M, event.odometerM());
      row.set(Field.LAST_FUEL_ML, event.fuelMl());
    }
    row.set(Field.FIRST_SEQ, event.seq());
    row.set(Field.START_MS, event.timeMs());
    row.set(Field.WINDOW_START_MS, event.timeMs() - event.timeMs() % windowMs);
    row.set(Field.JURISDICTION, jurisdiction);
    row.set(Field.PLAN_ID, planId);
    row.set(Field.DISTANCE_M, 0);
    row.set(Field.OFF_ROUTE_M, 0);
    row.set(Field.FUEL_ML, 0);
    row.set(Field.ORDER_HASH, 0);
  }

  private void addEvent(Event event, boolean offRoute) {
    long distanceM = advanceCounter(Field.LAST_ODOMETER_M, event.odometerM());
    row.add(Field.EVENT_COUNT, 1);
    row.add(Field.DISTANCE_M, distanceM);
    row.add(Field.OFF_ROUTE_M, offRoute ? distanceM : 0);
    row.add(Field.FUEL_ML, advanceCounter(Field.LAST_FUEL_ML, event.fuelMl()));
    long orderHash = row.get(Field.ORDER_HASH) * ORDER_HASH_MULTIPLIER + event.seq() + 1;
    row.set(Field.ORDER_HASH, orderHash & ORDER_HASH_MASK);
    row.set(Field.LAST_SEQ, event.seq());
    row.set(Field.END_MS, event.timeMs());
  }

  /** Stores a cumulative counter's new value and returns its increase, or 0 if it decreased. */
  private long advanceCounter(Field counter, long value) {
    long increase = Math.max(0, value - row.get(counter));
    row.set(counter, value);
    return increase;
  }

  private void closeSegment(Text truckId) {
    if (row.get(Field.EVENT_COUNT) == 0) {
      return;
    }
    Segment segment = readSegment(truckId);
    row.set(Field.EVENT_COUNT, 0);
    segments.emit(segment);
    if (segment.distanceM() > 0 || segment.fuelMl() > 0) {
      fuelTaxes.emit(FuelTax.of(segment));
    }
    if (segment.planId() != 0 && segment.distanceM() > segment.offRouteM()) {
      Tariff tariff = requireNonNull(latestTariff.get());
      long amountMillicents = (segment.distanceM() - segment.offRouteM()) * tariff.rateCentsPerKm();
      charges.emit(new Charge(tariff.customerId(), truckId, segment.segmentNo(), amountMillicents));
    }
  }

  private Segment readSegment(Text truckId) {
    return new Segment(
        truckId,
        row.get(Field.SEGMENT_NO),
        row.get(Field.FIRST_SEQ),
        row.get(Field.LAST_SEQ),
        row.get(Field.EVENT_COUNT),
        row.get(Field.START_MS),
        row.get(Field.END_MS),
        row.get(Field.JURISDICTION),
        row.get(Field.PLAN_ID),
        row.get(Field.DISTANCE_M),
        row.get(Field.OFF_ROUTE_M),
        row.get(Field.FUEL_ML),
        row.get(Field.ORDER_HASH));
  }
}
