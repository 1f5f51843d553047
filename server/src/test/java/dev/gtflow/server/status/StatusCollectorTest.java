package dev.gtflow.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.LogService;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusCollectorTest {
  @ParameterizedTest
  @CsvSource({"3,3", "200,64"})
  void reportsABoundedNumberOfUnreachableOwners(int ownerCount, int expectedCount) {
    Simulator simulator = new Simulator(1);
    SimulatedProcess process = simulator.startNode(new Peer("local", 1), simulator.createDisk());
    List<Object> reportedIds = new ArrayList<>();
    NodeServices services =
        new NodeServices(
            process,
            new Messenger(process),
            createView(ownerCount),
            createStub(
                FailureReporter.class, (proxy, method, arguments) -> reportedIds.add(arguments[0])),
            createStub(LogService.class, (proxy, method, arguments) -> null),
            new Metrics(),
            process::getWallClockMillis);
    StatusCollector collector =
        new StatusCollector(
            services,
            () -> {
              throw new AssertionError("the local node owns no task");
            });
    List<TaskId> tasks =
        IntStream.range(0, ownerCount).mapToObj(index -> new TaskId(1, 0, index)).toList();

    assertThat(simulator.await(collector.collectStatuses(tasks), Duration.ofSeconds(10))).isEmpty();

    assertThat(reportedIds).hasSize(expectedCount).doesNotHaveDuplicates();
  }

  /** Returns a view in which each partition has its own owner. */
  private static ClusterView createView(int ownerCount) {
    List<NodeInfo> owners =
        IntStream.range(0, ownerCount)
            .mapToObj(index -> "owner-" + index)
            .map(
                id ->
                    new NodeInfo(
                        id, id, NodeRole.SERVER, new Peer(id, 1), 1, 1, NodeState.UP, 0, "", ""))
            .toList();
    return createStub(
        ClusterView.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "getLocalNodeId" -> "local";
              case "getNodes" -> owners;
              case "getJobs", "getLocalAssignments" -> List.of();
              case "findOwner" -> Optional.of(owners.get(((TaskId) arguments[0]).partition()));
              case "addListener" -> Cancellable.NONE;
              default -> InvocationHandler.invokeDefault(proxy, method, arguments);
            });
  }

  private static <T> T createStub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
