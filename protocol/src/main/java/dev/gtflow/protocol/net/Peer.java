package dev.gtflow.protocol.net;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The address of a process. A node's is where it listens. A client's is a unique name with port 0,
 * and is reachable only while the client keeps its connection.
 */
public record Peer(String host, int port) implements Comparable<Peer> {
  private static final Comparator<Peer> ORDER =
      Comparator.comparing(Peer::host).thenComparingInt(Peer::port);

  public Peer {
    if (host.isEmpty() || port < 0 || port > 65535) {
      throw new IllegalArgumentException(
          "address \"" + host + ":" + port + "\" needs a host and a port of at most 65535");
    }
  }

  /** Parses {@code HOST:PORT}. */
  public static Peer parse(String text) {
    int separator = text.lastIndexOf(':');
    String port = text.substring(separator + 1).strip();
    if (separator < 0 || !port.matches("[1-9][0-9]{0,4}")) {
      throw new IllegalArgumentException("address \"" + text + "\" is not of the form HOST:PORT");
    }
    return new Peer(text.substring(0, separator).strip(), Integer.parseInt(port));
  }

  public boolean isClient() {
    return port == 0;
  }

  // The generated methods are slow without C2; see journal/forwarding.md.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Peer that && port == that.port && host.equals(that.host);
  }

  @Override
  public int hashCode() {
    return host.hashCode() * 31 + port;
  }

  @Override
  public int compareTo(Peer other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
