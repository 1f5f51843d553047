package dev.gtflow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.simulator.NetworkFaults;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedNetwork;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One seeded run: owners use three logs under network, process and disk faults. Then a random bare
 * majority must restore every released entry and continue, and do so again after a repair.
 */
public final class StorageSimulation {
  /** With {@code -Dgtflow.wideStripes=true}, takeovers skip stragglers and prefetch entries. */
  private static final int[] SERVER_COUNTS =
      Boolean.getBoolean("gtflow.wideStripes")
          ? new int[] {64, 70, 88}
          : new int[] {3, 3, 3, 3, 4, 5, 5, 5, 7, 9};

  private final TestCluster cluster;
  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final SplittableRandom random;
  private final List<TestServer> servers;
  private final int tolerance;
  private final List<String> violations = new ArrayList<>();
  private final List<LogHistory> logs = new ArrayList<>();
  private final List<TestServer> damagedServers = new ArrayList<>();
  private final Map<String, SimulatedDisk> backups = new HashMap<>();
  private final Set<String> armedServers = new HashSet<>();
  private final NetworkFaults networkFaults;
  private final double metadataDelayRate;

  private record Action(int weight, Consumer<TestServer> body) {}

  StorageSimulation(long seed) {
    random = new SplittableRandom(seed);
    StorageSettings settings =
        StorageSettings.DEFAULT
            .withJournalFileBytes(256 << random.nextInt(7))
            .withIndexedShardCount(random.nextBoolean() ? random.nextInt(3) : 1000)
            .withRepairDelay(Duration.ofMillis(random.nextInt(2000)));
    cluster =
        TestCluster.startCluster(
            seed, SERVER_COUNTS[random.nextInt(SERVER_COUNTS.length)], settings);
    simulator = cluster.simulator;
    network = simulator.getNetwork();
    servers = cluster.servers;
    tolerance = (servers.size() - 1) / 2;
    for (LogId.Kind kind : LogId.Kind.values()) {
      LogId.Kind usedKind =
          kind == LogId.Kind.STATE || random.nextBoolean() ? kind : LogId.Kind.CHECKPOINT;
      logs.add(
          new LogHistory(cluster, new LogId(new TaskId(1, 0, logs.size()), usedKind), violations));
    }
    networkFaults =
        new NetworkFaults(
            drawRate(0.3),
            drawRate(0.2),
            drawRate(0.5),
            Duration.ofMillis(10L << random.nextInt(8)));
    metadataDelayRate = drawRate(1);
  }

  /** Runs the seeds from {@code args[0]} up to {@code args[1]}, and stops at the first failure. */
  public static void main(String[] args) {
    LongStream.range(Long.parseLong(args[0]), Long.parseLong(args[1]))
        .forEach(StorageSimulation::runSeed);
    System.out.println("seeds " + args[0] + " to " + args[1] + " passed");
  }

