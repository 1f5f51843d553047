package dev.gtflow.control.raft;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Simulated voters, of which the first few bootstrap the group. */
final class RaftCluster {
  static final Duration TIMEOUT = Duration.ofSeconds(30);
  static final RaftSettings DEFAULT_SETTINGS = RaftSettings.createDefault(Duration.ofSeconds(2));
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  final Simulator simulator;
  final List<SimulatedVoter> servers;
  final RaftInvariants invariants;
  private int batchCount;

  /** Creates the servers without starting them. */
  RaftCluster(Simulator simulator, RaftSettings settings, int serverCount, int bootstrapCount) {
    this.simulator = simulator;
    List<Voter> voters =
        IntStream.range(0, serverCount)
            .mapToObj(index -> new Voter("n" + index, 1, new Peer("n" + index, 1)))
            .toList();
    List<Voter> bootstrapVoters = List.copyOf(voters.subList(0, bootstrapCount));
    invariants = new RaftInvariants(bootstrapVoters);
    servers =
        voters.stream()
            .map(
                voter ->
                    new SimulatedVoter(simulator, settings, voter, bootstrapVoters, invariants))
            .toList();
  }

  static List<Voter> listVoters(Collection<SimulatedVoter> servers) {
    return servers.stream().map(server -> server.voter).toList();
  }

  static List<Peer> listAddresses(Collection<SimulatedVoter> servers) {
    return servers.stream().map(server -> server.voter.address()).toList();
  }

  List<SimulatedVoter> shuffleServers() {
    List<SimulatedVoter> shuffled = new ArrayList<>(servers);
    Collections.shuffle(shuffled, new Random(simulator.createRandom().nextLong()));
    return shuffled;
  }

  /** Returns the active servers that consider themselves the leader. */
  List<SimulatedVoter> listLeaders() {
    return servers.stream()
        .filter(server -> server.isActive() && server.findLeaderRole().isPresent())
        .toList();
  }

  SimulatedVoter awaitLeader() {
    waitUntil("one leader", () -> listLeaders().size() == 1);
    return listLeaders().get(0);
  }

  /** Proposes a new batch. */
  CompletableFuture<Void> proposeBatch(SimulatedVoter leader) {
    Bytes batch = Bytes.encodeUtf8("batch " + batchCount++);
    return leader.findLeaderRole().orElseThrow().replicateBatch(batch);
  }

  /** Returns how long it takes until a leader has committed a new batch. */
  Duration commitBatch() {
    Map<Leader, CompletableFuture<Void>> commits = new HashMap<>();
    return waitUntil(
        "a commit",
        () -> {
          for (SimulatedVoter leader : listLeaders()) {
            commits.computeIfAbsent(
                leader.findLeaderRole().orElseThrow(), role -> proposeBatch(leader));
          }
          return commits.values().stream()
              .anyMatch(commit -> commit.isDone() && !commit.isCompletedExceptionally());
        });
  }

  /** Returns how long it takes until {@code members} all know that they are the only voters. */
  Duration changeVoters(List<SimulatedVoter> members) {
    List<Voter> voters = listVoters(members);
    return waitUntil(
        "the change of voters",
        () -> {
          listLeaders()
              .forEach(leader -> leader.findLeaderRole().orElseThrow().setTargetVoters(voters));
          return members.stream().allMatch(member -> hasCommittedVoters(member, voters));
        });
  }

  private static boolean hasCommittedVoters(SimulatedVoter server, List<Voter> voters) {
    if (!server.isStarted()) {
      return false;
    }
    Membership membership = server.getNode().getReplicatedLog().getCommittedMembership();
    return !membership.isJoint()
        && new HashSet<>(membership.voters()).equals(new HashSet<>(voters));
  }

  /** Returns how long {@code condition} took to hold. */
  Duration waitUntil(String description, BooleanSupplier condition) {
    Duration elapsed = Duration.ZERO;
    while (!condition.getAsBoolean()) {
      RaftInvariants.verifyInvariant("progress", elapsed.compareTo(TIMEOUT) < 0, description);
      simulator.runFor(POLL_INTERVAL);
      elapsed = elapsed.plus(POLL_INTERVAL);
    }
    return elapsed;
  }
}
