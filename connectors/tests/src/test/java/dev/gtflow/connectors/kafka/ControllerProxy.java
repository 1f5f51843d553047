package dev.gtflow.connectors.kafka;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.ApiKeys;

/** Forwards a broker's connections to its controller, so that its metadata can be delayed. */
final class ControllerProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService executor = Executors.newCachedThreadPool();

  ControllerProxy(int controllerPort) throws IOException {
    executor.submit(
        () -> {
          while (true) {
            Socket broker = listener.accept();
            Socket controller = new Socket(listener.getInetAddress(), controllerPort);
            AtomicBoolean isFetchConnection = new AtomicBoolean();
            executor.execute(
                () ->
                    forwardMessages(
                        broker,
                        controller,
                        request -> {
                          isFetchConnection.compareAndSet(
                              false, request.getShort(Integer.BYTES) == ApiKeys.FETCH.id);
                          return false;
                        }));
            executor.execute(
                () -> forwardMessages(controller, broker, response -> isFetchConnection.get()));
          }
        });
  }

  int getPort() {
    return listener.getLocalPort();
  }

  /** Delays only metadata, since the broker also forwards administrative requests. */
  synchronized <T> T callWhilePaused(Callable<T> action) throws Exception {
    return action.call();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    executor.shutdown();
  }

  private void forwardMessages(
      Socket source, Socket destination, Predicate<ByteBuffer> isPausable) {
    try (source;
        destination) {
      DataInputStream input = new DataInputStream(source.getInputStream());
      while (true) {
        int length = input.readInt();
        ByteBuffer message = ByteBuffer.allocate(Integer.BYTES + length).putInt(length);
        input.readFully(message.array(), Integer.BYTES, length);
        synchronized (isPausable.test(message) ? this : destination) {
          destination.getOutputStream().write(message.array());
        }
      }
    } catch (IOException e) {
      // Either side has closed the connection; the broker opens another.
    }
  }
}
