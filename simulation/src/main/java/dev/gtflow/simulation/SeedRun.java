package dev.gtflow.simulation;

import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seeded run: random faults under load, and then progress while a minority stays failed. */
final class SeedRun {
  private static final Logger LOG = LoggerFactory.getLogger(SeedRun.class);
  private static final int MAX_FAULT_COUNT = 16;
  private static final Duration MAX_INJECTION_DURATION = Duration.ofSeconds(90);

  /** A run with continuous range changes injects faults until it has made this many. */
  private static final int MIN_CONTINUOUS_CHANGE_COUNT = 200;

  private static final Duration MAX_CONTINUOUS_DURATION = Duration.ofMinutes(3);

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
          Fault.RANGE_CHANGES,
          Fault.CODE_CHANGE);

  /** The size of a run that kept every promise. */
  record Result(
      int faultCount, long recordCount, Set<String> features, long eventCount, long traceHash) {}

  private final Simulator simulator;
  private final RandomGenerator random;
  private final RunPlan plan;
  private final JobSpec job;
  private final List<Fault> faults;
  private final Optional<KafkaProducerClient.Journal> kafkaJournal;
  private final Workload workload;
  private final FaultInjector injector;
  private final FaultSchedule schedule;

  private SeedRun(Simulator simulator, RunPlan.Filter filter) {
    this.simulator = simulator;
    random = simulator.createRandom();
    plan = RunPlan.drawPlan(random, filter);
    faults = plan.faults();
    job = plan.createJobSpec(random);
    LOG.info("{} runs {}", plan, job);
    simulator.setMaxDiskReadDelay(plan.maxReadDelay());
    recordDrawnFeatures();
    kafkaJournal =
        random.nextBoolean() ? Optional.of(new KafkaProducerClient.Journal()) : Optional.empty();
    workload = new Workload(simulator, plan.shape(), new Workload.Options("", job, kafkaJournal));
    if (random.nextBoolean()) {
      workload.enableReaderGroup();
    }
    if (random.nextBoolean()) {
      workload.enableQueries();
    }
    injector = new FaultInjector(simulator, workload);
    schedule = injector.getSchedule();
  }

  /** Runs a new simulator to the end, or throws an {@link AssertionError}. */
  static Result runSimulation(Simulator simulator) {
    return runSimulation(simulator, RunPlan.Filter.NONE);
  }

  static Result runSimulation(Simulator simulator, RunPlan.Filter filter) {
    return new SeedRun(simulator, filter).runToEnd();
  }

  private void recordDrawnFeatures() {
    simulator.recordFeature(plan.jobKind().name());
    recordFeatureIf(plan.keys().getRateFactor() > 1, Feature.MANY_KEYS);
    recordFeatureIf(
        plan.shape().machineCount() >= RunPlan.MIN_WIDE_MACHINE_COUNT, Feature.WIDE_STRIPE);
    recordFeatureIf(!plan.maxReadDelay().isZero(), Feature.DISK_READ_LATENCY);
  }

  private void recordFeatureIf(boolean isReached, Feature feature) {
    if (isReached) {
      simulator.recordFeature(feature.name());
    }
  }

  private Result runToEnd() {
    int faultCount =
        faults.contains(Fault.CONTINUOUS_RANGE_CHANGES)
            ? injectFaultsDuringRangeChanges()
            : injectFaults(injector, faults);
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
    workload.auditState();
    long recordCount = workload.verifyStoredOutput();
    workload.verifyReaderGroup();
    workload.verifyQueries();
    recordFeatureIf(
        workload.awaitRangeChanges() >= MIN_CONTINUOUS_CHANGE_COUNT,
        Feature.HUNDREDS_OF_RANGE_CHANGES);
    workload.getBottlenecks().awaitIdleStatus();
    if (faults.contains(Fault.CLUSTER_RESTORE)) {
      new ClusterRestore(schedule.getSimulator(), schedule.getWorkload())
          .restoreAndCheckCursors(schedule);
    } else if (faults.contains(Fault.BACKUP)) {
      workload.awaitOperation("the last backup", workload.getBackups().startBackup());
      // The checks of a new reader expect every record, also the expired ones.
      if (!plan.hasRetention()) {
        restoreBackup(schedule.choose(workload.getBackups().getCompleteBackups()));
      }
    }
    return new Result(
        faultCount,
        recordCount,
        simulator.getFeatures(),
        simulator.getEventCount(),
        simulator.getTraceHash());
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

  private int injectFaultsDuringRangeChanges() {
    long deadlineNanos = simulator.nowNanos() + MAX_CONTINUOUS_DURATION.toNanos();
    int faultCount = 0;
    while (workload.countRangeChanges() < MIN_CONTINUOUS_CHANGE_COUNT
        && simulator.nowNanos() < deadlineNanos) {
      // A fault that checks for progress has stopped the changes.
      injector.injectFault(Fault.CONTINUOUS_RANGE_CHANGES);
      workload.runFor(schedule.drawDuration().dividedBy(2));
      injector.injectFault(schedule.choose(faults));
      faultCount++;
    }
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
            new Workload.Options("restored-", job, kafkaJournal),
            Optional.of(backup));
    FaultInjector restoredInjector = new FaultInjector(simulator, restored);
    injectFaults(restoredInjector, RESTORE_FAULTS);
    restoredInjector.getSchedule().leaveFailedMachines(Integer.MAX_VALUE);
    restored.awaitCommand();
    restored.finishInput(FaultSchedule.PROGRESS_TIMEOUT);
    restored.auditState();
    restored.verifyStoredOutput();
    restored.awaitRangeChanges();
    simulator.recordFeature(Feature.BACKUP_RESTORE.name());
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
