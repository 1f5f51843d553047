package dev.gtflow.control.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.simulator.NetworkFaults;
import dev.gtflow.simulator.SimulatedNetwork;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One seeded run of Raft with proposals, membership changes and faults. Some faults occur at random
 * times, and others in the event in which a voter votes, wins, changes the membership or commits.
 */
final class RaftSimulation {
  private static final int STEP_COUNT = 250;

  /** The part of a voter's state whose changes trigger checks and faults. */
  private record Observation(
      int term,
      Optional<Voter> votedFor,
      boolean isLeader,
      Membership membership,
      long commitIndex) {
    static Observation of(SimulatedVoter server) {
      RaftStore store = server.getStore();
      return new Observation(
          store.getTerm(),
          store.getVotedFor(),
          server.findLeaderRole().isPresent(),
          store.getLog().getMembership(),
          server.getCommitIndex());
    }

    /** Returns the relative probability of a fault after the change from {@code previous}. */
    double getFaultWeight(Observation previous) {
      if (isLeader) {
        return !previous.isLeader || !membership.equals(previous.membership) ? 1 : 0.1;
      }
      return votedFor.isPresent() && !votedFor.equals(previous.votedFor) ? 0.2 : 0;
    }
  }

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final RaftCluster cluster;
  private final List<SimulatedVoter> servers;
  private final Map<SimulatedVoter, Observation> observations = new HashMap<>();
  private double triggerRate;

  RaftSimulation(long seed) {
    simulator = new Simulator(seed);
    network = simulator.getNetwork();
    random = simulator.createRandom();
    boolean isRelayed = seed % 3 == 2;
    int serverCount = isRelayed ? random.nextInt(6, 15) : random.nextInt(3, 8);
    RaftSettings settings =
        new RaftSettings(
            MILLISECONDS.toNanos(random.nextInt(200, 2000)),
            isRelayed ? 4 : serverCount,
            random.nextInt(2, 60),
            random.nextBoolean() ? 1 : 1 << 20);
    cluster = new RaftCluster(simulator, settings, serverCount, random.nextInt(serverCount) + 1);
    servers = cluster.servers;
    triggerRate = random.nextDouble(0.7);
  }

  /** Returns the trace hash. */
  long run() {
    network.setFaults(new NetworkFaults(random.nextDouble(0.1), 0.05, 0.05, Duration.ofSeconds(3)));
    servers.forEach(SimulatedVoter::ensureRunning);
    for (int step = 0; step < STEP_COUNT; step++) {
      if (random.nextInt(12) == 0) {
        injectFault(chooseServer());
      } else if (random.nextInt(15) == 0) {
        network.heal();
      }
      servers.stream()
          .filter(server -> random.nextInt(5) == 0)
          .forEach(SimulatedVoter::ensureRunning);
      cluster.listLeaders().forEach(this::submitRequest);
      runFor(Duration.ofMillis(random.nextInt(400)));
    }
    triggerRate = 0;
    verifyProgressOfMinimalQuorum();
    servers.forEach(SimulatedVoter::ensureRunning);
    cluster.changeVoters(servers);
    observeServers();
    return simulator.getTraceHash();
  }

  private void submitRequest(SimulatedVoter server) {
    Leader leader = server.findLeaderRole().orElseThrow();
    switch (random.nextInt(12)) {
      case 0, 1 ->
          leader.setTargetVoters(
              RaftCluster.listVoters(
                  cluster.shuffleServers().subList(0, random.nextInt(servers.size()) + 1)));
      case 2 -> {
        // Two successors compete in one term.
        leader.transferLeadership(chooseServer().voter);
        leader.transferLeadership(chooseServer().voter);
      }
      default ->
          IntStream.range(0, random.nextInt(3)).forEach(count -> cluster.proposeBatch(server));
    }
  }

  private void injectFault(SimulatedVoter server) {
    switch (random.nextInt(10)) {
      case 0 -> server.getProcess().kill();
      case 1 -> server.getProcess().pause();
      case 2 -> server.disk.losePowerAtNextSync();
      case 3 -> {
        server.getProcess().losePower();
        server.ensureRunning();
      }
      case 4 -> servers.forEach(other -> other.getProcess().losePower());
      case 5 -> server.disk.setMaxSyncLatency(Duration.ofMillis(1L << random.nextInt(9)));
      case 6 -> network.blockLink(server.voter.address(), chooseServer().voter.address());
      case 7 -> network.isolate(server.voter.address());
      default -> {
        List<Peer> addresses = RaftCluster.listAddresses(cluster.shuffleServers());
        int halfCount = addresses.size() / 2;
        network.heal();
        network.partition(
            addresses.subList(0, halfCount), addresses.subList(halfCount, addresses.size()));
      }
    }
  }

  private void runFor(Duration duration) {
    simulator.runUntil(
        () -> {
          observeServers();
          return false;
        },
        duration);
  }

  private void observeServers() {
    for (SimulatedVoter server : servers) {
      if (!server.isStarted()) {
        continue;
      }
      Observation observation = Observation.of(server);
      Observation previous = observations.put(server, observation);
      if (!observation.equals(previous)) {
        cluster.invariants.verifyVoter(server);
        if (observation.isLeader()) {
          cluster.invariants.verifyCommitIsFinal(servers);
        }
        if (previous != null
            && random.nextDouble() < triggerRate * observation.getFaultWeight(previous)) {
          injectFault(server);
        }
      }
    }
  }

  /** Keeps as many servers down as the committed membership and all later ones tolerate. */
  private void verifyProgressOfMinimalQuorum() {
    network.setFaults(NetworkFaults.NONE);
    for (SimulatedVoter server : servers) {
      network.isolate(server.voter.address());
      server.disk.cancelSyncFaults();
      server.ensureRunning();
    }
    runFor(Duration.ofSeconds(8));
    Set<Membership> memberships = new HashSet<>();
    memberships.add(cluster.invariants.getCommittedMembership());
    for (SimulatedVoter server : servers) {
      server
          .getStore()
          .getLog()
          .getEntriesFrom(cluster.invariants.getCommitIndex())
          .forEach(entry -> entry.membership().ifPresent(memberships::add));
    }
    Set<Voter> survivors = new HashSet<>(RaftCluster.listVoters(servers));
    for (SimulatedVoter server : cluster.shuffleServers()) {
      survivors.remove(server.voter);
      if (memberships.stream().allMatch(membership -> membership.isQuorum(survivors::contains))) {
        server.getProcess().losePower();
      } else {
        survivors.add(server.voter);
      }
    }
    network.heal();
    cluster.commitBatch();
  }

  private SimulatedVoter chooseServer() {
    return servers.get(random.nextInt(servers.size()));
  }
}
