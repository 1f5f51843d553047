package dev.gtflow.bench.workload;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Generates one gateway's lines from a seed. Gateway {@code g} of {@code n} owns the trucks whose
 * number is {@code g} modulo {@code n}. The stream ends with every outstanding plan and an ignition
 * 0 event for each truck.
 */
final class FleetGenerator implements LineStream {
  private static final int MILLION = 1_000_000;
  private static final long MAX_PLAN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Each makes a line invalid in both sources when it follows a truck identifier. */
  private static final String[] INVALID_SUFFIXES = {
    ",17,1799366400040,41.87",
    ",17,1799366400040,90.000001,-87.629798,1000,100,88.5,1,,0",
    ",17,1799366400040,41.878114,-87.629798,1000,100,188.5,2,,0",
    ",17,1799366400040,41.878114,-87.629798,1000,100,88.5,1,,0,",
    ",17,1799366400040,41.878114,-87.629798,1000,\t100,88.5,1,,0",
    ",17,1799366400040,41.878114,-87.629798,1000,100,88.,1,,0",
    ",9,\"C" + (char) 0xE9 + "\\\",185,41.0,-89.5,43.25,-86.0",
    ",0,C0042,185,41.0,-89.5,43.25,-86.0"
  };

  private record PendingPlan(long scheduledNanos, byte[] line) {}

  private final WorkloadOptions options;
  private final double nanosPerEvent;
  private final SplittableRandom random;
  private final SimulatedTruck[] trucks;
  private final int hotTruckCount;
  private final double[] cumulativeCustomerWeights;
  private final LineBuilder line;
  private final PriorityQueue<PendingPlan> pendingPlans =
      new PriorityQueue<>(Comparator.comparingLong(PendingPlan::scheduledNanos));
  private volatile long endNanos;
  private long eventCount;
  private int stoppedTruckCount;

  FleetGenerator(WorkloadOptions options, int gatewayIndex, double nanosPerEvent, long endNanos) {
    this.options = options;
    this.nanosPerEvent = nanosPerEvent;
    this.endNanos = endNanos;
    random = new SplittableRandom(options.seed * MILLION + gatewayIndex).split();
    line = new LineBuilder(256 + options.paddingBytes);
    cumulativeCustomerWeights = new double[options.customerCount];
    double weightSum = 0;
    for (int index = 0; index < options.customerCount; index++) {
      weightSum += Math.pow(index + 1, -options.customerSkew);
      cumulativeCustomerWeights[index] = weightSum;
    }
    int gatewayCount = options.gatewayCount;
    trucks = new SimulatedTruck[(options.truckCount - gatewayIndex - 1) / gatewayCount + 1];
    hotTruckCount =
        Math.min(trucks.length, Math.max(1, (int) (trucks.length * options.hotTruckFraction)));
    for (int index = 0; index < trucks.length; index++) {
      trucks[index] = new SimulatedTruck(index * gatewayCount + gatewayIndex, options, random);
      if (random.nextInt(20) > 0) {
        scheduleNextPlan(trucks[index], 0);
      }
    }
  }

  @Override
  public boolean readLine(LineConsumer consumer) {
    long nowNanos = (long) (nanosPerEvent * (double) eventCount);
    boolean isEnding = nowNanos >= endNanos;
    PendingPlan plan = pendingPlans.peek();
    if (plan != null && (isEnding || plan.scheduledNanos() <= nowNanos)) {
      pendingPlans.remove();
      consumer.acceptLine(Source.PLANS, nowNanos, plan.line(), 0, plan.line().length);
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
    SimulatedTruck truck = trucks[random.nextInt(isHot ? hotTruckCount : trucks.length)];
    int draw = random.nextInt(MILLION) - options.badLinesPerMillion;
    if (draw < 0) {
      truck.startLine(line).appendText(INVALID_SUFFIXES[random.nextInt(INVALID_SUFFIXES.length)]);
      return random.nextInt(4) == 0 ? Source.PLANS : Source.TELEMETRY;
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

  /** Formats the last event under the truck's present plan. */
  private void changePlan(SimulatedTruck truck, long nowNanos) {
    int previousPlanId = truck.getPlanId();
    boolean isLate = random.nextInt(8) == 0;
    scheduleNextPlan(truck, nowNanos + (isLate ? random.nextLong(MAX_PLAN_DELAY_NANOS) : 0));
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

  private void scheduleNextPlan(SimulatedTruck truck, long scheduledNanos) {
    double[] weights = cumulativeCustomerWeights;
    int searchResult = Arrays.binarySearch(weights, random.nextDouble(weights[weights.length - 1]));
    truck.formatNextPlan(line, searchResult < 0 ? ~searchResult : searchResult, random);
    pendingPlans.add(
        new PendingPlan(
            Math.max(scheduledNanos, options.withholdPlansMillis * MILLION),
            Arrays.copyOf(line.getBytes(), line.getLength())));
  }
}
