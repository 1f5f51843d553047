package dev.gtflow.bench.check;

import dev.gtflow.bench.check.OutputRecord.BillingLine;
import dev.gtflow.bench.check.OutputRecord.FuelTax;
import dev.gtflow.bench.check.OutputRecord.RetiredTruck;
import dev.gtflow.bench.check.OutputRecord.Segment;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The specification's deduplication, join and window for one truck. */
final class TruckModel {
  private final long windowMillis;
  private final BiConsumer<Sink, OutputRecord> output;
  private final @Nullable RememberedEvents rememberedEvents;
  private final TreeMap<Long, InputPlan> futurePlans = new TreeMap<>();
  private @Nullable Queue<InputEvent> waitingEvents;
  private @Nullable InputPlan highestPlan;
  private long highestPlanId;
  // These initial values make the first event's deltas zero.
  private long previousOdometerM = Long.MAX_VALUE;
  private long previousFuelMl = Long.MAX_VALUE;

  // The segment, which is open if eventCount is positive.
  private @Nullable InputPlan segmentPlan;
  private long segmentNo;
  private long planId;
  private long jurisdiction;
  private long firstSeq;
  private long lastSeq;
  private long startMs;
  private long endMs;
  private long eventCount;
  private long distanceM;
  private long offRouteM;
  private long fuelMl;
  private long orderHash;

  TruckModel(JobSettings settings, String truckId, BiConsumer<Sink, OutputRecord> output) {
    this.output = output;
    windowMillis = settings.windowMillis();
    rememberedEvents = settings.dedupMillis() == 0 ? null : new RememberedEvents(settings, truckId);
  }

  long getRememberedCount() {
    return rememberedEvents == null ? 0 : rememberedEvents.getEventCount();
  }

  /** Returns whether the last event had ignition 0, which alone leaves no segment open. */
  boolean isParked() {
    return segmentNo > 0 && eventCount == 0 && waitingEvents == null;
  }

  RetiredTruck createRetiredRecord(String truckId) {
    return new RetiredTruck(truckId, segmentNo, lastSeq);
  }

  void acceptPlan(InputPlan plan) {
    if (plan.planId() > highestPlanId) {
      futurePlans.putIfAbsent(plan.planId(), plan);
    }
    while (waitingEvents != null && tryJoinEvent(waitingEvents.element())) {
      waitingEvents.remove();
      waitingEvents = waitingEvents.isEmpty() ? null : waitingEvents;
    }
  }

  /** Returns false if {@code event} is a duplicate. */
  boolean tryAcceptEvent(InputEvent event) {
    if (rememberedEvents != null && !rememberedEvents.tryAcceptEvent(event)) {
      return false;
    }
    if (waitingEvents == null && !tryJoinEvent(event)) {
      waitingEvents = new ArrayDeque<>();
    }
    if (waitingEvents != null) {
      waitingEvents.add(event);
    }
    return true;
  }

  private boolean tryJoinEvent(InputEvent event) {
    if (event.planId() > highestPlanId) {
      InputPlan plan = futurePlans.get(event.planId());
      if (plan == null) {
        return false;
      }
      highestPlan = plan;
      highestPlanId = event.planId();
      futurePlans.headMap(highestPlanId, true).clear();
    }
    addEvent(event, event.planId() == highestPlanId ? highestPlan : null);
    return true;
  }

  private void addEvent(InputEvent event, @Nullable InputPlan plan) {
    long effectivePlanId = plan == null ? 0 : plan.planId();
    long eventJurisdiction = event.computeJurisdiction();
    if (eventCount > 0
        && (eventJurisdiction != jurisdiction
            || effectivePlanId != planId
            || event.timeMs() / windowMillis != startMs / windowMillis)) {
      closeSegment(event.truckId());
    }
    if (eventCount == 0) {
      segmentNo++;
      segmentPlan = plan;
      planId = effectivePlanId;
      jurisdiction = eventJurisdiction;
      firstSeq = event.seq();
      startMs = event.timeMs();
    }
    long distance = Math.max(0, event.odometerM() - previousOdometerM);
    eventCount++;
    distanceM += distance;
    offRouteM += plan != null && !plan.containsEvent(event) ? distance : 0;
    fuelMl += Math.max(0, event.fuelMl() - previousFuelMl);
    orderHash = (orderHash * 1_000_003 + event.seq() + 1) & 0xFFFF_FFFFL;
    lastSeq = event.seq();
    endMs = event.timeMs();
    previousOdometerM = event.odometerM();
    previousFuelMl = event.fuelMl();
    if (!event.isIgnitionOn()) {
      closeSegment(event.truckId());
    }
  }

  private void closeSegment(String truckId) {
    output.accept(
        Sink.SEGMENTS,
        new Segment(
            truckId,
            segmentNo,
            firstSeq,
            lastSeq,
            eventCount,
            startMs,
            endMs,
            jurisdiction,
            planId,
            distanceM,
            offRouteM,
            fuelMl,
            orderHash));
    if (distanceM > 0 || fuelMl > 0) {
      long tax = jurisdiction == 0 ? 0 : fuelMl * (5 + (7 * jurisdiction) % 16);
      output.accept(
          Sink.FUEL_TAX, new FuelTax(truckId, segmentNo, jurisdiction, distanceM, fuelMl, tax));
    }
    if (segmentPlan != null && distanceM > offRouteM) {
      long amount = (distanceM - offRouteM) * segmentPlan.rateCentsPerKm();
      output.accept(
          Sink.BILLING,
          new BillingLine(segmentPlan.customerId(), 0, truckId, segmentNo, amount, 0));
    }
    eventCount = 0;
    distanceM = 0;
    offRouteM = 0;
    fuelMl = 0;
    orderHash = 0;
  }
}
