package dev.gtflow.connectors.postgresql;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;

/**
 * Gives the driver sockets whose read timeout also limits writes. Aborting the connection would not
 * do, because closing a TLS socket waits for a blocked write. The driver connects them itself.
 */
public final class WriteTimeoutSocketFactory extends SocketFactory {
  private static final ScheduledThreadPoolExecutor TIMER = createTimer();

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public OutputStream getOutputStream() throws IOException {
        return new TimeoutOutputStream(this, super.getOutputStream());
      }
    };
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException("only unconnected sockets are supported");
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException("only unconnected sockets are supported");
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException("only unconnected sockets are supported");
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException("only unconnected sockets are supported");
  }

  private static ScheduledThreadPoolExecutor createTimer() {
    ScheduledThreadPoolExecutor timer =
        new ScheduledThreadPoolExecutor(
            1,
            task -> {
              Thread thread = new Thread(task, "postgresql-write-timeout");
              thread.setDaemon(true);
              return thread;
            });
    timer.setRemoveOnCancelPolicy(true);
    return timer;
  }

  private static final class TimeoutOutputStream extends FilterOutputStream {
    private final Socket socket;

    TimeoutOutputStream(Socket socket, OutputStream output) {
      super(output);
      this.socket = socket;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      long timeoutMillis = socket.getSoTimeout() == 0 ? Long.MAX_VALUE : socket.getSoTimeout();
      ScheduledFuture<?> timeout =
          TIMER.schedule(
              () -> {
                socket.close();
                return null;
              },
              timeoutMillis,
              TimeUnit.MILLISECONDS);
      try {
        out.write(bytes, offset, length);
      } catch (IOException e) {
        throw timeout.getDelay(TimeUnit.NANOSECONDS) > 0
            ? e
            : new SocketTimeoutException("a write exceeded socketTimeout");
      } finally {
        timeout.cancel(false);
      }
    }
  }
}
