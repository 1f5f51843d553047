package dev.gtflow.server;

import dev.gtflow.client.config.ConfigFile;
import dev.gtflow.protocol.admin.Names;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.overlay.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The content of a node's configuration file; docs/reference/configuration.md describes each key.
 *
 * @param address where other processes reach this node
 * @param listenHost the local interface to bind
 * @param kafkaPort empty unless the node serves Kafka producers
 * @param isRemovedOnStop whether this worker leaves the cluster on SIGTERM
 */
public record NodeConfig(
    String nodeId,
    String machine,
    String zone,
    NodeRole role,
    Peer address,
    String listenHost,
    int httpPort,
    Optional<Integer> kafkaPort,
    Path dataDirectory,
    List<ServerAddress> servers,
    Map<Permission, String> tokens,
    Map<Permission, String> alternateTokens,
    Optional<TlsFiles> tls,
    Optional<Duration> failureTimeout,
    Optional<Duration> checkpointInterval,
    Optional<Integer> maxFaultTolerance,
    Topology topology,
    Duration drainTimeout,
    boolean isRemovedOnStop) {

  /** The permissions that have a token each. */
  public static final List<Permission> TOKEN_PERMISSIONS =
      List.of(Permission.NODE, Permission.ADMIN, Permission.PRODUCE, Permission.READ);

  private static final int MIN_TOKEN_LENGTH = 16;
  private static final int MAX_PORT = 65_535;
  private static final int MAX_DURATION_MILLIS = 600_000;
  private static final Duration DEFAULT_DRAIN_TIMEOUT = Duration.ofSeconds(5);

  /** The cluster's certificate and its private key, in PEM form. */
  public record TlsFiles(Path certificate, Path key) {}

  /** Reads and validates a file; entries of {@code overrides} replace those of the file. */
  public static NodeConfig load(Path path, Map<String, String> overrides) throws IOException {
    return parse(ConfigFile.load(path, overrides));
  }

  /** Throws {@link IllegalArgumentException} for the first invalid or unknown entry. */
  public static NodeConfig parse(ConfigFile file) {
    String nodeId = file.getValue("node.id", Names::checkName);
    List<ServerAddress> servers = file.getValue("servers", NodeConfig::parseServers);
    NodeRole role = file.findChoice("role", List.of(NodeRole.values())).orElse(NodeRole.SERVER);
    Peer address = readAddress(file, nodeId, role, servers);
    String listenHost = file.findValue("listen.host", text -> text).orElse(address.host());
    Map<Permission, String> tokens = readTokens(file);
    NodeConfig config =
        new NodeConfig(
            nodeId,
            file.findValue("machine", text -> text).orElse(address.host()),
            file.findValue("zone", text -> text).orElse(""),
            role,
            address,
            listenHost,
            file.findInteger("http.port", 1, MAX_PORT).orElse(address.port() + 1),
            readKafkaPort(file, address),
            file.getValue("data.directory", file::resolvePath),
            servers,
            tokens,
            readAlternateTokens(file, tokens),
            readTls(file, listenHost),
            file.findInteger("failure.timeout.ms", 500, MAX_DURATION_MILLIS)
                .map(Duration::ofMillis),
            file.findInteger("checkpoint.interval.ms", 1, MAX_DURATION_MILLIS)
                .map(Duration::ofMillis),
            file.findInteger("max.fault.tolerance", 0, StripeGroups.MAX_TOLERANCE_SETTING),
            file.findChoice("overlay", List.of(Topology.values())).orElse(Topology.AUTO),
            file.findInteger("drain.timeout.ms", 1, MAX_DURATION_MILLIS)
                .map(Duration::ofMillis)
                .orElse(DEFAULT_DRAIN_TIMEOUT),
            readRemovalOnStop(file, role));
    // Files for earlier releases may have this setting, which no longer has an effect.
    file.findChoice("hot.standbys", List.of(true, false));
    file.rejectUnknownKeys();
    return config;
  }

  /** Parses a comma-separated list of {@code ID@HOST:PORT}; the id defaults to the host. */
  public static List<ServerAddress> parseServers(String text) {
    List<ServerAddress> servers = ConfigFile.parseList(text, NodeConfig::parseServer);
    if (servers.isEmpty()) {
      throw new IllegalArgumentException("list at least one server as ID@HOST:PORT");
    }
    Set<String> ids = new HashSet<>();
    Set<Peer> addresses = new HashSet<>();
    for (ServerAddress server : servers) {
      if (!ids.add(server.nodeId()) || !addresses.add(server.address())) {
        throw new IllegalArgumentException(
            server.nodeId()
                + "@"
                + server.address()
                + " repeats the id or address of another server");
      }
    }
    return servers;
  }

  public static String getTokenKey(Permission permission) {
    return Principal.of(permission).tokenName();
  }

  /** Decides by spelling, not by name resolution, so that every host decides alike. */
  public static boolean isLoopback(String host) {
    return host.matches("(?i)localhost|127(\\.[0-9]+){3}|\\[?::1]?");
  }

  public String getHttpUrl() {
    return (tls.isPresent() ? "https://" : "http://") + address.host() + ":" + httpPort;
  }

  /** Omits the tokens. */
  @Override
  public String toString() {
    return nodeId + "@" + address;
  }

  private static ServerAddress parseServer(String text) {
    int separator = text.indexOf('@');
    Peer address = Peer.parse(text.substring(separator + 1));
    String nodeId = separator < 0 ? address.host() : text.substring(0, separator).strip();
    return new ServerAddress(Names.checkName(nodeId), address);
  }

  private static Peer readAddress(
      ConfigFile file, String nodeId, NodeRole role, List<ServerAddress> servers) {
    Optional<Peer> configured = file.findValue("address", Peer::parse);
    Optional<Peer> listed =
        servers.stream()
            .filter(server -> server.nodeId().equals(nodeId))
            .map(ServerAddress::address)
            .findFirst();
    if (listed.isEmpty()) {
      return configured.orElseThrow(
          () -> file.createError("address is required, because servers does not list " + nodeId));
    }
    if (role != NodeRole.SERVER) {
      throw file.createError(
          "role is worker, but servers lists "
              + nodeId
              + "; remove that entry, and set address="
              + listed.get());
    }
    if (configured.isPresent() && !configured.equals(listed)) {
      throw file.createError(
          "address is "
              + configured.get()
              + ", but servers lists "
              + nodeId
              + " at "
              + listed.get());
    }
    return listed.get();
  }

  private static boolean readRemovalOnStop(ConfigFile file, NodeRole role) {
    boolean isEnabled = file.findChoice("remove.on.stop", List.of(true, false)).orElse(false);
    if (isEnabled && role != NodeRole.WORKER) {
      throw file.createError(
          "remove.on.stop needs role=worker, since a removed server loses its data");
    }
    return isEnabled;
  }

  private static Optional<Integer> readKafkaPort(ConfigFile file, Peer address) {
    int port = file.findInteger("kafka.port", 1, MAX_PORT).orElse(address.port() + 2);
    return file.findChoice("kafka.enabled", List.of(true, false)).orElse(false)
        ? Optional.of(port)
        : Optional.empty();
  }

  private static Map<Permission, String> readTokens(ConfigFile file) {
    Map<Permission, String> tokens = new EnumMap<>(Permission.class);
    for (Permission permission : TOKEN_PERMISSIONS) {
      String key = getTokenKey(permission);
      tokens.put(permission, checkToken(file, key, file.getText(key), tokens.values()));
    }
    return Collections.unmodifiableMap(tokens);
  }

  private static Map<Permission, String> readAlternateTokens(
      ConfigFile file, Map<Permission, String> tokens) {
    Map<Permission, String> alternates = new EnumMap<>(Permission.class);
    List<String> usedTokens = new ArrayList<>(tokens.values());
    for (Permission permission : TOKEN_PERMISSIONS) {
      String key = getTokenKey(permission) + ".alternate";
      file.findValue(key, token -> token)
          .ifPresent(
              token -> {
                alternates.put(permission, checkToken(file, key, token, usedTokens));
                usedTokens.add(token);
              });
    }
    return Collections.unmodifiableMap(alternates);
  }

  private static String checkToken(
      ConfigFile file, String key, String token, Collection<String> otherTokens) {
    if (token.length() < MIN_TOKEN_LENGTH || otherTokens.contains(token)) {
      throw file.createError(
          "%s must have at least %d characters and differ from the other tokens"
              .formatted(key, MIN_TOKEN_LENGTH));
    }
    return token;
  }

  private static Optional<TlsFiles> readTls(ConfigFile file, String listenHost) {
    Optional<Path> certificate = file.findValue("tls.certificate", file::resolvePath);
    Optional<Path> key = file.findValue("tls.key", file::resolvePath);
    boolean isDefaultEnabled = certificate.isPresent() || !isLoopback(listenHost);
    if (!file.findChoice("tls", List.of(true, false)).orElse(isDefaultEnabled)) {
      return Optional.empty();
    }
    if (certificate.isEmpty() || key.isEmpty()) {
      throw file.createError(
          "TLS, the default off loopback, needs tls.certificate and tls.key; create them with"
              + " \"gtflow cluster init\", or set tls=false on a trusted network");
    }
    return Optional.of(new TlsFiles(certificate.get(), key.get()));
  }
}
