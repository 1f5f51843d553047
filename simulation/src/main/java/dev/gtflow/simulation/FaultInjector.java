package dev.gtflow.simulation;

import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.simulator.NetworkFaults;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedNetwork;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies faults to a running workload. Most last a random time, so they overlap recoveries. */
final class FaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
  private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(8);
  private static final Duration NORMAL_SYNC_LATENCY = Duration.ofMillis(2);
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(2);

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final Workload workload;
  private final SimulatedCluster cluster;
  private final Administrator administrator;
  private final RandomGenerator random;

  /** Servers that lost data. They count as failed until the cluster is known to be repaired. */
  private final Set<SimulatedNode> damagedServers = new LinkedHashSet<>();

  private final Set<Runnable> pendingRemedies = new LinkedHashSet<>();

  /** While a machine joins or leaves, the lower of the old and the new tolerance. */
  private int tolerance;

  private boolean isMembershipChanging;

  FaultInjector(Simulator simulator, Workload workload) {
    this.simulator = simulator;
    this.workload = workload;
    network = simulator.getNetwork();
    cluster = workload.getCluster();
    administrator = workload.getAdministrator();
    random = simulator.createRandom();
    tolerance = cluster.getTolerance();
  }

  void injectFault(Fault fault) {
    SimulatedNode node =
        fault == Fault.KILL_CONTROLLER
            ? cluster.findController().orElse(cluster.getNodes().get(0))
            : choose(cluster.getNodes());
    SimulatedProcess process = node.getProcess();
    SimulatedDisk disk = node.getDisk();
    LOG.info("injecting {} at {}", fault, node);
    switch (fault) {
      case KILL, KILL_CONTROLLER -> applyTemporarily(process::kill, node::ensureRunning);
      case PAUSE -> applyTemporarily(process::pause, process::resume);
      case POWER_LOSS -> cutPower(node);
      case POWER_LOSS_EVERYWHERE -> cluster.getNodes().forEach(this::cutPower);
      case POWER_LOSS_DURING_SYNC -> breakNextSync(node, disk::losePowerAtNextSync);
      case FAILED_SYNC -> {
        process.setHaltHandler(cause -> requireSyncFailure(node, cause));
        breakNextSync(node, disk::failNextSync);
      }
      case ISOLATION -> applyTemporarily(() -> network.isolate(node.getAddress()), network::heal);
      case PARTITION -> {
        List<SimulatedNode> side =
            cluster.getNodes().stream().filter(unused -> random.nextBoolean()).toList();
        blockLinks((source, target) -> side.contains(source) != side.contains(target));
      }
      case ONE_WAY_PARTITION -> {
        boolean isOutbound = random.nextBoolean();
        blockLinks((source, target) -> node.equals(isOutbound ? source : target));
      }
      case PARTIAL_PARTITION -> blockLinks((source, target) -> random.nextInt(4) == 0);
      case UNRELIABLE_NETWORK -> {
        NetworkFaults faults =
            new NetworkFaults(drawRate(), drawRate(), drawRate(), drawDuration());
        applyTemporarily(
            () -> network.setFaults(faults), () -> network.setFaults(NetworkFaults.NONE));
      }
      case SLOW_DISK ->
          applyTemporarily(
              () -> disk.setMaxSyncLatency(drawDuration().dividedBy(2)),
              () -> disk.setMaxSyncLatency(NORMAL_SYNC_LATENCY));
      case FULL_DISK ->
          applyTemporarily(
              () -> disk.setCapacityBytes(disk.getUsedBytes()),
              () -> disk.setCapacityBytes(Long.MAX_VALUE));
      case EMPTY_DISK -> destroyServer(choose(cluster.getServers()));
      case OLD_DISK, TRUNCATED_FILE, FLIPPED_BIT -> damageDisk(fault, choose(cluster.getServers()));
      case CLOCK_STEP -> process.stepWallClock(Duration.ofHours(random.nextBoolean() ? 1 : -1));
      case REPLACED_PRODUCER -> workload.replaceProducer(random);
      case REPLACED_READER -> workload.replaceReader();
      case FLUSH_AND_READ -> workload.flushAndRead();
      case STOP_AND_RESUME -> administrator.stopAndResumeJob();
      case UPGRADE -> administrator.upgradeJob();
      case REPARTITION -> administrator.repartitionJob();
      case DEPLOY_AND_DELETE -> administrator.deployAndDeleteJob();
      case DRAIN_AND_RESTART ->
          administrator.drainNode(node, () -> simulator.schedule(0, () -> restartNode(node)));
      case MEMBERSHIP_CHANGE -> {
        repairCluster();
        administrator.changeMembership();
        isMembershipChanging = true;
        tolerance = Math.min(tolerance, cluster.getTolerance());
      }
    }
  }

  /** Ends every fault, and waits until all lost shards are rebuilt. */
  void repairCluster() {
    endFaults();
    workload.awaitCommand();
    // Writes that no peer had seen are audited and repaired a moment after a restart.
    workload.runFor(Duration.ofSeconds(damagedServers.isEmpty() ? 1 : 4));
    workload.waitUntil("repair", cluster::isRepaired, REPAIR_TIMEOUT);
    damagedServers.clear();
    isMembershipChanging = false;
    tolerance = cluster.getTolerance();
  }

  /** Ends every fault, and destroys the largest tolerated minority, damaged machines first. */
  void leaveBareMajority() {
    if (isMembershipChanging) {
      repairCluster();
    }
    endFaults();
    while (damagedServers.size() < tolerance) {
      damagedServers.add(choose(cluster.getServers()));
    }
    destroyMachines(List.copyOf(damagedServers));
  }

  void destroyMachines(List<SimulatedNode> servers) {
    LOG.info("destroying the machines of {}", servers);
    for (SimulatedNode node : cluster.getNodes()) {
      if (servers.stream().anyMatch(server -> server.getMachine().equals(node.getMachine()))) {
        node.getProcess().losePower();
        node.replaceDisk(simulator.createDisk());
      }
    }
  }

  /** Returns mostly short durations, and some above the failure timeout. */
  Duration drawDuration() {
    return Duration.ofNanos(
        (long) (Math.pow(random.nextDouble(), 2) * (double) MAX_FAULT_DURATION.toNanos()));
  }

  private void endFaults() {
    pendingRemedies.forEach(Runnable::run);
    pendingRemedies.clear();
    cluster.getNodes().forEach(SimulatedNode::ensureRunning);
  }

  private void applyTemporarily(Runnable fault, Runnable remedy) {
    fault.run();
    pendingRemedies.add(remedy);
    Duration duration = drawDuration();
    LOG.info("the fault lasts {}", duration);
    simulator.schedule(
        duration.toNanos(),
        () -> {
          if (pendingRemedies.remove(remedy)) {
            remedy.run();
          }
        });
  }

  private static void restartNode(SimulatedNode node) {
    if (node.getProcess().isAlive()) {
      node.getProcess().kill();
      node.ensureRunning();
    }
  }

  private void cutPower(SimulatedNode node) {
    applyTemporarily(node.getProcess()::losePower, node::ensureRunning);
  }

  private void breakNextSync(SimulatedNode node, Runnable syncFault) {
    SimulatedDisk disk = node.getDisk();
    applyTemporarily(
        syncFault,
        () -> {
          // A process may still be on its way to halting.
          node.getProcess().kill();
          disk.cancelSyncFaults();
          node.ensureRunning();
        });
  }

  private static void requireSyncFailure(SimulatedNode node, Throwable failure) {
    if (Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .noneMatch(IOException.class::isInstance)) {
      throw new AssertionError(node + " halted: " + failure, failure);
    }
  }

  private void blockLinks(BiPredicate<SimulatedNode, SimulatedNode> isBlocked) {
    applyTemporarily(
        () -> {
          for (SimulatedNode source : cluster.getNodes()) {
            cluster.getNodes().stream()
                .filter(target -> isBlocked.test(source, target))
                .forEach(target -> network.blockLink(source.getAddress(), target.getAddress()));
          }
        },
        network::heal);
  }

  private void destroyServer(SimulatedNode server) {
    if (!damagedServers.contains(server) && damagedServers.size() == tolerance) {
      repairCluster();
    }
    LOG.info("emptying the disk of {}", server);
    damagedServers.add(server);
    applyTemporarily(() -> server.replaceDisk(simulator.createDisk()), server::ensureRunning);
  }

  /** Only a server's peers can detect that its disk went back, so they are up when it restarts. */
  private void damageDisk(Fault fault, SimulatedNode server) {
    repairCluster();
    SimulatedDisk backup = server.getDisk().copy();
    workload.runFor(drawDuration().dividedBy(2));
    server.replaceDisk(fault == Fault.OLD_DISK ? backup : server.getDisk().copy());
    String path = choose(server.getDisk().listAllFiles());
    LOG.info("{} of {}, file {}", fault, server, path);
    try (DiskFile file = server.getDisk().open(path)) {
      if (fault == Fault.TRUNCATED_FILE) {
        file.truncate(random.nextLong(file.getSize() + 1));
        file.sync();
      } else if (fault == Fault.FLIPPED_BIT && file.getSize() > 0) {
        server.getDisk().flipBit(path, (int) random.nextLong(file.getSize()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    damagedServers.add(server);
    server.ensureRunning();
    workload.waitUntil(
        "the restart of " + server, server.getNode().getControl()::isConnected, REPAIR_TIMEOUT);
  }

  private double drawRate() {
    return random.nextBoolean() ? 0 : random.nextDouble(0.3);
  }

  private <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
