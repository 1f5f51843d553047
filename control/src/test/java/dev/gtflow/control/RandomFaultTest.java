package dev.gtflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentList;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.simulator.NetworkFaults;
import dev.gtflow.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random faults while tasks publish segment lists. {@code -Dgtflow.seedCount} runs more seeds. */
class RandomFaultTest {
  private static final class Run {
    final TestCluster cluster;
    final RandomGenerator random;
    final List<TestNode> servers;
    final JobInfo job;
    final Map<List<Object>, Object> observedValues = new HashMap<>();
    final List<CompletableFuture<SegmentList>> publications = new ArrayList<>();

    Run(int seed) {
      int serverCount = 3 + seed % 4;
      cluster = TestCluster.startCluster(seed, serverCount, seed % 3);
      random = cluster.simulator.createRandom();
      servers = cluster.nodes.subList(0, serverCount);
      job = cluster.createJob("job", 6, 2);
    }

    long executeRun() {
      cluster
          .simulator
          .getNetwork()
          .setFaults(new NetworkFaults(random.nextDouble(0.1), 0.05, 0.05, Duration.ofSeconds(3)));
      for (int step = 0; step < 200; step++) {
        if (random.nextInt(4) == 0) {
          injectFault(chooseNode());
        }
        TestNode node = chooseNode();
        if (node.isActive()) {
          node.getView()
              .getLocalAssignments()
              .forEach(
                  owned -> publications.add(TestCluster.publishSegments(node, owned, servers)));
        }
        cluster.simulator.runFor(Duration.ofMillis(random.nextInt(400)));
        cluster.nodes.forEach(this::verifyAgreement);
      }
      verifyRecovery();
      return cluster.simulator.getTraceHash();
    }

    TestNode chooseNode() {
      return cluster.nodes.get(random.nextInt(cluster.nodes.size()));
    }

    void injectFault(TestNode node) {
      if (!node.isActive()) {
        reviveNode(node);
        return;
      }
      SimulatedNetwork network = cluster.simulator.getNetwork();
      switch (random.nextInt(12)) {
        case 0 -> node.getProcess().kill();
        case 1 -> node.getProcess().losePower();
        case 2 -> node.getProcess().pause();
        case 3 -> network.isolate(node.address);
        case 4 -> network.blockLink(node.address, chooseNode().address);
        case 5 -> wipeDisk(servers.get(0));
        case 6 -> node.disk.setMaxSyncLatency(Duration.ofMillis(random.nextInt(1, 300)));
        default -> network.heal();
      }
    }

    void wipeDisk(TestNode node) {
      node.getProcess().kill();
      node.disk = cluster.simulator.createDisk();
    }

    void reviveNode(TestNode node) {
      if (node.getProcess().isAlive()) {
        node.getProcess().resume();
      } else {
        node.startProcess();
      }
    }

    /** No two replicas may ever differ on an epoch's owner or on a version of a segment list. */
    void verifyAgreement(TestNode node) {
      for (TaskId task : job.listTasks()) {
        node.getView()
            .findAssignment(task)
            .ifPresent(owner -> verifyValue(List.of(task, owner.epoch()), owner));
      }
      node.getControl()
          .getLogCatalog()
          .getSegmentLists()
          .forEach(
              (log, segmentList) -> verifyValue(List.of(log, segmentList.version()), segmentList));
    }

    void verifyValue(List<Object> key, Object value) {
      assertThat(observedValues.computeIfAbsent(key, absent -> value)).isEqualTo(value);
    }

    /** Leaves a bare majority, which excludes the server whose disk may have been wiped. */
    void verifyRecovery() {
      cluster.simulator.getNetwork().heal();
      cluster.simulator.getNetwork().setFaults(NetworkFaults.NONE);
      List<TestNode> majority = new ArrayList<>(servers.subList(1, servers.size()));
      while (majority.size() > servers.size() / 2 + 1) {
        majority.remove(random.nextInt(majority.size()));
      }
      cluster.nodes.stream()
          .filter(node -> !majority.contains(node))
          .forEach(node -> node.getProcess().losePower());
      majority.forEach(this::reviveNode);
      TestNode observer = majority.get(0);
      cluster.awaitResult(observer.getControl().getJobCatalog().updateJob(job, false));
      cluster.waitUntilOwned(job, majority);

      List<SegmentList> confirmed =
          publications.stream()
              .filter(result -> result.isDone() && !result.isCompletedExceptionally())
              .map(CompletableFuture::join)
              .toList();
      Set<List<Object>> confirmedVersions = new HashSet<>();
      for (SegmentList segmentList : confirmed) {
        LogId log = segmentList.segments().get(0).id().log();
        assertThat(confirmedVersions.add(List.of(log, segmentList.version())))
            .as("one winner per version")
            .isTrue();
        assertThat(observer.getControl().getLogCatalog().getSegmentList(log).version())
            .isGreaterThanOrEqualTo(segmentList.version());
      }
    }
  }

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("gtflow.firstSeed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("gtflow.seedCount", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsConfirmedChangesAndRecoversWithBareMajority(int seed) {
    new Run(seed).executeRun();
  }

  /** In these runs the voter with the longest log ends up two terms behind the others. */
  @ParameterizedTest
  @ValueSource(ints = {147, 3172, 4347, 4801})
  void electsVoterWhoseTermIsStale(int seed) {
    new Run(seed).executeRun();
  }

  @Test
  void replaysSeedExactly() {
    assertThat(new Run(5).executeRun()).isEqualTo(new Run(5).executeRun());
  }
}
