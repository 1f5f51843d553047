package dev.gtflow.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.net.Peer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  private static final String VALID_FILE =
      """
      node.id=a
      servers=a@127.0.0.1:7400, b@127.0.0.1:7402
      data.directory=data
      token.node=node-token-0123456789
      token.admin=admin-token-0123456789
      token.produce=produce-token-0123456789
      token.read=read-token-0123456789
      """;

  @TempDir Path directory;

  @Test
  void derivesDefaultsFromTheServerList() throws IOException {
    NodeConfig config = loadConfig(VALID_FILE, Map.of("node.id", "b"));

    assertThat(config.address()).isEqualTo(new Peer("127.0.0.1", 7402));
    assertThat(config.getHttpUrl()).isEqualTo("http://127.0.0.1:7403");
    assertThat(config.role()).isEqualTo(NodeRole.SERVER);
    assertThat(config.dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(config.toString()).doesNotContain("token");
  }

  @Test
  void acceptsByteOrderMarkCrlfTrailingSpacesAndUpperCase() throws IOException {
    String text =
        "\uFEFF"
            + VALID_FILE.replace("\n", " \r\n\r\n").replace("servers", "Servers")
            + "role=Server";

    assertThat(loadConfig(text, Map.of())).isEqualTo(loadConfig(VALID_FILE, Map.of()));
  }

  @Test
  void allowsPlainTextOffLoopbackOnlyOnRequest() throws IOException {
    assertThat(loadConfig(VALID_FILE, Map.of("listen.host", "0.0.0.0", "tls", "false")).tls())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          node.id=                          | node.id is required
          node.id=a/b                       | must have 1 to 128 characters
          node.id=c                         | address is required, because servers does not list c
          role=leader                       | role: "leader" is not one of [server, worker]
          role=worker                       | servers lists a; remove that entry, and set address=127.0.0.1:7400
          address=127.0.0.1:7500            | but servers lists a at 127.0.0.1:7400
          servers=a@localhost               | is not of the form HOST:PORT
          servers=a@host:1,a@host:2         | repeats the id or address
          http.port=70000                   | http.port: "70000" is not an integer from 1 to 65535
          htp.port=80                       | unknown key htp.port; valid keys: address,
          token.read=short                  | token.read must have at least 16 characters
          token.read=admin-token-0123456789 | differ from the other tokens
          listen.host=0.0.0.0               | needs tls.certificate and tls.key
          remove.on.stop=true               | remove.on.stop needs role=worker
          """)
  void invalidEntryNamesFileAndCause(String entry, String expectedMessage) {
    assertThatThrownBy(() -> loadConfig(VALID_FILE + entry, Map.of()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("node.properties: ", expectedMessage)
        .hasMessageNotContaining("0123456789");
  }

  private NodeConfig loadConfig(String text, Map<String, String> overrides) throws IOException {
    return NodeConfig.load(
        Files.writeString(directory.resolve("node.properties"), text), overrides);
  }
}
