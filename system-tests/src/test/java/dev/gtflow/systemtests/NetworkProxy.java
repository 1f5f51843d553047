package dev.gtflow.systemtests;

import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.WireFormat;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.agrona.CloseHelper;

/**
 * Forwards each node's advertised address to the interface on which it listens, and partitions the
 * nodes without privileges. Like TCP over a failed link, it holds bytes and delivers them after the
 * partition ends. Clients reach every node.
 */
final class NetworkProxy implements AutoCloseable {
  static final String LISTEN_HOST = "127.0.0.2";

  private static final int CLIENT_PORT = 0;

  private record Link(int sourcePort, int targetPort) {}

  private final List<Integer> ports = new ArrayList<>();
  private final Set<Link> blockedLinks = ConcurrentHashMap.newKeySet();
  private final Set<AutoCloseable> sockets = ConcurrentHashMap.newKeySet();
  private final ExecutorService threads = Executors.newCachedThreadPool();

  NetworkProxy(List<LocalNode> nodes) throws IOException {
    nodes.forEach(node -> ports.add(node.port()));
    for (int port : ports) {
      ServerSocket listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
      sockets.add(listener);
      threads.submit(() -> acceptConnections(listener));
    }
  }

  void blockTraffic(List<LocalNode> sources, List<LocalNode> targets) {
    for (LocalNode source : sources) {
      targets.forEach(target -> blockedLinks.add(new Link(source.port(), target.port())));
    }
  }

  void unblockTraffic(List<LocalNode> sources) {
    sources.forEach(source -> blockedLinks.removeIf(link -> link.sourcePort() == source.port()));
  }

  /** Closes all connections and drops the bytes that they hold, as TCP does after a timeout. */
  void closeConnections() {
    sockets.stream().filter(Socket.class::isInstance).forEach(CloseHelper::quietClose);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    CloseHelper.quietCloseAll(sockets);
  }

  private Void acceptConnections(ServerSocket listener) throws IOException {
    while (true) {
      Socket caller = listener.accept();
      sockets.add(caller);
      threads.submit(() -> forwardConnection(caller));
    }
  }

  private Void forwardConnection(Socket caller) throws IOException, InterruptedException {
    int targetPort = caller.getLocalPort();
    try (caller;
        Socket target = new Socket(LISTEN_HOST, targetPort)) {
      sockets.add(target);
      byte[] buffer = new byte[1024];
      byte[] greeting = Arrays.copyOf(buffer, Math.max(0, caller.getInputStream().read(buffer)));
      int sourcePort = findAdvertisedPort(greeting);
      threads.submit(
          () -> copyBytes(target, caller, new Link(targetPort, sourcePort), new byte[0]));
      return copyBytes(caller, target, new Link(sourcePort, targetPort), greeting);
    }
  }

  /** A node names its own address in the first frame of each connection. */
  private int findAdvertisedPort(byte[] greeting) {
    String text = new String(greeting, StandardCharsets.ISO_8859_1);
    for (int port : ports) {
      byte[] address = WireFormat.of(Peer.class).encode(new Peer("127.0.0.1", port)).toArray();
      if (text.contains(new String(address, StandardCharsets.ISO_8859_1))) {
        return port;
      }
    }
    return CLIENT_PORT;
  }

  private Void copyBytes(Socket source, Socket target, Link link, byte[] firstBytes)
      throws IOException, InterruptedException {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      byte[] buffer = Arrays.copyOf(firstBytes, 1 << 16);
      for (int length = firstBytes.length; ; length = source.getInputStream().read(buffer)) {
        while (blockedLinks.contains(link)) {
          Thread.sleep(20);
        }
        if (length < 0) {
          return null;
        }
        target.getOutputStream().write(buffer, 0, length);
      }
    }
  }
}
