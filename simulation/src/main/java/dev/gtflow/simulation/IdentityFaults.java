package dev.gtflow.simulation;

import static java.util.Objects.requireNonNull;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wrong volumes, duplicate processes and a second cluster. None of them may erase anything. */
final class IdentityFaults {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityFaults.class);

  private final FaultSchedule schedule;
  private final Simulator simulator;
  private final Workload workload;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Runnable backgroundFault;
  private int hostPrefixCount;

  IdentityFaults(FaultSchedule schedule, Runnable backgroundFault) {
    this.backgroundFault = backgroundFault;
    this.schedule = schedule;
    simulator = schedule.getSimulator();
    workload = schedule.getWorkload();
    cluster = workload.getCluster();
    random = schedule.getRandom();
  }

  void mountEmptyVolumes() {
    schedule.repairCluster();
    mountVolumes(schedule.drawServers(), server -> simulator.createDisk(), backgroundFault);
  }

  /** One server keeps running on its own disk, since nothing else could tell that these are old. */
  void mountOldVolumes() {
    schedule.repairCluster();
    Map<SimulatedNode, SimulatedDisk> copies = new LinkedHashMap<>();
    schedule.drawServers().stream()
        .limit(cluster.getServers().size() - 1L)
        .forEach(server -> copies.put(server, server.getDisk().copy()));
    workload.runFor(schedule.drawDuration().plusSeconds(4));
    mountVolumes(
        List.copyOf(copies.keySet()), server -> requireNonNull(copies.get(server)), () -> {});
  }

  /** The other cluster must be intact too, once it has its volumes back. */
  void mountForeignVolumes() {
    schedule.repairCluster();
    Workload other = startOtherWorkload();
    List<SimulatedNode> owners = other.getCluster().getServers();
    owners.forEach(owner -> owner.getProcess().kill());
    Map<SimulatedNode, SimulatedDisk> volumes = new LinkedHashMap<>();
    for (SimulatedNode server : schedule.drawServers()) {
      int index = cluster.getServers().indexOf(server);
      if (index < owners.size()) {
        volumes.put(server, owners.get(index).getDisk());
      }
    }
    mountVolumes(
        List.copyOf(volumes.keySet()),
        server -> requireNonNull(volumes.get(server)),
        backgroundFault);
    owners.forEach(SimulatedNode::ensureRunning);
    verifyAndStop(other);
  }

  /**
   * Starts a cluster with the same node identifiers, whose list still has some of our addresses.
   */
  void startClusterWithCopiedConfiguration() {
    List<SimulatedNode> remaining = schedule.drawServers();
    String hostPrefix = createHostPrefix();
    List<ServerAddress> addresses =
        cluster.getServers().stream()
            .map(
                server ->
                    new ServerAddress(
                        server.getId(),
                        remaining.contains(server)
                            ? server.getAddress()
                            : SimulatedNode.createAddress(hostPrefix + server.getId())))
            .toList();
    LOG.info("starting a second cluster with the servers {}", addresses);
    List<SimulatedNode> nodes =
        addresses.stream()
            .filter(server -> server.address().host().startsWith(hostPrefix))
            .map(server -> cluster.startForeignServer(server, addresses))
            .toList();
    schedule.applyFor(
        schedule.drawLongDuration(),
        () -> nodes.forEach(node -> node.expectExits(Exits::isIdentityConflict)),
        () -> nodes.forEach(SimulatedNode::decommission));
    workload.runFor(schedule.drawDuration());
  }

  /** Stops {@code server}, and lets a server of another cluster answer at its address. */
  void giveAddressToOtherCluster(SimulatedNode server) {
    Workload other = startOtherWorkload();
    Peer address = server.getAddress();
    Peer target = schedule.choose(other.getCluster().getServers()).getAddress();
    LOG.info("{} answers at {}", target, address);
    server.getProcess().kill();
    simulator.getNetwork().redirectAddress(address, target);
    workload.runFor(schedule.drawDuration());
    schedule.checkProgress();
    verifyAndStop(other);
    simulator.getNetwork().redirectAddress(address, address);
    server.ensureRunning();
  }

  /**
   * Starts a copy of a running server, under its host name or another. One of the two must exit.
   */
  void cloneServer(SimulatedNode server) {
    Peer address =
        random.nextBoolean()
            ? server.getAddress()
            : SimulatedNode.createAddress(createHostPrefix() + server.getId());
    LOG.info("cloning {} at {}", server, address);
    SimulatedProcess original = server.getProcess();
    SimulatedNode clone = server.startClone(address, server.getDisk().copy());
    server.expectExits(Exits::isIdentityConflict);
    clone.expectExits(Exits::isIdentityConflict);
    workload.waitUntil(
        "the exit of " + server + " or its clone",
        () -> !original.isAlive() || !clone.getProcess().isAlive(),
        FaultSchedule.PROGRESS_TIMEOUT);
    workload.runFor(schedule.drawDuration());
    schedule.checkProgress();
    clone.decommission();
    server.getProcess().rebindAddress();
  }

  /** Replaces a paused server under its host name. The old process resumes during a later fault. */
  void replacePausedServer(SimulatedNode server) {
    LOG.info("replacing {}", server);
    server.getProcess().pause();
    workload.runFor(schedule.drawDuration());
    server.expectExits(Exits::isIdentityConflict);
    SimulatedProcess predecessor =
        server.startSuccessor(
            random.nextBoolean() ? server.getDisk().copy() : simulator.createDisk());
    workload.waitUntil("the start of " + server, server::isConnected, FaultSchedule.REPAIR_TIMEOUT);
    workload.runFor(schedule.drawDuration().plusSeconds(2));
    schedule.deferAction(
        () -> {
          LOG.info("resuming the predecessor of {}", server);
          predecessor.resume();
          if (!server.getProcess().isAlive()) {
            predecessor.rebindAddress();
          }
          cluster.addSupersededProcess(predecessor);
        });
  }

  /**
   * Restarts {@code servers} on wrong volumes, and then one by one on their own. Once a majority is
   * back, it may admit successors of the rest, whose own disks are then old.
   */
  private void mountVolumes(
      List<SimulatedNode> servers,
      Function<SimulatedNode, SimulatedDisk> volumes,
      Runnable otherFault) {
    LOG.info("mounting wrong volumes on {}", servers);
    schedule.reserveServers(servers);
    List<SimulatedDisk> ownDisks = servers.stream().map(SimulatedNode::getDisk).toList();
    List<ProcessIdentity> identities = servers.stream().map(IdentityFaults::getIdentity).toList();
    for (SimulatedNode server : servers) {
      server.expectExits(Exits::isIdentityConflict);
      server.replaceDisk(volumes.apply(server));
      server.ensureRunning();
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      otherFault.run();
      workload.runFor(schedule.drawDuration().dividedBy(4));
    }
    workload.runFor(schedule.drawLongDuration());
    for (int index = servers.size() - 1; index >= 0; index--) {
      if (hasResumedVoter(servers.get(index), identities.get(index))) {
        continue;
      }
      LOG.info("{} gets its own volume back", servers.get(index));
      servers.get(index).replaceDisk(ownDisks.get(index));
      servers.get(index).ensureRunning();
      workload.runFor(random.nextBoolean() ? Duration.ZERO : schedule.drawDuration().dividedBy(2));
    }
  }

  /** A copy that lacks no write is not old. Once it may have voted, the original is. */
  private static boolean hasResumedVoter(SimulatedNode server, ProcessIdentity previous) {
    ProcessIdentity current = getIdentity(server);
    return current.clusterId() == previous.clusterId()
        && current.claim().incarnations().equals(previous.claim().incarnations());
  }

  private static ProcessIdentity getIdentity(SimulatedNode server) {
    return server.getProcess().getNetwork().getPeerFilter().getPolicy().getLocalIdentity();
  }

  private Workload startOtherWorkload() {
    ClusterShape shape =
        ClusterShape.createDefault(
            random.nextBoolean() ? 1 : 3, ControlSettings.DEFAULT_FAILURE_TIMEOUT);
    Workload other =
        new Workload(
            simulator, shape, new Workload.Options(createHostPrefix(), ChannelTypesSpec.UNTIMED));
    other.awaitCommand();
    other.runFor(schedule.drawDuration().plusSeconds(1));
    return other;
  }

  private static void verifyAndStop(Workload other) {
    other.finishInput(FaultSchedule.PROGRESS_TIMEOUT);
    other.verifyStoredOutput();
    other.stopClients();
    other.getCluster().getNodes().forEach(SimulatedNode::decommission);
  }

  private String createHostPrefix() {
    return "other" + hostPrefixCount++ + "-";
  }
}
