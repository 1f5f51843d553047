package dev.gtflow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Simulated servers under a {@link FakeController}. */
final class TestCluster {
  static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  static final StorageSettings SMALL_FILES =
      StorageSettings.DEFAULT.withJournalFileBytes(16 << 10).withRepairDelay(Duration.ofSeconds(2));

  final Simulator simulator;
  final StorageSettings settings;
  final FakeController controller = new FakeController();

  final List<TestServer> servers = new ArrayList<>();

  private TestCluster(long seed, StorageSettings settings) {
    simulator = new Simulator(seed);
    this.settings = settings;
  }

  static TestCluster startCluster(long seed, int serverCount, StorageSettings settings) {
    TestCluster cluster = new TestCluster(seed, settings);
    for (int index = 0; index < serverCount; index++) {
      ServerAddress address =
          new ServerAddress("s%03d".formatted(index), new Peer("host" + index, 1));

      cluster.servers.add(new TestServer(cluster, address));
      cluster.controller.putServer(address, Member.FIRST_INCARNATION, NodeState.DOWN);
    }
    cluster.startServers(cluster.servers);
    cluster.awaitPositionReports();
    return cluster;
  }

  void startServers(List<TestServer> selected) {
    waitUntil(
        "servers start",
        () -> {
          selected.forEach(TestServer::startProcess);
          return selected.stream().allMatch(TestServer::isServing);
        });
  }

  /** Runs until the present positions count as witnessed. */
  void awaitPositionReports() {
    simulator.runFor(Duration.ofSeconds(4));
  }

  void waitUntil(String description, BooleanSupplier condition) {
    assertThat(simulator.runUntil(condition, PROGRESS_TIMEOUT))
        .as("stalled: " + description)
        .isTrue();
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    return simulator.await(future, PROGRESS_TIMEOUT);
  }

  void awaitRepair(TestServer observer) {
    simulator.runFor(Duration.ofSeconds(1));
    waitUntil(
        "repair ends",
        () ->
            observer.getReplica().isCurrent()
                && observer.getStorage().getTolerance().degradedSegmentCount() == 0);
  }
}