  /** Returns a digest of the run. */
  static long runSeed(long seed) {
    try {
      StorageSimulation simulation = new StorageSimulation(seed);
      simulation.injectFaults();
      simulation.verifyRecovery();
      return simulation.simulator.getTraceHash();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed + " failed: " + e.getMessage(), e);
    }
  }

  // Each seed leaves out some kinds of fault, so that the others occur densely.
  private void injectFaults() {
    List<Action> actions =
        List.of(
            new Action(40, server -> useLog(LogHistory.Owner::appendEntry)),
            new Action(2 + drawWeight(12), this::startTakeover),
            new Action(6, TestServer::startProcess),
            new Action(6, this::reportState),
            new Action(3, server -> network.heal()),
            new Action(drawWeight(15), server -> useLog(LogHistory.Owner::trimEntries)),
            new Action(drawWeight(6), server -> useLog(LogHistory.Owner::confirmOwnership)),
            new Action(
                drawWeight(6),
                server -> cluster.controller.setState(server.getId(), NodeState.DOWN)),
            new Action(
                drawWeight(12),
                server -> network.blockLink(server.getPeer(), drawElement(servers).getPeer())),
            new Action(drawWeight(3), server -> network.isolate(server.getPeer())),
            new Action(drawWeight(4), this::supersedeOwner),
            new Action(drawWeight(5), this::crashServer),
            new Action(drawWeight(2), server -> restartAllServers()),
            new Action(drawWeight(4), this::pauseServer),
            new Action(drawWeight(4), this::impairDisk),
            new Action(drawWeight(8), this::wipeDisk),
            new Action(drawWeight(3), this::damageDisk),
            new Action(drawWeight(6), this::corruptMetadata),
            new Action(drawWeight(4), this::corruptLastWrite));
    List<Action> weightedActions =
        actions.stream()
            .flatMap(action -> Collections.nCopies(action.weight(), action).stream())
            .toList();
    logs.forEach(log -> log.startOwner(drawElement(servers)));
    simulator.runFor(Duration.ofMillis(20));
    enableFaults();
    long maxStepNanos = 500_000L << random.nextInt(10);
    for (int stepCount = random.nextInt(30, 400); stepCount > 0; stepCount--) {
      drawElement(weightedActions).body().accept(drawElement(servers));
      simulator.runFor(
          Duration.ofNanos(
              random.nextLong(maxStepNanos) >> (random.nextBoolean() ? 0 : random.nextInt(10))));
      checkViolations();
    }
  }

  private void verifyRecovery() {
    disableFaults();
    List<TestServer> majority = drawMajority();
    servers.stream().filter(server -> !majority.contains(server)).forEach(TestServer::powerOff);
    verifyProgress(majority);
    if (random.nextInt(3) == 0) {
      servers.stream().filter(server -> !majority.contains(server)).forEach(TestServer::wipeDisk);
      verifyProgress(servers);
      cluster.awaitRepair(servers.get(0));
      damagedServers.clear();
      List<TestServer> survivors = drawMajority();
      servers.stream().filter(server -> !survivors.contains(server)).forEach(TestServer::wipeDisk);
      verifyProgress(survivors);
    }
  }

  private void verifyProgress(List<TestServer> healthyServers) {
    cluster.startServers(healthyServers);
    servers.forEach(this::reportState);
    for (LogHistory log : logs) {
      if (!log.getLatestOwner().isActive() || random.nextInt(4) > 0) {
        log.startOwner(drawElement(healthyServers));
      }
    }
    awaitOwners("owners restore their logs");
    logs.forEach(log -> log.getLatestOwner().appendEntry());
    logs.forEach(log -> log.getLatestOwner().readAllEntries());
    awaitOwners("owners append");
  }

  private void awaitOwners(String description) {
    simulator.runUntil(
        () -> !violations.isEmpty() || logs.stream().allMatch(log -> log.getLatestOwner().isIdle()),
        TestCluster.PROGRESS_TIMEOUT);
    checkViolations();
    for (LogHistory log : logs) {
      assertThat(log.getLatestOwner().isIdle())
          .as(() -> "stalled: " + description + ": " + log.getLatestOwner().describeStall())
          .isTrue();
    }
  }

  private void checkViolations() {
    if (!violations.isEmpty()) {
      throw new AssertionError(violations.get(0));
    }
  }

  private void enableFaults() {
    network.setFaults(networkFaults);
    cluster.controller.setDelay(
        () -> random.nextLong(random.nextDouble() < metadataDelayRate ? 300_000_000 : 2_000_000));
  }

  private void disableFaults() {
    network.setFaults(NetworkFaults.NONE);
    network.heal();
    cluster.controller.setDelay(() -> 1_000_000);
    for (TestServer server : servers) {
      server.getProcess().resume();
      restoreDisk(server.getDisk());
      if (armedServers.remove(server.getId())) {
        server.powerOff();
        server.replaceDisk(server.getDisk().copy());
      }
    }
  }

  private void useLog(Consumer<LogHistory.Owner> operation) {
    drawElement(logs).listActiveOwners().forEach(operation);
  }

  private void startTakeover(TestServer server) {
    if (server.isServing()) {
      drawElement(logs).startOwner(server);
    }
  }

  private void reportState(TestServer server) {
    cluster.controller.setState(server.getId(), server.isServing() ? NodeState.UP : NodeState.DOWN);
  }

  /**
   * Cuts an owner and a minority off from the rest and from the metadata, and replaces the owner.
   * One of the sealed members may then lose its disk and join the superseded owner's side.
   */
  private void supersedeOwner(TestServer wipedServer) {
    LogHistory log = drawElement(logs);
    TestServer host = log.getLatestOwner().getServer();
    host.getReplica().withholdMetadata(TimeUnit.SECONDS.toNanos(5));
    List<TestServer> minority = new ArrayList<>(List.of(host));
    IntStream.range(1, tolerance).forEach(unused -> minority.add(drawElement(servers)));
    log.getLatestOwner().appendEntry();
    minority.forEach(server -> cluster.controller.setState(server.getId(), NodeState.DOWN));
    TestServer successor = drawElement(partitionNetwork(minority));
    if (successor.isServing()) {
      log.startOwner(successor);
    }
    if (random.nextBoolean()) {
      simulator.runFor(Duration.ofNanos(drawDurationNanos()));
      minority.add(wipedServer);
      partitionNetwork(minority);
      wipeDisk(wipedServer);
      // Lets the owner retransmit to that server before another action heals the partition.
      simulator.runFor(Duration.ofNanos(drawDurationNanos()));
    }
  }

  /** Returns the other side. */
  private List<TestServer> partitionNetwork(List<TestServer> side) {
    List<TestServer> others = servers.stream().filter(server -> !side.contains(server)).toList();
    network.heal();
    network.partition(
        side.stream().map(TestServer::getPeer).toList(),
        others.stream().map(TestServer::getPeer).toList());
    return others;
  }

  private void crashServer(TestServer server) {
    switch (random.nextInt(4)) {
      case 0 -> server.getProcess().kill();
      case 1 -> server.getProcess().losePower();
      case 2 -> armSyncFault(server, SimulatedDisk::losePowerAtNextSync);
      default -> armSyncFault(server, SimulatedDisk::failNextSync);
    }
    if (random.nextBoolean()) {
      server.startProcess();
    }
  }

  private void armSyncFault(TestServer server, Consumer<SimulatedDisk> fault) {
    armedServers.add(server.getId());
    fault.accept(server.getDisk());
  }

  private void restartAllServers() {
    servers.forEach(server -> server.getProcess().losePower());
    servers.forEach(TestServer::startProcess);
  }

  private void pauseServer(TestServer server) {
    SimulatedProcess process = server.getProcess();
    process.pause();
    simulator.schedule(drawDurationNanos(), process::resume);
  }

  private void impairDisk(TestServer server) {
    SimulatedDisk disk = server.getDisk();
    if (random.nextInt(3) == 0) {
      disk.failReadsIf(path -> path.endsWith(".journal") || path.endsWith(".extent"));
    } else if (random.nextBoolean()) {
      disk.setCapacityBytes(disk.getUsedBytes() + random.nextInt(1000));
    } else {
      disk.setMaxSyncLatency(Duration.ofMillis(random.nextInt(20, 1000)));
    }
    simulator.schedule(drawDurationNanos(), () -> restoreDisk(disk));
  }

  private static void restoreDisk(SimulatedDisk disk) {
    disk.setCapacityBytes(1L << 40);
    disk.failReadsIf(path -> false);
    disk.setMaxSyncLatency(Duration.ofMillis(2));
  }

  private void wipeDisk(TestServer server) {
    if (admitDamage(server)) {
      server.wipeDisk();
      server.startProcess();
    }
  }

  // A loss of the latest writes is detectable only if a witness of them answers, so this fault
  // happens while the other servers are healthy.
  private void damageDisk(TestServer server) {
    SimulatedDisk backup = backups.put(server.getId(), server.getDisk().copy());
    if (backup == null || !admitDamage(server)) {
      return;
    }
    disableFaults();
    cluster.startServers(servers);
    servers.forEach(this::reportState);
    awaitIdleDisk(server.getDisk());
    server.powerOff();
    if (random.nextInt(4) == 0 || server.getDisk().listAllFiles().isEmpty()) {
      server.replaceDisk(backup);
    } else {
      damageFile(server.getDisk(), drawElement(server.getDisk().listAllFiles()));
    }
    cluster.startServers(servers);
    enableFaults();
  }

  /** Corrupts one copy of a header, which any number of servers must survive. */
  private void corruptMetadata(TestServer server) {
    List<SimulatedDisk.Write> writes =
        listJournalWrites(server).stream()
            .filter(write -> write.position() == 0 && write.length() >= 1024)
            .toList();
    if (server.isServing() && !writes.isEmpty()) {
      server.getDisk().flipBit(drawElement(writes).path(), random.nextInt(64));
    }
  }

  /** Unlike a lost write, this must be detected without any witness. */
  private void corruptLastWrite(TestServer server) {
    List<SimulatedDisk.Write> writes = listJournalWrites(server);
    if (!writes.isEmpty() && admitDamage(server)) {
      SimulatedDisk.Write last = writes.get(writes.size() - 1);
      server.getDisk().flipBit(last.path(), last.position() + random.nextInt(last.length()));
      restartAllServers();
    }
  }

  private static List<SimulatedDisk.Write> listJournalWrites(TestServer server) {
    return server.getDisk().listWrites().stream()
        .filter(write -> write.path().endsWith(".journal") && write.length() > 0)
        .toList();
  }

  private void awaitIdleDisk(SimulatedDisk disk) {
    long deadlineNanos = simulator.nowNanos() + TimeUnit.MINUTES.toNanos(2);
    long syncCount = -1;
    while (syncCount != disk.getSyncCount()) {
      assertThat(simulator.nowNanos())
          .as("stalled: storage becomes idle")
          .isLessThan(deadlineNanos);
      syncCount = disk.getSyncCount();
      cluster.awaitPositionReports();
    }
  }

  private void damageFile(SimulatedDisk disk, String path) {
    try (DiskFile file = disk.open(path)) {
      int size = (int) file.getSize();
      switch (size == 0 ? 0 : random.nextInt(4)) {
        case 0 -> disk.delete(path);
        case 1 -> file.truncate(random.nextInt(size));
        default -> disk.flipBit(path, random.nextInt(size));
      }
      file.sync();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean admitDamage(TestServer server) {
    return damagedServers.contains(server)
        || (damagedServers.size() < tolerance && damagedServers.add(server));
  }

  private List<TestServer> drawMajority() {
    List<TestServer> candidates = new ArrayList<>(servers);
    candidates.removeAll(damagedServers);
    while (candidates.size() > servers.size() - tolerance) {
      candidates.remove(random.nextInt(candidates.size()));
    }
    return candidates;
  }

  private long drawDurationNanos() {
    return random.nextLong(10_000_000L << random.nextInt(9));
  }

  private int drawWeight(int bound) {
    return random.nextInt(3) == 0 ? 0 : random.nextInt(bound);
  }

  private double drawRate(double bound) {
    return random.nextInt(3) == 0 ? 0 : random.nextDouble(bound);
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
