package dev.gtflow.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulatorTest {
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Peer ADDRESS = new Peer("node", 1);

  @MessageType(id = 900)
  record Numbered(int number) implements Message {}

  /** A client and a node that records what it receives. */
  private static final class Pair {
    final List<Integer> received = new ArrayList<>();
    final List<DisconnectCause> disconnects = new ArrayList<>();
    final Simulator simulator;
    final SimulatedProcess node;
    final Messenger client;

    Pair(long seed) {
      simulator = new Simulator(seed);
      node = simulator.startNode(ADDRESS, simulator.createDisk());
      new Messenger(node)
          .subscribe(
              Numbered.class, Permission.ANY, (peer, message) -> received.add(message.number()));
      client = new Messenger(simulator.startClient(Permission.READ));
      client.addDisconnectListener((peer, cause, detail) -> disconnects.add(cause));
    }

    void sendMessages(int count) {
      IntStream.range(0, count).forEach(number -> client.send(ADDRESS, new Numbered(number)));
      simulator.runFor(SECOND);
    }
  }

  @Test
  void blockedActionKeepsItsChargedTimeAndTheOrderOfWhatItSubmits() {
    Simulator simulator = new Simulator(1);
    SimulatedProcess node = simulator.startNode(ADDRESS, simulator.createDisk());
    EventLoop loop = node.createLoop("blocking");
    loop.permitBlocking();
    List<Integer> submitted = new ArrayList<>();
    CompletableFuture<Void> read = new CompletableFuture<>();
    simulator.schedule(SECOND.toNanos() / 100, () -> read.complete(null));

    loop.execute(
        () -> {
          simulator.chargeTime(SECOND.toNanos() / 2);
          node.getMainLoop().execute(() -> submitted.add(1));
          loop.awaitCompletion(read);
          node.getMainLoop().execute(() -> submitted.add(2));
        });
    simulator.runFor(SECOND);

    assertThat(submitted).containsExactly(1, 2);
  }

  @Test
  void deliversInOrderWithoutFaults() {
    Pair pair = new Pair(1);
    pair.sendMessages(100);
    assertThat(pair.received).hasSize(100).isSorted();
  }

  @Test
  void aSeedReplaysItsNetworkFaults() {
    List<Integer> received = receiveWithFaults(1);
    assertThat(receiveWithFaults(1)).isEqualTo(received).isNotEqualTo(receiveWithFaults(2));
    assertThat(new TreeSet<>(received)).hasSizeLessThan(100).hasSizeLessThan(received.size());
    assertThat(received).isNotEqualTo(received.stream().sorted().toList());
  }

  @Test
  void aPausedProcessReceivesWhenResumed() {
    Pair pair = new Pair(1);
    pair.node.pause();
    pair.sendMessages(2);
    assertThat(pair.received).isEmpty();
    pair.node.resume();
    pair.simulator.runFor(SECOND);
    assertThat(pair.received).containsExactly(0, 1);
  }

  @Test
  void aKillResetsConnections() {
    Pair pair = new Pair(1);
    pair.sendMessages(1);
    pair.node.kill();
    pair.simulator.runFor(SECOND);
    pair.sendMessages(1);
    assertThat(pair.disconnects).containsExactly(DisconnectCause.CLOSED, DisconnectCause.REFUSED);
  }

  @Test
  void aPowerLossIsSilent() {
    Pair pair = new Pair(1);
    pair.sendMessages(1);
    pair.node.losePower();
    pair.sendMessages(1);
    assertThat(pair.disconnects).isEmpty();
    assertThat(pair.received).hasSize(1);
  }

  @Test
  void aPowerLossKeepsSyncedWritesAndDropsOrTearsOthers() throws IOException {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 100; seed++) {
      SimulatedProcess node = new Pair(seed).node;
      DiskFile file = node.getDisk().open("file");
      file.write(0, Bytes.encodeUtf8("ab").asByteBuffer());
      file.sync();
      file.write(2, Bytes.encodeUtf8("cd").asByteBuffer());
      node.losePower();
      outcomes.add(node.getDisk().readFile("file").orElseThrow().decodeUtf8());
    }
    assertThat(outcomes).containsExactly("ab", "abc", "abcd");
  }

  @Test
  void aDuplicateProcessReceivesOnlyNewConnections() {
    Pair pair = new Pair(1);
    pair.sendMessages(1);
    List<Integer> duplicateReceived = new ArrayList<>();
    new Messenger(pair.simulator.startDuplicateNode(ADDRESS, pair.simulator.createDisk()))
        .subscribe(
            Numbered.class,
            Permission.ANY,
            (peer, message) -> duplicateReceived.add(message.number()));

    new Messenger(pair.simulator.startClient(Permission.READ)).send(ADDRESS, new Numbered(7));
    pair.sendMessages(1);

    assertThat(pair.received).containsExactly(0, 0);
    assertThat(duplicateReceived).containsExactly(7);
  }

  @Test
  void aRedirectedConnectionAnswersUnderTheDialedAddress() {
    Simulator simulator = new Simulator(1);
    new Messenger(simulator.startNode(ADDRESS, simulator.createDisk()))
        .serve(
            Numbered.class,
            Permission.ANY,
            (peer, request) -> CompletableFuture.completedFuture(request));
    Peer formerAddress = new Peer("former", 1);
    simulator.getNetwork().redirectAddress(formerAddress, ADDRESS);
    Messenger client = new Messenger(simulator.startClient(Permission.READ));

    var response = client.call(formerAddress, new Numbered(7), Numbered.class, SECOND.toNanos());

    assertThat(simulator.await(response, SECOND)).isEqualTo(new Numbered(7));
  }

  @Test
  void aSectorIsUnreadableUntilItIsWritten() throws IOException {
    SimulatedDisk disk = new Simulator(1).createDisk();
    DiskFile file = disk.open("file");
    file.write(0, ByteBuffer.allocate(1024));
    disk.markSectorUnreadable("file", 600);

    file.read(0, ByteBuffer.allocate(512));
    assertThatThrownBy(() -> disk.readFile("file")).isInstanceOf(IOException.class);
    file.write(512, ByteBuffer.allocate(512));
    assertThat(disk.readFile("file")).isPresent();
  }

  private static List<Integer> receiveWithFaults(long seed) {
    Pair pair = new Pair(seed);
    pair.simulator.getNetwork().setFaults(new NetworkFaults(0.2, 0.2, 0.2, SECOND));
    pair.sendMessages(100);
    return pair.received;
  }
}
