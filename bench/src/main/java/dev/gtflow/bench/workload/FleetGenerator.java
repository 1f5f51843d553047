package dev.gtflow.bench.workload;

import java.util.SplittableRandom;

/**
 * Generates one gateway's lines from a seed. Gateway {@code g} of {@code n} owns the trucks whose
 * number is {@code g} modulo {@code n}. The stream ends with every outstanding plan and an ignition
 * 0 event for each truck.
 */
final class FleetGenerator implements LineStream {
  private static final int MILLION = 1_000_000;

  private final WorkloadOptions options;
  private final double nanosPerEvent;
  private final SplittableRandom random;
  private final SimulatedTruck[] trucks;
  private final int hotTruckCount;
  private final LineBuilder line;
  private final PlanQueue plans;
  private volatile long endNanos;
  private long eventCount;
  private int stoppedTruckCount;

  FleetGenerator(WorkloadOptions options, int gatewayIndex, double nanosPerEvent, long endNanos) {
    this.options = options;
    this.nanosPerEvent = nanosPerEvent;
    this.endNanos = endNanos;
    random = options.createRandom(gatewayIndex);
    line = new LineBuilder(256 + options.paddingBytes);
    plans = new PlanQueue(options, random);
    int gatewayCount = options.gatewayCount;
    trucks = new SimulatedTruck[options.countTrucks(gatewayIndex)];
    hotTruckCount =
        Math.min(trucks.length, Math.max(1, (int) (trucks.length * options.hotTruckFraction)));
    for (int index = 0; index < trucks.length; index++) {
      trucks[index] = new SimulatedTruck(index * gatewayCount + gatewayIndex, options, random);
      if (random.nextInt(20) > 0) {
        trucks[index].scheduleNextPlan(line, plans, 0);
      }
    }
  }

  @Override
  public boolean readLine(LineConsumer consumer) {
    long nowNanos = options.applySwing((long) (nanosPerEvent * (double) eventCount));
    boolean isEnding = nowNanos >= endNanos;
    if (plans.tryEmitPlan(consumer, nowNanos, isEnding)) {
      return true;
    }
    Source source = Source.TELEMETRY;
    if (!isEnding) {
      source = formatRandomLine(nowNanos);
    } else if (stoppedTruckCount < trucks.length) {
      SimulatedTruck truck = trucks[stoppedTruckCount++];
      formatEvent(truck, nowNanos, 0, truck.getPlanId());
    } else {
      return false;
    }
    eventCount++;
    consumer.acceptLine(source, nowNanos, line.getBytes(), 0, line.getLength());
    return true;
  }

  @Override
  public void requestEnd() {
    endNanos = 0;
  }

  @Override
  public void close() {}

  private Source formatRandomLine(long nowNanos) {
    boolean isHot = random.nextDouble() < options.hotEventFraction;
    SimulatedTruck truck = trucks[isHot ? drawHotIndex(nowNanos) : random.nextInt(trucks.length)];
    int draw = random.nextInt(MILLION) - options.badLinesPerMillion;
    if (draw < 0) {
      return InvalidLines.completeLine(truck.startLine(line), random);
    }
    if (draw < options.planChangesPerMillion) {
      changePlan(truck, nowNanos);
    } else if (draw < 2 * options.planChangesPerMillion) {
      formatIrregularEvent(truck, nowNanos);
    } else {
      formatEvent(truck, nowNanos, 1, truck.getPlanId());
    }
    return Source.TELEMETRY;
  }

  private int drawHotIndex(long nowNanos) {
    long period = options.hotPeriodMillis == 0 ? 0 : nowNanos / MILLION / options.hotPeriodMillis;
    return (int) ((period * hotTruckCount + random.nextInt(hotTruckCount)) % trucks.length);
  }

  /** Formats the last event under the truck's present plan. */
  private void changePlan(SimulatedTruck truck, long nowNanos) {
    int previousPlanId = truck.getPlanId();
    truck.scheduleNextPlan(line, plans, nowNanos + plans.drawDelayNanos());
    formatEvent(truck, nowNanos, 1, previousPlanId);
  }

  /** Formats a valid event with ignition 0, an outdated plan, or decreased counters. */
  private void formatIrregularEvent(SimulatedTruck truck, long nowNanos) {
    switch (random.nextInt(3)) {
      case 0 -> formatEvent(truck, nowNanos, 0, truck.getPlanId());
      case 1 -> formatEvent(truck, nowNanos, 1, Math.max(0, truck.getPlanId() - 1));
      default -> {
        truck.rewindCounters();
        formatEvent(truck, nowNanos, 1, truck.getPlanId());
      }
    }
  }

  private void formatEvent(SimulatedTruck truck, long nowNanos, int ignition, int planId) {
    truck.formatNextEvent(line, nowNanos / MILLION, random.nextLong(), ignition, planId);
    line.appendSpaces(options.paddingBytes);
  }
}
