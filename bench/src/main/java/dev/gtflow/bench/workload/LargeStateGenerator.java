package dev.gtflow.bench.workload;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Generates one gateway's lines for a job that deduplicates or retires trucks. It first fills every
 * truck's window, then mixes new events with copies of old ones, and ends by parking every truck.
 *
 * <p>Whether a truck retires between two lines depends on the cluster's time. To keep the expected
 * output unambiguous, an ignition 0 event is either followed by another event at once, or the truck
 * is silent until a reader has seen its retirement.
 */
final class LargeStateGenerator implements LineStream {
  private static final int MILLION = 1_000_000;

  /** Consecutive events of a truck during the fill, as in the upload of a backlog. */
  private static final int FILL_BURST_LENGTH = 64;

  private static final long REPEATED_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Telemetry.Field[] FIELDS = Telemetry.Field.values();

  // Cumulative frequencies per million lines.
  private static final int DUPLICATE_LIMIT = 6000;
  private static final int CHANGED_LIMIT = DUPLICATE_LIMIT + 1000;
  private static final int EDGE_LIMIT = CHANGED_LIMIT + 1000;

  private record SentEvent(int truck, int eventIndex) {}

  private record ParkedTruck(int truck, String truckId, long retirementNanos) {}

  private final WorkloadOptions options;
  private final int gatewayIndex;
  private final double nanosPerEvent;
  private final Predicate<String> isRetired;
  private final SplittableRandom random;
  private final PlanQueue plans;
  private final TruckFleet fleet;
  private final BusySet busySet;
  private final int windowEventCount;
  private final long fillLineCount;
  private final long fillNanos;
  private final BitSet isParked = new BitSet();
  private final Queue<ParkedTruck> parkedTrucks = new ArrayDeque<>();
  private Queue<SentEvent> recentEvents = new ArrayDeque<>();
  private Queue<SentEvent> repeatedEvents = new ArrayDeque<>();
  private Outage nextOutage;
  private volatile long endNanos;
  private long lineCount;
  private int fillTruck;
  private int fillTargetCount;
  private int nextTruckToPark;

  /** The time of the next line if there were no outages. */
  private long nominalNanos;

  /** The scheduled time of the next line. An outage's backlog is due at its end. */
  private long nowNanos;

  LargeStateGenerator(
      WorkloadOptions options,
      int gatewayIndex,
      double nanosPerEvent,
      long endNanos,
      Predicate<String> isRetired) {
    this.options = options;
    this.gatewayIndex = gatewayIndex;
    this.nanosPerEvent = nanosPerEvent;
    this.endNanos = endNanos;
    this.isRetired = isRetired;
    random = options.createRandom(gatewayIndex);
    plans = new PlanQueue(options, random);
    fleet = new TruckFleet(options, gatewayIndex, plans);
    busySet = new BusySet(fleet.getTruckCount(), random);
    windowEventCount = options.countWindowEvents();
    fillLineCount = options.countFillEvents(gatewayIndex);
    fillNanos = options.computeFillNanos();
    fillTargetCount = Math.min(FILL_BURST_LENGTH, windowEventCount);
    nextOutage = findNextOutage(0);
  }

  @Override
  public boolean readLine(LineConsumer consumer) {
    nominalNanos =
        lineCount < fillLineCount
            ? (long) ((double) fillNanos * (double) lineCount / (double) fillLineCount)
            : fillNanos + (long) (nanosPerEvent * (double) (lineCount - fillLineCount));
    nowNanos = Math.max(nowNanos, nominalNanos);
    boolean isEnding = nominalNanos >= endNanos;
    if (plans.tryEmitPlan(consumer, nowNanos, isEnding)) {
      return true;
    }
    if (isEnding) {
      return tryParkNextTruck(consumer);
    }
    if (lineCount < fillLineCount) {
      emitFillEvent(consumer);
    } else if (!repeatedEvents.isEmpty()) {
      emitRepeatedEvent(consumer, repeatedEvents.remove());
    } else if (nominalNanos >= nextOutage.startNanos()) {
      reconnect(consumer);
    } else if (!tryRestartRetiredTruck(consumer)) {
      emitRandomLine(consumer);
    }
    return true;
  }

  @Override
  public void requestEnd() {
    endNanos = 0;
  }

  @Override
  public void close() {}

  private void emitFillEvent(LineConsumer consumer) {
    emitNextEvent(consumer, fillTruck);
    if (fleet.getEventCount(fillTruck) == fillTargetCount && ++fillTruck == fleet.getTruckCount()) {
      fillTruck = 0;
      fillTargetCount = Math.min(fillTargetCount + FILL_BURST_LENGTH, windowEventCount);
    }
  }

