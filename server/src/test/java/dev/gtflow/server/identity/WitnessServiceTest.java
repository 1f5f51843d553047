package dev.gtflow.server.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.identity.DiskClaim;
import dev.gtflow.protocol.identity.Incarnations;
import dev.gtflow.protocol.identity.Membership;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.identity.WriteCounts;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.witness.JournalPositions;
import dev.gtflow.storage.witness.ServerPosition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessServiceTest {
  private static final Member SERVER = new Member("server", 1);

  private final DiskClaim first =
      DiskClaim.NONE.withIncarnations(new Incarnations(1, 1)).withStart(WriteCounts.ZERO, 0);
  private final WitnessService witness = createWitness();

  /** The second run found 66 writes, and a relayed message may precede its handshake. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void laterPositionShowsALossOnlyIfTheEarlierRunSentIt(
      long senderStartId, boolean isLossExpected) {
    witness.startRecording(Map.of());
    witness.trackPeer(describeRun(1, first));

    witness.observeRaftPosition(SERVER, senderStartId, 71);

    DiskClaim second = first.withStart(new WriteCounts(0, 0, 66), 0);
    assertThat(witness.findLoss(describeRun(2, second)).isPresent()).isEqualTo(isLossExpected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void attributesRelayedJournalPositionsToTheirStart(boolean isFromFirstRun) {
    witness.startRecording(Map.of());
    witness.trackPeer(describeRun(1, first));
    DiskClaim second = first.withStart(new WriteCounts(66, 0, 0), 0);

    witness.observePosition(
        new ServerPosition(
            SERVER,
            (isFromFirstRun ? first : second).getStartToken(),
            new JournalPositions(71, 0)));

    assertThat(witness.findLoss(describeRun(2, second)).isPresent()).isEqualTo(isFromFirstRun);
  }

  private static WitnessService createWitness() {
    Simulator simulator = new Simulator(1);
    SimulatedProcess process = simulator.startNode(new Peer("witness", 1), simulator.createDisk());
    LocalIdentity identity = new LocalIdentity(process, process.getMainLoop(), "witness", 9);
    identity.adoptMembership(new Membership(7, true, 1, List.of(), List.of()));
    return new WitnessService(process, new Messenger(process), process.getMainLoop(), identity);
  }

  private static ProcessIdentity describeRun(long startId, DiskClaim claim) {
    return new ProcessIdentity(
        new Peer("server", 1), SERVER.nodeId(), startId, 7, true, 0, 0, claim);
  }
}
