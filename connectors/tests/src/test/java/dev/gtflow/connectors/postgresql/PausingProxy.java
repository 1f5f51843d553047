package dev.gtflow.connectors.postgresql;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Forwards one PostgreSQL connection, and can stop between two of the client's messages. */
final class PausingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private volatile boolean isPauseRequested;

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

  @Override
  public void close() throws IOException {
    listener.close();
    executor.shutdown();
  }

  /** Returns the number of discarded bytes. */
  private long forwardConnection(int serverPort) throws IOException {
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
