package dev.gtflow.bench.workload;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Generates one gateway's plan lines, and holds them until they are due. */
final class PlanQueue {
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record PendingPlan(long scheduledNanos, byte[] line) {}

  private final SplittableRandom random;
  private final long firstNanos;
  private final double[] cumulativeCustomerWeights;
  private final PriorityQueue<PendingPlan> pendingPlans =
      new PriorityQueue<>(Comparator.comparingLong(PendingPlan::scheduledNanos));

  PlanQueue(WorkloadOptions options, SplittableRandom random) {
    this.random = random;
    firstNanos = TimeUnit.MILLISECONDS.toNanos(options.withholdPlansMillis);
    cumulativeCustomerWeights = new double[options.customerCount];
    double weightSum = 0;
    for (int index = 0; index < options.customerCount; index++) {
      weightSum += Math.pow(index + 1, -options.customerSkew);
      cumulativeCustomerWeights[index] = weightSum;
    }
  }

  /** Returns the delay of a plan change, which is positive for 1 in 8. */
  long drawDelayNanos() {
    return random.nextInt(8) == 0 ? random.nextLong(MAX_DELAY_NANOS) : 0;
  }

  /**
   * Schedules a plan around a position. 1 in 16 has an edge there.
   *
   * @param line holds the truck identifier
   */
  void schedulePlan(
      LineBuilder line, int planId, int latitude, int longitude, long scheduledNanos) {
    double[] weights = cumulativeCustomerWeights;
    int searchResult = Arrays.binarySearch(weights, random.nextDouble(weights[weights.length - 1]));
    line.appendIntegerField(planId)
        .appendText(",C")
        .appendInteger(searchResult < 0 ? ~searchResult : searchResult, 4)
        .appendIntegerField(random.nextInt(400))
        .appendDegreesField(latitude - (random.nextInt(16) == 0 ? 0 : 1_000_000))
        .appendDegreesField(longitude - 1_500_000)
        .appendDegreesField(latitude + 1_000_000)
        .appendDegreesField(longitude + 1_500_000);
    pendingPlans.add(
        new PendingPlan(
            Math.max(scheduledNanos, firstNanos),
            Arrays.copyOf(line.getBytes(), line.getLength())));
  }

  /** Emits a plan that is due at {@code nowNanos}, or any plan if the stream {@code isEnding}. */
  boolean tryEmitPlan(LineConsumer consumer, long nowNanos, boolean isEnding) {
    PendingPlan plan = pendingPlans.peek();
    if (plan == null || (!isEnding && plan.scheduledNanos() > nowNanos)) {
      return false;
    }
    pendingPlans.remove();
    consumer.acceptLine(Source.PLANS, nowNanos, plan.line(), 0, plan.line().length);
    return true;
  }
}
