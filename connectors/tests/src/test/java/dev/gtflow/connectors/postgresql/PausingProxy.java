package dev.gtflow.connectors.postgresql;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Forwards one PostgreSQL connection, and can stop between two of the client's messages. */
final class PausingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile boolean isPauseRequested;
  private volatile boolean stopsReading;

  PausingProxy(int serverPort) throws IOException {
    executor.submit(() -> forwardConnection(serverPort));
  }

  String getUrl() {
    return PostgresqlServer.formatUrl(listener.getLocalPort())
        + "&sslmode=disable&gssEncMode=disable";
  }

  /** Discards what the client sends after its next Query or Execute message. */
  void pauseAfterNextStatement() {
    isPauseRequested = true;
  }

  /** Reads nothing after the next statement, so that the client's send buffer fills. */
  void stopReadingAfterNextStatement() {
    stopsReading = true;
    pauseAfterNextStatement();
  }

  @Override
  public void close() throws IOException {
    closed.countDown();
    listener.close();
    executor.shutdown();
  }

  /** Returns the number of discarded bytes. */
  private long forwardConnection(int serverPort) throws IOException, InterruptedException {
    try (Socket client = listener.accept();
        Socket server = new Socket(listener.getInetAddress(), serverPort)) {
      executor.submit(() -> server.getInputStream().transferTo(client.getOutputStream()));
      DataInputStream input = new DataInputStream(client.getInputStream());
      DataOutputStream output = new DataOutputStream(server.getOutputStream());
      // The start-up message has no type.
      forwardBody(input, output);
      boolean isPaused = false;
      while (!isPaused) {
        byte type = input.readByte();
        isPaused = isPauseRequested && (type == 'Q' || type == 'E');
        output.write(type);
        forwardBody(input, output);
      }
      if (stopsReading) {
        closed.await();
      }
      return input.transferTo(OutputStream.nullOutputStream());
    }
  }

  private static void forwardBody(DataInputStream input, DataOutputStream output)
      throws IOException {
    int length = input.readInt();
    output.writeInt(length);
    output.write(input.readNBytes(length - Integer.BYTES));
  }
}