  private void emitRandomLine(LineConsumer consumer) {
    int truck = isParked.nextClearBit(busySet.selectTruck(nominalNanos));
    truck = truck < fleet.getTruckCount() ? truck : isParked.nextClearBit(0);
    int draw = random.nextInt(MILLION);
    if (draw < EDGE_LIMIT && windowEventCount > 0) {
      emitCopy(consumer, truck, draw);
    } else if (draw >= MILLION - options.badLinesPerMillion) {
      LineBuilder line = fleet.startLine(truck);
      emitLine(consumer, InvalidLines.completeLine(line, random), line);
    } else if (draw >= MILLION - options.badLinesPerMillion - options.retirementsPerMillion
        && options.retireMillis > 0
        && parkedTrucks.size() < fleet.getTruckCount() / 2) {
      parkTruck(consumer, truck);
    } else {
      emitNextEvent(consumer, truck);
    }
  }

  /** Emits a duplicate of random age, a changed event, or a copy at the window's edge. */
  private void emitCopy(LineConsumer consumer, int truck, int draw) {
    int age =
        draw < CHANGED_LIMIT
            ? random.nextInt(windowEventCount - 1)
            : windowEventCount - 1 + (random.nextInt(4) == 0 ? 1 : 0);
    Telemetry event = fleet.computeEvent(truck, Math.max(0, fleet.getEventCount(truck) - 1 - age));
    if (draw < DUPLICATE_LIMIT || draw >= CHANGED_LIMIT) {
      emitEvent(consumer, truck, event, random.nextInt(8) == 0 ? "7" : "");
      return;
    }
    Telemetry changed = event.changeField(FIELDS[random.nextInt(FIELDS.length)]);
    emitEvent(consumer, truck, changed, "");
    if (random.nextInt(4) == 0) {
      emitEvent(consumer, truck, changed, "");
    }
    if (changed.ignition() == 0) {
      emitNextEvent(consumer, truck);
    }
  }

  private boolean tryParkNextTruck(LineConsumer consumer) {
    nextTruckToPark = isParked.nextClearBit(nextTruckToPark);
    if (nextTruckToPark >= fleet.getTruckCount()) {
      return false;
    }
    emitLastEvent(consumer, nextTruckToPark++);
    return true;
  }

  private void parkTruck(LineConsumer consumer, int truck) {
    emitLastEvent(consumer, truck);
    isParked.set(truck);
    long retirementNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(options.retireMillis);
    parkedTrucks.add(new ParkedTruck(truck, fleet.formatTruckId(truck), retirementNanos));
  }

  /** The ignition 0 event is a variant of a new event, so it cannot be a duplicate. */
  private void emitLastEvent(LineConsumer consumer, int truck) {
    Telemetry event = emitNextEvent(consumer, truck);
    emitEvent(consumer, truck, event.changeField(Telemetry.Field.IGNITION), "");
  }

  private boolean tryRestartRetiredTruck(LineConsumer consumer) {
    ParkedTruck parked = parkedTrucks.peek();
    if (parked == null
        || parked.retirementNanos() > nowNanos
        || !isRetired.test(parked.truckId())) {
      return false;
    }
    parkedTrucks.remove();
    isParked.clear(parked.truck());
    fleet.resetPlan(parked.truck());
    emitNextEvent(consumer, parked.truck());
    return true;
  }

  private void reconnect(LineConsumer consumer) {
    consumer.endConnection();
    nowNanos = Math.max(nowNanos, nextOutage.endNanos());
    repeatedEvents = recentEvents;
    recentEvents = new ArrayDeque<>();
    nextOutage = findNextOutage(nowNanos);
  }

  private Outage findNextOutage(long afterNanos) {
    Outage outage =
        options.outages.findNextOutage(gatewayIndex, options.gatewayCount, fillNanos, afterNanos);
    return windowEventCount > 0 && outage.endNanos() < endNanos ? outage : Outage.NEVER;
  }

  /** A repeated line is additional to the rate. */
  private void emitRepeatedEvent(LineConsumer consumer, SentEvent sent) {
    if (!isParked.get(sent.truck())) {
      emitEvent(consumer, sent.truck(), fleet.computeEvent(sent.truck(), sent.eventIndex()), "");
      lineCount--;
    }
  }

  private Telemetry emitNextEvent(LineConsumer consumer, int truck) {
    if (nominalNanos >= nextOutage.startNanos() - REPEATED_NANOS) {
      recentEvents.add(new SentEvent(truck, fleet.getEventCount(truck)));
    }
    Telemetry event = fleet.advanceTruck(truck, nowNanos);
    emitEvent(consumer, truck, event, "");
    return event;
  }

  private void emitEvent(LineConsumer consumer, int truck, Telemetry event, String speedSuffix) {
    emitLine(consumer, Source.TELEMETRY, fleet.formatEvent(truck, event, speedSuffix));
  }

  private void emitLine(LineConsumer consumer, Source source, LineBuilder line) {
    lineCount++;
    consumer.acceptLine(source, nowNanos, line.getBytes(), 0, line.getLength());
  }
}
