package dev.gtflow.client;

import dev.gtflow.client.config.ConfigFile;
import dev.gtflow.protocol.net.Peer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * How a client reaches a cluster.
 *
 * @param servers the nodes to contact first; any one that is up suffices
 * @param tlsAuthority a PEM file of the certificates to trust; empty for plain TCP
 * @param isCompressed whether all producers use {@link ProducerOptions#withCompression}
 */
public record ClientConfig(
    List<Peer> servers, String token, Optional<Path> tlsAuthority, boolean isCompressed) {
  public ClientConfig {
    servers = List.copyOf(servers);
    if (servers.isEmpty()) {
      throw new IllegalArgumentException("servers must list at least one HOST:PORT");
    }
  }

  /**
   * Reads a properties file with the keys servers, token, and optionally tls.authority and
   * compression.
   */
  public static ClientConfig load(Path path) throws IOException {
    ConfigFile file = ConfigFile.load(path);
    ClientConfig config =
        new ClientConfig(
            file.getValue("servers", text -> ConfigFile.parseList(text, Peer::parse)),
            file.getText("token"),
            file.findValue("tls.authority", file::resolvePath),
            file.findChoice("compression", List.of(true, false)).orElse(false));
    file.rejectUnknownKeys();
    return config;
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "ClientConfig" + servers;
  }
}
