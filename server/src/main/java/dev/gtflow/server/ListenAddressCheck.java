package dev.gtflow.server;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.ServerAddress;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Refuses to listen on loopback under a host name that other machines will dial. */
final class ListenAddressCheck {
  /** Debian and Ubuntu map a machine's own host name to this address in /etc/hosts. */
  private static final String DEBIAN_HOST_ADDRESS = "127.0.1.1";

  private ListenAddressCheck() {}

  /** {@code resolver} returns a host's address, or empty if it has none. */
  static void checkListenHost(
      String listenHost,
      Peer address,
      List<ServerAddress> servers,
      Function<String, Optional<InetAddress>> resolver) {
    if (NodeConfig.isLoopback(listenHost) || !listenHost.equals(address.host())) {
      return;
    }
    String loopback =
        resolver
            .apply(listenHost)
            .filter(InetAddress::isLoopbackAddress)
            .map(InetAddress::getHostAddress)
            .orElse(null);
    if (loopback != null
        && (loopback.equals(DEBIAN_HOST_ADDRESS)
            || servers.stream()
                .flatMap(server -> resolver.apply(server.address().host()).stream())
                .anyMatch(other -> !other.isLoopbackAddress()))) {
      throw new IllegalArgumentException(
          "host %s resolves to %s on this machine, where other machines cannot reach it; correct /etc/hosts, or set listen.host=0.0.0.0"
              .formatted(listenHost, loopback));
    }
  }

  static Optional<InetAddress> resolveHost(String host) {
    return Optional.ofNullable(new InetSocketAddress(host, 0).getAddress());
  }
}
