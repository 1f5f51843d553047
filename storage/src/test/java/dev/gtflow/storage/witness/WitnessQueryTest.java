package dev.gtflow.storage.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.ServerAddress;
import dev.gtflow.protocol.net.Messenger;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.witness.WitnessMessages.PositionReply;
import dev.gtflow.storage.witness.WitnessMessages.QueryPosition;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WitnessQueryTest {
  @Test
  void aBareMajorityStartsAlthoughAPeerHasNotSeenARemoval() {
    assertThat(completesWithOnePeer(3, 4)).isTrue();
  }

  @Test
  void anOldDiskCannotStartWithTheQuorumOfASmallerCluster() {
    assertThat(completesWithOnePeer(3, 5)).isFalse();
  }

  private static boolean completesWithOnePeer(int storedServerCount, int reportedServerCount) {
    Simulator simulator = new Simulator(1);
    PositionReply reply =
        new PositionReply(Optional.empty(), Optional.of(selectWitnesses(reportedServerCount)));
    new Messenger(simulator.startNode(new Peer("s1", 1), simulator.createDisk()))
        .serve(
            QueryPosition.class,
            Permission.NODE,
            (peer, query) -> CompletableFuture.completedFuture(reply));
    SimulatedProcess starting = simulator.startNode(new Peer("s0", 1), simulator.createDisk());
    WitnessQuery query =
        new WitnessQuery(
            starting.getMainLoop(),
            new Messenger(starting),
            selectWitnesses(storedServerCount),
            new QueryPosition("s0", Optional.empty()),
            position -> {});
    return simulator.runUntil(query.start()::isDone, Duration.ofSeconds(30));
  }

  private static WitnessSet selectWitnesses(int serverCount) {
    return WitnessSet.select(
        "s0",
        IntStream.range(0, serverCount)
            .mapToObj(index -> new ServerAddress("s" + index, new Peer("s" + index, 1)))
            .toList());
  }
}
