package dev.gtflow.cli.setup;

import dev.gtflow.client.config.ConfigFile;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.system.PrivateFiles;
import dev.gtflow.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates a new cluster's credentials, and the node and client configuration that holds them. */
public final class ClusterFiles {
  public static final String NODE_CONFIG_FILE = "node.properties";
  public static final String ADMIN_CLIENT_FILE = "client.properties";
  public static final String PRODUCER_CLIENT_FILE = "producer.properties";
  public static final String READER_CLIENT_FILE = "reader.properties";
  public static final String CERTIFICATE_FILE = "cluster.crt";
  public static final String KEY_FILE = "cluster.key";

  private static final int TOKEN_BYTES = 24;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Map<Permission, String> CLIENT_FILES =
      Map.of(
          Permission.ADMIN, ADMIN_CLIENT_FILE,
          Permission.PRODUCE, PRODUCER_CLIENT_FILE,
          Permission.READ, READER_CLIENT_FILE);

  private ClusterFiles() {}

  /**
   * Writes the files, readable by their owner only. TLS is on if any server is off loopback, unless
   * {@code extraProperties} sets {@code tls}.
   */
  public static void generate(
      Path directory, List<ServerAddress> servers, Map<String, String> extraProperties)
      throws IOException {
    generate(directory, servers, extraProperties, List.of());
  }

  /** As above; the certificate also names {@code extraHosts}, before the servers' hosts. */
  public static void generate(
      Path directory,
      List<ServerAddress> servers,
      Map<String, String> extraProperties,
      List<String> extraHosts)
      throws IOException {
    requireNoCredentials(directory);
    Map<String, String> entries = createNodeEntries(servers, extraProperties);
    Path nodeFile = directory.resolve(NODE_CONFIG_FILE);
    // Parsed first, so that an invalid entry leaves no files behind.
    Map<String, String> firstServer =
        new TreeMap<>(Map.of("node.id", servers.get(0).nodeId(), "data.directory", "."));
    firstServer.putAll(entries);
    NodeConfig config = NodeConfig.parse(ConfigFile.of(nodeFile, firstServer));

    PrivateFiles.createDirectories(directory);
    if (config.tls().isPresent()) {
      ClusterCertificate.generate(
          config.tls().get().certificate(),
          config.tls().get().key(),
          Stream.concat(
                  extraHosts.stream(), servers.stream().map(server -> server.address().host()))
              .toList());
    }
    writeClientFiles(directory, config);
    ConfigFile.write(nodeFile, "Shared by all nodes. Keep it secret.", entries);
  }

  private static Map<String, String> createNodeEntries(
      List<ServerAddress> servers, Map<String, String> extraProperties) {
    Map<String, String> entries = new TreeMap<>(extraProperties);
    entries.put(
        "servers", joinServers(servers, server -> server.nodeId() + "@" + server.address()));
    NodeConfig.TOKEN_PERMISSIONS.forEach(
        permission -> entries.put(NodeConfig.getTokenKey(permission), generateToken()));
    boolean isLoopback =
        servers.stream().allMatch(server -> NodeConfig.isLoopback(server.address().host()));
    if (Boolean.parseBoolean(entries.getOrDefault("tls", Boolean.toString(!isLoopback)))) {
      entries.put("tls.certificate", CERTIFICATE_FILE);
      entries.put("tls.key", KEY_FILE);
    }
    return entries;
  }

  private static void writeClientFiles(Path directory, NodeConfig config) throws IOException {
    Map<String, String> entries = new TreeMap<>();
    entries.put("servers", joinServers(config.servers(), server -> server.address().toString()));
    config.tls().ifPresent(files -> entries.put("tls.authority", CERTIFICATE_FILE));
    for (Map.Entry<Permission, String> file : CLIENT_FILES.entrySet()) {
      entries.put("token", config.tokens().get(file.getKey()));
      ConfigFile.write(
          directory.resolve(file.getValue()),
          "A gtflow client with permission " + file.getKey() + ".",
          entries);
    }
  }

  static String generateToken() {
    byte[] token = new byte[TOKEN_BYTES];
    RANDOM.nextBytes(token);
    return HexFormat.of().formatHex(token);
  }

  private static void requireNoCredentials(Path directory) throws IOException {
    List<String> names = new ArrayList<>(List.of(NODE_CONFIG_FILE, CERTIFICATE_FILE, KEY_FILE));
    names.addAll(CLIENT_FILES.values());
    for (String name : names) {
      if (Files.exists(directory.resolve(name))) {
        throw new IOException(
            directory.resolve(name) + " exists and is never overwritten; choose another directory");
      }
    }
  }

  private static String joinServers(
      List<ServerAddress> servers, Function<ServerAddress, String> formatter) {
    return servers.stream().map(formatter).collect(Collectors.joining(","));
  }
}
