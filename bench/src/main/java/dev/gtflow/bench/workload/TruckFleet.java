package dev.gtflow.bench.workload;

/** One gateway's trucks, whose events come from an {@link EventFunction}, and their lines. */
final class TruckFleet {
  private final WorkloadOptions options;
  private final int gatewayIndex;
  private final EventFunction events;
  private final PlanQueue plans;
  private final LineBuilder line;
  private final long[] seeds;
  private final int[] eventCounts;
  private final int[] planIds;

  TruckFleet(WorkloadOptions options, int gatewayIndex, PlanQueue plans) {
    this.options = options;
    this.gatewayIndex = gatewayIndex;
    this.plans = plans;
    events = new EventFunction(options);
    line = new LineBuilder(256 + options.paddingBytes);
    seeds = new long[options.countTrucks(gatewayIndex)];
    eventCounts = new int[seeds.length];
    planIds = new int[seeds.length];
    for (int truck = 0; truck < seeds.length; truck++) {
      seeds[truck] = events.computeTruckSeed(formatTruckId(truck));
    }
  }

  int getTruckCount() {
    return seeds.length;
  }

  int getEventCount(int truck) {
    return eventCounts[truck];
  }

  Telemetry computeEvent(int truck, int eventIndex) {
    return events.computeEvent(seeds[truck], eventIndex);
  }

  /** Returns the truck's next event, and schedules its plan if that is new. */
  Telemetry advanceTruck(int truck, long nowNanos) {
    Telemetry event = computeEvent(truck, eventCounts[truck]++);
    if (event.planId() != planIds[truck]) {
      long planNanos = nowNanos + (planIds[truck] == 0 ? 0 : plans.drawDelayNanos());
      planIds[truck] = event.planId();
      plans.schedulePlan(
          startLine(truck), event.planId(), event.latitude(), event.longitude(), planNanos);
    }
    return event;
  }

  /** Makes the next event schedule its plan again, since a retirement has deleted it. */
  void resetPlan(int truck) {
    planIds[truck] = 0;
  }

  LineBuilder formatEvent(int truck, Telemetry event, String speedSuffix) {
    event.appendFields(startLine(truck), speedSuffix);
    line.appendSpaces(options.paddingBytes);
    return line;
  }

  String formatTruckId(int truck) {
    return options.keyStyle.formatTruckId(truck * options.gatewayCount + gatewayIndex);
  }

  LineBuilder startLine(int truck) {
    line.truncateTo(0);
    options.keyStyle.appendTruckId(line, truck * options.gatewayCount + gatewayIndex);
    return line;
  }
}
