package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.forward.ForwardingService;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Eight workers and their server on one machine, and a server that replies on another. */
class ForwardingTest {
  private static final int WORKER_COUNT = 8;

  @MessageType(id = 900)
  record Request(int number, Bytes padding) implements Message {}

  @MessageType(id = 901)
  record Reply(int number) implements Message {}

  private final Simulator simulator = new Simulator(1);
  private final List<NodeInfo> nodes =
      IntStream.range(0, WORKER_COUNT + 2).mapToObj(ForwardingTest::describeNode).toList();
  private final List<Endpoint> endpoints = nodes.stream().map(Endpoint::new).toList();
  private final Endpoint remote = endpoints.get(0);
  private final Endpoint forwarder = endpoints.get(1);
  private final Endpoint worker = endpoints.get(2);
  private final List<Endpoint> workers = endpoints.subList(2, endpoints.size());

  @Test
  void combinesTheRequestsAndRepliesOfAMachine() {
    workers.forEach(sender -> sender.sendRequest(1, 0));
    simulator.runFor(Duration.ofSeconds(1));
    long frameCount = remote.process.getFrameCount();

    workers.forEach(sender -> sender.sendRequest(2, 0));
    simulator.runFor(Duration.ofMillis(30));

    assertThat(remote.process.getFrameCount() - frameCount).isEqualTo(2);
    for (Endpoint sender : workers) {
      assertThat(sender.replies).containsExactly(1, 2);
      assertThat(remote.isConnectedTo(sender)).isFalse();
    }
  }

  @Test
  void sendsLargeFramesDirectly() {
    worker.sendRequest(1, 10_000);
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(worker.replies).containsExactly(1);
    assertThat(forwarder.process.getFrameCount()).isZero();
  }

  @Test
  void bypassesAPausedServerUntilItResponds() {
    forwarder.process.pause();
    worker.sendRequest(1, 0);
    simulator.runFor(Duration.ofMillis(280));
    worker.sendRequest(2, 0);
    simulator.runFor(Duration.ofMillis(20));
    assertThat(worker.replies).containsExactly(1, 2);

    simulator.runFor(Duration.ofSeconds(5));
    worker.sendRequest(3, 0);
    simulator.runFor(Duration.ofMillis(20));
    assertThat(worker.replies).containsExactly(1, 2, 3);

    simulator.runFor(Duration.ofSeconds(5));
    forwarder.process.resume();
    worker.sendRequest(4, 0);
    simulator.runFor(Duration.ofSeconds(1));
    simulator.getNetwork().partition(List.of(worker.address), List.of(remote.address));
    worker.sendRequest(5, 0);
    simulator.runFor(Duration.ofMillis(30));
    assertThat(worker.replies).endsWith(5);
  }

  @Test
  void repeatsFramesThatAKilledServerHeld() {
    worker.sendRequest(1, 0);
    simulator.runFor(Duration.ofSeconds(1));
    worker.sendRequest(2, 0);
    simulator.runFor(Duration.ofMillis(3));
    forwarder.process.kill();
    simulator.runFor(Duration.ofMillis(30));

    assertThat(worker.replies).containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void dropsFramesOfASupersededProcess(boolean isKnownToForwarder) {
    Endpoint informed = isKnownToForwarder ? forwarder : remote;
    worker.sendRequest(1, 0);
    simulator.runFor(Duration.ofSeconds(1));
    informed.knownNodes.set(2, describeNode(2, /* startId= */ 99));
    informed.listeners.forEach(Runnable::run);

    worker.sendRequest(2, 0);
    workers.get(1).sendRequest(3, 0);
    simulator.runFor(Duration.ofMillis(100));

    assertThat(remote.requests).containsExactly(1, 3);
  }

  private static NodeInfo describeNode(int index) {
    return describeNode(index, index + 1L);
  }

  private static NodeInfo describeNode(int index, long startId) {
    String id = "node-" + index;
    NodeRole role = index < 2 ? NodeRole.SERVER : NodeRole.WORKER;
    String machine = index == 0 ? "remote" : "local";
    return new NodeInfo(id, machine, role, new Peer(id, 1), 1, startId, NodeState.UP, 0, "", "");
  }

  private final class Endpoint {
    final Peer address;
    final SimulatedProcess process;
    final Messenger messenger;
    final List<NodeInfo> knownNodes = new ArrayList<>(nodes);
    final List<Runnable> listeners = new ArrayList<>();
    final List<Integer> requests = new ArrayList<>();
    final List<Integer> replies = new ArrayList<>();

    Endpoint(NodeInfo node) {
      address = node.address();
      process = simulator.startNode(address, simulator.createDisk());
      messenger = new Messenger(process);
      new ForwardingService(process, messenger, createView(node), new Metrics()).start();
      messenger.subscribe(
          Reply.class, Permission.NODE, (peer, reply) -> replies.add(reply.number()));
      messenger.subscribe(
          Request.class,
          Permission.NODE,
          (peer, request) -> {
            requests.add(request.number());
            messenger.sendReply(peer, new Reply(request.number()));
          });
    }

    void sendRequest(int number, int paddingBytes) {
      Request request = new Request(number, Bytes.wrap(new byte[paddingBytes]));
      process.getMainLoop().execute(() -> messenger.sendForwardable(remote.address, request));
    }

    boolean isConnectedTo(Endpoint other) {
      return messenger.getLastReceiveNanos(other.address) != Network.NEVER;
    }

    private ClusterView createView(NodeInfo node) {
      InvocationHandler handler =
          (proxy, method, arguments) ->
              switch (method.getName()) {
                case "getLocalNodeId" -> node.id();
                case "getLocalStartId" -> node.startId();
                case "findNode" -> Optional.of(node);
                case "getNodes" -> knownNodes;
                case "getSlowNodes" -> Map.of();
                case "addListener" -> {
                  listeners.add((Runnable) arguments[0]);
                  yield Cancellable.NONE;
                }
                default -> throw new UnsupportedOperationException(method.getName());
              };
      return (ClusterView)
          Proxy.newProxyInstance(
              getClass().getClassLoader(), new Class<?>[] {ClusterView.class}, handler);
    }
  }
}
