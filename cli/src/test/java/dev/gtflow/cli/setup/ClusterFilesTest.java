package dev.gtflow.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.client.ClientConfig;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFilesTest {
  private static final List<ServerAddress> LOOPBACK_SERVERS =
      NodeConfig.parseServers("a@127.0.0.1:7400");

  @TempDir Path directory;

  @Test
  void eachClientFileHoldsOnlyItsOwnToken() throws IOException {
    NodeConfig node = generateFiles(LOOPBACK_SERVERS);

    assertThat(node.tls()).isEmpty();
    assertThat(loadClient(ClusterFiles.ADMIN_CLIENT_FILE).token())
        .isEqualTo(node.tokens().get(Permission.ADMIN));
    assertThat(loadClient(ClusterFiles.PRODUCER_CLIENT_FILE).token())
        .isEqualTo(node.tokens().get(Permission.PRODUCE));
    assertThat(loadClient(ClusterFiles.READER_CLIENT_FILE).token())
        .isEqualTo(node.tokens().get(Permission.READ));
  }

  @Test
  void serversOffLoopbackGetTlsAndAllFilesAreOwnerOnly() throws IOException {
    NodeConfig node = generateFiles(NodeConfig.parseServers("a@a.example:7400,b@192.0.2.1:7400"));

    assertThat(loadClient(ClusterFiles.READER_CLIENT_FILE).tlsAuthority())
        .contains(node.tls().orElseThrow().certificate());
    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files)
          .hasSize(6)
          .allSatisfy(
              file ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                      .isEqualTo("rw-------"));
    }
  }

  @Test
  void existingCredentialsAreNeverOverwritten() throws IOException {
    String token = generateFiles(LOOPBACK_SERVERS).tokens().get(Permission.ADMIN);

    assertThatThrownBy(() -> generateFiles(LOOPBACK_SERVERS))
        .hasMessageContaining("never overwritten");
    assertThat(loadClient(ClusterFiles.ADMIN_CLIENT_FILE).token()).isEqualTo(token);
  }

  private NodeConfig generateFiles(List<ServerAddress> servers) throws IOException {
    ClusterFiles.generate(directory, servers, Map.of("data.directory", "data"));
    return NodeConfig.load(
        directory.resolve(ClusterFiles.NODE_CONFIG_FILE), Map.of("node.id", "a"));
  }

  private ClientConfig loadClient(String fileName) throws IOException {
    return ClientConfig.load(directory.resolve(fileName));
  }
}
