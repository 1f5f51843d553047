package dev.gtflow.simulation;

import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seeded run: random faults under load, and then progress while a minority stays failed. */
final class SeedRun {
  private static final Logger LOG = LoggerFactory.getLogger(SeedRun.class);
  private static final int MAX_FAULT_COUNT = 16;
  private static final Duration MAX_INJECTION_DURATION = Duration.ofSeconds(90);

  /** The time within which the status must reflect a failure. */
  private static final Duration DETECTION_TIMEOUT = Duration.ofSeconds(10);

  /** What happens to the cluster into which a backup is restored. */
  private static final List<Fault> RESTORE_FAULTS =
      List.of(
          Fault.KILL,
          Fault.KILL_CONTROLLER,
          Fault.PAUSE,
          Fault.POWER_LOSS_EVERYWHERE,
          Fault.PARTITION,
          Fault.UNRELIABLE_NETWORK,
          Fault.EMPTY_DISK,
          Fault.REPARTITION,
          Fault.CODE_CHANGE);

  /** The size of a run that kept every promise. */
  record Result(int faultCount, long recordCount, long traceHash) {}

  private final Simulator simulator;
  private final RandomGenerator random;
  private final List<Fault> faults;
  private final Workload workload;
  private final FaultInjector injector;
  private final FaultSchedule schedule;

  private SeedRun(Simulator simulator, List<Fault> requiredFaults) {
    this.simulator = simulator;
    random = simulator.createRandom();
    faults = drawFaults(random, requiredFaults);
    ClusterShape shape =
        faults.contains(Fault.RESIZE)
            ? ClusterShape.drawShape(random, random.nextInt(1, 7))
            : ClusterShape.drawShape(random);
    if (random.nextBoolean()) {
      shape = shape.withStorage(shape.storage().withIndexedShardCount(random.nextInt(4)));
    }
    LOG.info("{} with {}", shape, faults);
    workload = new Workload(simulator, shape, new Workload.Options("", isTimed(faults)));
    injector = new FaultInjector(simulator, workload);
    schedule = injector.getSchedule();
  }

  /** Runs a new simulator to the end, or throws an {@link AssertionError}. */
  static Result runSimulation(Simulator simulator) {
    return runSimulation(simulator, List.of());
  }

  /**
   * Like {@link #runSimulation(Simulator)}, with one of {@code requiredFaults} enabled for sure.
   */
  static Result runSimulation(Simulator simulator, List<Fault> requiredFaults) {
    return new SeedRun(simulator, requiredFaults).runToEnd();
  }

  private static List<Fault> drawFaults(RandomGenerator random, List<Fault> requiredFaults) {
    List<Fault> candidates = List.of(Fault.values());
    List<Fault> faults = new ArrayList<>();
    for (int index = random.nextInt(2, 10); index > 0; index--) {
      List<Fault> options =
          index % 3 == 1 && !requiredFaults.isEmpty() ? requiredFaults : candidates;
      faults.add(options.get(random.nextInt(options.size())));
    }
    if (isTimed(faults)) {
      // Steps may reach a majority of the clocks, which rightly changes the cluster's time.
      faults.removeIf(Fault.CLOCK_STEP::equals);
    }
    return faults;
  }

  private static boolean isTimed(List<Fault> faults) {
    return faults.contains(Fault.WRONG_CLOCK) || faults.contains(Fault.RETENTION);
  }

  private Result runToEnd() {
    int faultCount = injectFaults(injector, faults);
    if (faults.contains(Fault.TOLERATED_FAILURES)) {
      destroyToleratedMachines();
    } else {
      List<SimulatedNode> survivors = schedule.leaveFailedMachines(Integer.MAX_VALUE);
      if (faults.contains(Fault.RESTART_OF_SURVIVORS)) {
        survivors.forEach(server -> server.getProcess().losePower());
        survivors.forEach(SimulatedNode::ensureRunning);
      }
    }
    workload.finishInput(FaultSchedule.PROGRESS_TIMEOUT);
    workload.getAdministrator().repeatAbandonedChange();
    workload.awaitCommand();
    long recordCount = workload.verifyStoredOutput();
    if (faults.contains(Fault.CLUSTER_RESTORE)) {
      new ClusterRestore(schedule.getSimulator(), schedule.getWorkload())
          .restoreAndCheckCursors(schedule);
    } else if (faults.contains(Fault.BACKUP)) {
      workload.awaitOperation("the last backup", workload.getBackups().startBackup());
      // The checks of a new reader expect every record, also the expired ones.
      if (!isTimed(faults)) {
        restoreBackup(schedule.choose(workload.getBackups().getCompleteBackups()));
      }
    }
    return new Result(faultCount, recordCount, simulator.getTraceHash());
  }

  private int injectFaults(FaultInjector target, List<Fault> kinds) {
    FaultSchedule timing = target.getSchedule();
    long deadlineNanos = simulator.nowNanos() + MAX_INJECTION_DURATION.toNanos();
    int maxFaultCount = random.nextInt(1, MAX_FAULT_COUNT + 1);
    int gapDivisor = random.nextInt(2, 10);
    int faultCount = 0;
    for (; faultCount < maxFaultCount && simulator.nowNanos() < deadlineNanos; faultCount++) {
      timing.getWorkload().runFor(timing.drawDuration().dividedBy(gapDivisor));
      target.injectFault(timing.choose(kinds));
    }
    timing.getWorkload().runFor(timing.drawDuration().dividedBy(2));
    return faultCount;
  }

  /** Destroys the cluster, and requires exact output from another one of any size. */
  private void restoreBackup(Backups.Backup backup) {
    workload.stopClients();
    workload.getCluster().getNodes().forEach(SimulatedNode::decommission);
    Workload restored =
        new Workload(
            simulator,
            workload.getCluster().getShape().withMachineCount(random.nextInt(1, 6)),
            new Workload.Options("restored-", /* isTimed= */ false),
            Optional.of(backup));
    FaultInjector restoredInjector = new FaultInjector(simulator, restored);
    injectFaults(restoredInjector, RESTORE_FAULTS);
    restoredInjector.getSchedule().leaveFailedMachines(Integer.MAX_VALUE);
    restored.awaitCommand();
    restored.finishInput(FaultSchedule.PROGRESS_TIMEOUT);
    restored.verifyStoredOutput();
  }

  /** Leaves some machines failed, and destroys as many more as the status calls tolerated. */
  private void destroyToleratedMachines() {
    SimulatedCluster cluster = workload.getCluster();
    List<SimulatedNode> survivors =
        schedule.leaveFailedMachines(random.nextInt(cluster.getTolerance() + 1));
    schedule.awaitLatentFaultDetection();
    workload.runFor(DETECTION_TIMEOUT.plus(schedule.drawLongDuration()));
    CompletableFuture<ClusterStatus> status = workload.getAdmin().getStatus();
    workload.awaitOperation("the status", status);
    LOG.info("the status reports {} with {}", status.join().tolerance(), status.join().warnings());
    cluster
        .destroyMachines(
            schedule.shuffle(survivors).stream()
                .limit(Math.max(0, status.join().tolerance().present()))
                .toList())
        .forEach(SimulatedNode::decommission);
  }
}
