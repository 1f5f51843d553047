package dev.gtflow.simulation;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.simulator.NetworkFaults;
import dev.gtflow.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Partitions, lost frames and reused addresses. */
final class LinkFaults {
  private static final Logger LOG = LoggerFactory.getLogger(LinkFaults.class);

  private final FaultSchedule schedule;
  private final SimulatedNetwork network;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;

  LinkFaults(FaultSchedule schedule) {
    this.schedule = schedule;
    network = schedule.getSimulator().getNetwork();
    cluster = schedule.getWorkload().getCluster();
    random = schedule.getRandom();
  }

  /** Returns an action that ends the fault before {@code duration} has passed. */
  Runnable isolateNode(SimulatedNode node, Duration duration) {
    cluster.recordCutOff(node);
    return schedule.applyFor(duration, () -> network.isolate(node.getAddress()), network::heal);
  }

  /** Returns an action that ends the fault before {@code duration} has passed. */
  Runnable splitNetwork(Duration duration) {
    List<SimulatedNode> side =
        random.nextBoolean()
            ? cluster.getNodes().stream().filter(unused -> random.nextBoolean()).toList()
            : schedule.shuffle(cluster.getNodes()).subList(0, cluster.getNodes().size() / 2);
    cluster.recordPartition(side);
    LOG.info("separating {} from the other nodes", side);
    return blockLinks(duration, (source, target) -> side.contains(source) != side.contains(target));
  }

  void blockOneDirection(SimulatedNode node) {
    boolean isOutbound = random.nextBoolean();
    blockLinks(
        schedule.drawDuration(), (source, target) -> node.equals(isOutbound ? source : target));
  }

  void blockRandomLinks() {
    blockLinks(schedule.drawDuration(), (source, target) -> random.nextInt(4) == 0);
  }

  void disturbFrames() {
    NetworkFaults faults =
        new NetworkFaults(drawRate(), drawRate(), drawRate(), schedule.drawDuration());
    schedule.applyTemporarily(
        () -> network.setFaults(faults), () -> network.setFaults(NetworkFaults.NONE));
  }

  /** Restarts servers on each other's IP addresses, which name caches learn only later. */
  void rotateAddresses() {
    List<SimulatedNode> servers = schedule.drawServers();
    LOG.info("rotating the addresses of {}", servers);
    for (int index = 0; index < servers.size(); index++) {
      Peer address = servers.get(index).getAddress();
      Peer target = servers.get((index + 1) % servers.size()).getAddress();
      schedule.applyTemporarily(
          () -> network.redirectAddress(address, target),
          () -> network.redirectAddress(address, address));
    }
    servers.forEach(SimulatedNode::restartProcess);
  }

  private Runnable blockLinks(
      Duration duration, BiPredicate<SimulatedNode, SimulatedNode> isBlocked) {
    return schedule.applyFor(
        duration,
        () -> {
          for (SimulatedNode source : cluster.getNodes()) {
            cluster.getNodes().stream()
                .filter(target -> isBlocked.test(source, target))
                .forEach(target -> network.blockLink(source.getAddress(), target.getAddress()));
          }
        },
        network::heal);
  }

  private double drawRate() {
    return random.nextBoolean() ? 0 : random.nextDouble(0.3);
  }
}
