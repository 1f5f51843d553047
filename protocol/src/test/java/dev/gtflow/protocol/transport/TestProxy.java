package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.net.Peer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Forwards loopback connections to one port, and makes the open ones fail as a NAT can. */
final class TestProxy implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private record Link(Socket caller, Socket target, AtomicBoolean isSilent) {}

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Queue<Link> links = new ConcurrentLinkedQueue<>();
  private final ServerSocket listener;

  TestProxy(int targetPort) throws IOException {
    listener = new ServerSocket(0, 16, LOOPBACK);
    threads.submit(() -> acceptConnections(targetPort));
  }

  Peer getAddress() {
    return new Peer(LOOPBACK.getHostAddress(), listener.getLocalPort());
  }

  int getConnectionCount() {
    return links.size();
  }

  /** Discards everything on the open connections. New ones work. */
  void silenceConnections() {
    links.forEach(link -> link.isSilent().set(true));
  }

  /** Closes the callers' side of the open connections, and leaves the target's side open. */
  void resetCallers() throws IOException {
    silenceConnections();
    for (Link link : links) {
      link.caller().close();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    resetCallers();
    for (Link link : links) {
      link.target().close();
    }
    threads.shutdown();
  }

  private @Nullable Void acceptConnections(int targetPort) throws IOException {
    while (!listener.isClosed()) {
      Link link =
          new Link(listener.accept(), new Socket(LOOPBACK, targetPort), new AtomicBoolean());
      links.add(link);
      threads.submit(() -> forwardBytes(link.caller(), link.target(), link.isSilent()));
      threads.submit(() -> forwardBytes(link.target(), link.caller(), link.isSilent()));
    }
    return null;
  }

  private static @Nullable Void forwardBytes(Socket source, Socket target, AtomicBoolean isSilent)
      throws IOException {
    byte[] buffer = new byte[16 << 10];
    for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
      if (!isSilent.get()) {
        target.getOutputStream().write(buffer, 0, length);
      }
    }
    return null;
  }
}
