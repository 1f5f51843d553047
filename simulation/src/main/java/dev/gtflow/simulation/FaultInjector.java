package dev.gtflow.simulation;

import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies faults to a running workload. Most last a random time, so they overlap recoveries. */
final class FaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);

  /** The faults that start a protocol with several steps. */
  private static final List<Fault> STIMULI =
      List.of(
          Fault.MEMBERSHIP_CHANGE,
          Fault.MEMBERSHIP_CHANGE,
          Fault.EMPTY_DISK,
          Fault.KILL_CONTROLLER,
          Fault.KILL,
          Fault.UPGRADE,
          Fault.REPARTITION,
          Fault.RANGE_CHANGES,
          Fault.BACKUP,
          Fault.DRAIN_AND_RESTART);

  /** The faults that lose no data and return at once, so that they fit inside any other. */
  private static final List<Fault> BACKGROUND_FAULTS =
      List.of(
          Fault.KILL,
          Fault.KILL_CONTROLLER,
          Fault.PAUSE,
          Fault.POWER_LOSS,
          Fault.POWER_LOSS_DURING_SYNC,
          Fault.ISOLATION,
          Fault.PARTITION,
          Fault.UNRELIABLE_NETWORK);

  private final Simulator simulator;
  private final Workload workload;
  private final SimulatedCluster cluster;
  private final Administrator administrator;
  private final FaultSchedule schedule;
  private final RandomGenerator random;
  private final ProcessFaults processes;
  private final LinkFaults links;
  private final DiskFaults disks;
  private final IdentityFaults identities;
  private final MembershipFaults membership;
  private final ClockFaults clocks;
  private final TriggeredFaults triggers;

  FaultInjector(Simulator simulator, Workload workload) {
    this.simulator = simulator;
    this.workload = workload;
    cluster = workload.getCluster();
    administrator = workload.getAdministrator();
    schedule = new FaultSchedule(simulator, workload);
    random = schedule.getRandom();
    processes = new ProcessFaults(schedule);
    links = new LinkFaults(schedule);
    disks = new DiskFaults(schedule, processes);
    identities =
        new IdentityFaults(schedule, () -> injectFault(schedule.choose(BACKGROUND_FAULTS)));
    membership = new MembershipFaults(schedule);
    clocks = new ClockFaults(schedule);
    triggers = new TriggeredFaults(schedule, processes, links);
  }

  FaultSchedule getSchedule() {
    return schedule;
  }

  void injectFault(Fault fault) {
    SimulatedNode node =
        fault == Fault.KILL_CONTROLLER
            ? cluster.findController().orElse(cluster.getNodes().get(0))
            : schedule.choose(cluster.getNodes());
    LOG.info("injecting {} at {}", fault, node);
    simulator.recordFeature(fault.name());
    switch (fault) {
      case KILL, KILL_CONTROLLER -> processes.killProcess(node);
      case PAUSE -> processes.pauseProcess(node);
      case LOW_MEMORY -> processes.lowerMemoryLimits();
      case POWER_LOSS -> processes.cutPower(node);
      case POWER_LOSS_EVERYWHERE -> cluster.getNodes().forEach(processes::cutPower);
      case POWER_LOSS_DURING_SYNC -> disks.cutPowerDuringSync(node);
      case FAILED_SYNC -> disks.failSync(node);
      case ISOLATION -> links.isolateNode(node, schedule.drawDuration());
      case PARTITION -> links.splitNetwork(schedule.drawDuration());
      case ONE_WAY_PARTITION -> links.blockOneDirection(node);
      case PARTIAL_PARTITION -> links.blockRandomLinks();
      case UNRELIABLE_NETWORK -> links.disturbFrames();
      case MAJORITY_SWITCH -> processes.switchMajority(() -> {}, () -> {});
      case TRIGGERED_FAULTS ->
          triggers.disturbOperation(() -> injectFault(schedule.choose(STIMULI)));
      case SLOW_DISK -> disks.slowDisk(node);
      case SLOW_READS -> disks.slowDownReads(node);
      case FULL_DISK -> disks.fillDisk(node);
      case EMPTY_DISK -> schedule.reserveServer().ifPresent(disks::emptyDisk);
      case OLD_DISK, TRUNCATED_FILE, FLIPPED_BIT ->
          reserveServerAfterRepair().ifPresent(server -> disks.damageDisk(fault, server));
      case DAMAGED_TAIL -> reserveServerAfterRepair().ifPresent(disks::damageTail);
      case LATENT_CORRUPTION -> disks.corruptServers();
      case LASTING_DISK_FAULT -> schedule.reserveServer().ifPresent(disks::breakDisk);
      case LASTING_SILENCE -> schedule.reserveServer().ifPresent(processes::silenceServer);
      case IDLE_PERIOD -> IdleCheck.checkResourceUse(schedule);
      case UNMOUNTED_VOLUMES -> identities.mountEmptyVolumes();
      case OLD_VOLUMES -> identities.mountOldVolumes();
      case FOREIGN_VOLUMES -> identities.mountForeignVolumes();
      case COPIED_CONFIGURATION -> identities.startClusterWithCopiedConfiguration();
      case FOREIGN_ADDRESS ->
          reserveServerAfterRepair().ifPresent(identities::giveAddressToOtherCluster);
      case ROTATED_ADDRESSES -> links.rotateAddresses();
      case CLONED_SERVER -> reserveServerAfterRepair().ifPresent(identities::cloneServer);
      case REPLACED_SERVER -> reserveServerAfterRepair().ifPresent(identities::replacePausedServer);
      case CLOCK_STEP ->
          node.getProcess().stepWallClock(Duration.ofHours(random.nextBoolean() ? 1 : -1));
      case WRONG_CLOCK -> clocks.setWrongClock(node);
      case RETENTION -> clocks.awaitExpiry();
      case REPLACED_PRODUCER -> workload.replaceProducer(random);
      case REPLACED_READER -> workload.replaceReader();
      case FLUSH_AND_READ -> {
        if (random.nextBoolean()) {
          // The flush then has a backlog to wait for.
          slowDownStages(schedule.drawDuration().plusSeconds(2));
          workload.runFor(Duration.ofSeconds(2));
        }
        workload.flushAndRead();
      }
      case STOP_AND_RESUME -> administrator.stopAndResumeJob();
      case UPGRADE -> administrator.upgradeJob(/* changesCode= */ false);
      case CODE_CHANGE -> administrator.upgradeJob(/* changesCode= */ true);
      case REPARTITION -> administrator.repartitionJob();
      case RANGE_CHANGES ->
          workload.changeRangesFor(schedule.drawDuration().multipliedBy(random.nextInt(1, 4)));
      case CONTINUOUS_RANGE_CHANGES -> workload.changeRangesFor(Duration.ofMinutes(5));
      case ABORTED_CHANGE -> {
        CompletableFuture<Void> trigger = new CompletableFuture<>();
        simulator.schedule(schedule.drawDuration().toNanos() / 16, () -> trigger.complete(null));
        administrator.startAndAbortChange(trigger);
      }
      case SCOPED_TOKENS -> {
        workload.rotateTokens(Duration.ofSeconds(1));
        // A minority then misses the revocation.
        workload.runFor(Duration.ofMillis(500));
        links.splitNetwork(schedule.drawDuration().multipliedBy(2));
      }
      case STATE_REWRITE -> administrator.rewriteStates();
      case SLOW_STAGES -> {
        Duration duration = schedule.drawDuration();
        slowDownStages(duration);
        workload.getBottlenecks().checkCausesAfter(duration);
      }
      case AUTO_PARTITIONS -> {
        // Otherwise it finds the stages that the deploy or a repartitioning has left automatic.
        if (schedule.getRandom().nextInt(4) > 0) {
          administrator.enableAutomaticPartitions();
        }
        // Starts the clients and checks of range changes. Slow stages make the policy split.
        workload.changeRangesFor(Duration.ZERO);
        slowDownStages(schedule.drawDuration().plusSeconds(5));
        // The next fault then meets the first splits.
        workload.runFor(Duration.ofSeconds(2));
      }
      case DEPLOY_AND_DELETE -> administrator.deployAndDeleteJob();
      case DRAIN_AND_RESTART ->
          administrator.drainNode(node, () -> simulator.schedule(0, () -> restartNode(node)));
      case BACKUP -> workload.backUpJobIfDeployed();
      case MEMBERSHIP_CHANGE -> membership.changeMembership();
      case RESIZE -> membership.resizeCluster();
      case ROLE_CHANGE -> membership.changeRole();
      case WORKER_DEPARTURE -> membership.replaceWorker();
      case RESTART_OF_SURVIVORS, TOLERATED_FAILURES, CLUSTER_RESTORE -> {
        // These change how SeedRun ends the run.
      }
    }
  }

  /** Ends every fault, and waits until all lost shards are rebuilt. */
  void repairCluster() {
    schedule.repairCluster();
  }

  void destroyMachines(List<SimulatedNode> servers) {
    cluster.destroyMachines(servers);
  }

  private Optional<SimulatedNode> reserveServerAfterRepair() {
    schedule.repairCluster();
    return schedule.reserveServer();
  }

  private static void restartNode(SimulatedNode node) {
    if (node.getProcess().isAlive()) {
      node.restartProcess();
    }
  }

  private void slowDownStages(Duration duration) {
    schedule.applyFor(
        duration,
        () -> workload.slowDownStages(Duration.ofMillis(random.nextInt(1, 100)), duration),
        () -> workload.slowDownStages(Duration.ZERO, Duration.ZERO));
  }
}
