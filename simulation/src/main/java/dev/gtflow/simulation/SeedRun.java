package dev.gtflow.simulation;

import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seeded run: random faults under load, and then progress on a bare majority. */
final class SeedRun {
  private static final Logger LOG = LoggerFactory.getLogger(SeedRun.class);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_FAULT_COUNT = 16;

  /** The size of a run that kept every promise. */
  record Result(int faultCount, long recordCount, long traceHash) {}

  private SeedRun() {}

  /** Runs a new simulator to the end, or throws an {@link AssertionError}. */
  static Result runSimulation(Simulator simulator) {
    RandomGenerator random = simulator.createRandom();
    ClusterShape shape = ClusterShape.drawShape(random);
    List<Fault> faults =
        random
            .ints(random.nextInt(2, 10), 0, Fault.values().length)
            .mapToObj(index -> Fault.values()[index])
            .toList();
    LOG.info("{} with {}", shape, faults);
    Workload workload = new Workload(simulator, shape);
    FaultInjector injector = new FaultInjector(simulator, workload);
    int faultCount = random.nextInt(1, MAX_FAULT_COUNT + 1);
    int gapDivisor = random.nextInt(2, 10);
    for (int index = 0; index < faultCount; index++) {
      workload.runFor(injector.drawDuration().dividedBy(gapDivisor));
      injector.injectFault(faults.get(random.nextInt(faults.size())));
    }
    workload.runFor(injector.drawDuration().dividedBy(2));
    injector.leaveBareMajority();
    workload.finishInput(PROGRESS_TIMEOUT);
    return new Result(faultCount, workload.verifyStoredOutput(), simulator.getTraceHash());
  }
}
