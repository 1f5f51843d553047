package dev.gtflow.cli.local;

import dev.gtflow.protocol.cluster.NodeRole;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The shape of a local cluster. Node {@code i} listens on {@code basePort + 2 * i}, serves HTTP on
 * the next port and has the machine label {@code i % machineCount}. The nodes' Kafka ports follow
 * those.
 */
public record ClusterLayout(int nodeCount, int machineCount, int basePort) {
  public static final int DEFAULT_BASE_PORT = 7400;

  private static final int PORTS_PER_NODE = 2;

  /** Includes the Kafka port, which most clusters do not bind. */
  private static final int RESERVED_PORTS_PER_NODE = 3;

  private static final int MAX_NODE_COUNT = 2000;
  private static final int MAX_PORT_ATTEMPTS = 100;

  /** Outlasts a node's start. Permanent reservations would leave no range for a large cluster. */
  private static final int RESERVATION_SECONDS = 30;

  public ClusterLayout {
    checkRange("nodes", nodeCount, MAX_NODE_COUNT);
    checkRange("machines", machineCount, nodeCount);
    checkRange("base port", basePort, 65_536 - RESERVED_PORTS_PER_NODE * nodeCount);
  }

  /**
   * Returns a layout on a random range of ports that are free now. No other call, in any process,
   * returns one of them while the nodes start.
   */
  public static ClusterLayout withFreePorts(int nodeCount, int machineCount) {
    checkRange("nodes", nodeCount, MAX_NODE_COUNT);
    int portCount = RESERVED_PORTS_PER_NODE * nodeCount;
    PortRange ports = PortRange.chooseListeningRange(PortRange.readEphemeralRange(), portCount);
    for (int attempt = 0; attempt < MAX_PORT_ATTEMPTS; attempt++) {
      int offset = ThreadLocalRandom.current().nextInt(ports.countPorts() - portCount + 1);
      ClusterLayout layout = new ClusterLayout(nodeCount, machineCount, ports.first() + offset);
      if (layout.tryReservePorts()) {
        return layout;
      }
    }
    throw new IllegalStateException("no free port range for " + nodeCount + " nodes");
  }

  private boolean tryReservePorts() {
    // Reserve first: findUsedPort binds each port briefly, which could fail another layout's node.
    Optional<PortReservation> reservation =
        PortReservation.tryReserve(
            new PortRange(basePort, basePort + RESERVED_PORTS_PER_NODE * nodeCount - 1));
    if (reservation.isEmpty()) {
      return false;
    }
    if (findUsedPort().isPresent()) {
      reservation.get().close();
      return false;
    }
    CompletableFuture.delayedExecutor(RESERVATION_SECONDS, TimeUnit.SECONDS)
        .execute(reservation.get()::close);
    return true;
  }

  /** Returns the first port of this layout that another socket has bound. */
  public OptionalInt findUsedPort() {
    return IntStream.range(basePort, basePort + PORTS_PER_NODE * nodeCount)
        .filter(port -> !isPortFree(port))
        .findFirst();
  }

  List<LocalNode> createNodes(Path directory) {
    return IntStream.range(0, nodeCount).mapToObj(index -> createNode(directory, index)).toList();
  }

  private LocalNode createNode(Path directory, int index) {
    String id = "node-" + index;
    int port = basePort + PORTS_PER_NODE * index;
    return new LocalNode(
        id,
        "machine-" + index % machineCount,
        index < machineCount ? NodeRole.SERVER : NodeRole.WORKER,
        port,
        port + 1,
        basePort + PORTS_PER_NODE * nodeCount + index,
        directory.resolve(id),
        directory.resolve("logs").resolve(id + ".log"));
  }

  private static boolean isPortFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }

  private static void checkRange(String name, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw new IllegalArgumentException(name + " must be from 1 to " + maximum + ", got " + value);
    }
  }
}
