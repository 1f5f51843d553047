package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.bench.load.JobHandle;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.cli.setup.ClusterFiles;
import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.config.ConfigFile;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.net.ServerAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The certificate and the tokens of a cluster with TLS, before and after their replacement. */
@SlowTest
class CredentialsTest {
  @RegisterExtension final Scenario scenario = new Scenario();
  @TempDir Path newDirectory;

  @Test
  void refusesOtherCredentialsAndKeepsStateWhenAllAreReplaced() throws Exception {
    Map<String, String> properties = Map.of("tls", "true");
    scenario.startCluster(ClusterLayout.withFreePorts(3, 3), properties);
    scenario
        .job
        .getAdmin()
        .deployJob("count", JobJars.buildJar(CountingJob.class), DeployOptions.DEFAULT)
        .join();
    ClusterFiles.generate(newDirectory, listServers(), properties);
    Path configFile = scenario.cluster.getClientConfigFile();
    ClientConfig oldConfig = scenario.job.getConfig();
    ClientConfig newConfig = ClientConfig.load(newDirectory.resolve(configFile.getFileName()));
    String nodeToken =
        ConfigFile.load(configFile.resolveSibling(ClusterFiles.NODE_CONFIG_FILE))
            .getText("token.node");

    sendLine(oldConfig.token(), oldConfig.tlsAuthority());
    assertRefused(oldConfig.token(), newConfig.tlsAuthority());
    assertRefused(newConfig.token(), oldConfig.tlsAuthority());
    // The node token is accepted only together with the private key.
    assertRefused(nodeToken, oldConfig.tlsAuthority());

    scenario.job.close();
    scenario.cluster.killNodes(scenario.cluster.getNodes());
    try (Stream<Path> files = Files.list(newDirectory)) {
      for (Path file : files.toList()) {
        Files.copy(
            file,
            configFile.resolveSibling(file.getFileName()),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
    scenario.cluster.start();
    scenario.job = new JobHandle(configFile, "count");

    assertRefused(oldConfig.token(), newConfig.tlsAuthority());
    sendLine(newConfig.token(), newConfig.tlsAuthority());
    assertThat(scenario.readSink("count", "counts"))
        .flatMap(batch -> batch.toJson())
        .containsExactly("{\"key\":\"a\",\"count\":1}", "{\"key\":\"a\",\"count\":2}");
  }

  @Test
  void replacesTokensAndCertificateNodeByNode() throws Exception {
    Map<String, String> properties = Map.of("tls", "true");
    scenario.startCluster(ClusterLayout.withFreePorts(3, 3), properties);
    scenario
        .job
        .getAdmin()
        .deployJob("count", JobJars.buildJar(CountingJob.class), DeployOptions.DEFAULT)
        .join();
    ClusterFiles.generate(newDirectory, listServers(), properties);
    Path directory = scenario.cluster.getClientConfigFile().getParent();
    Path nodeFile = directory.resolve(ClusterFiles.NODE_CONFIG_FILE);
    Path certificate = directory.resolve(ClusterFiles.CERTIFICATE_FILE);
    String oldNodeConfig = Files.readString(nodeFile);
    String newNodeConfig = Files.readString(newDirectory.resolve(ClusterFiles.NODE_CONFIG_FILE));
    String oldCertificate = Files.readString(certificate);
    String newCertificate = Files.readString(newDirectory.resolve(ClusterFiles.CERTIFICATE_FILE));
    String oldToken = scenario.job.getConfig().token();
    String newToken =
        ClientConfig.load(newDirectory.resolve(ClusterFiles.ADMIN_CLIENT_FILE)).token();
    Optional<Path> both =
        Optional.of(
            Files.writeString(newDirectory.resolve("both.crt"), oldCertificate + newCertificate));
    Files.writeString(certificate, oldCertificate + newCertificate);

    Files.writeString(nodeFile, oldNodeConfig + selectTokens(newNodeConfig, ".alternate"));
    restartEachNode(oldToken, both);
    String otherSettings = oldNodeConfig.replaceAll("(?m)^token\\..*\\n", "");
    Files.writeString(
        nodeFile,
        otherSettings
            + selectTokens(newNodeConfig, "")
            + selectTokens(oldNodeConfig, ".alternate"));
    Files.writeString(certificate, newCertificate + oldCertificate);
    Files.copy(
        newDirectory.resolve(ClusterFiles.KEY_FILE),
        directory.resolve(ClusterFiles.KEY_FILE),
        StandardCopyOption.REPLACE_EXISTING);
    restartEachNode(newToken, both);
    Files.writeString(nodeFile, otherSettings + selectTokens(newNodeConfig, ""));
    Files.writeString(certificate, newCertificate);
    Files.copy(
        newDirectory.resolve(ClusterFiles.ADMIN_CLIENT_FILE),
        scenario.cluster.getClientConfigFile(),
        StandardCopyOption.REPLACE_EXISTING);
    restartEachNode(newToken, both);

    assertRefused(oldToken, both);
    assertRefused(
        newToken, Optional.of(Files.writeString(newDirectory.resolve("old.crt"), oldCertificate)));
    scenario.job.close();
    scenario.job = new JobHandle(scenario.cluster.getClientConfigFile(), "count");
    assertThat(scenario.readSink("count", "counts")).flatMap(batch -> batch.toJson()).hasSize(9);
  }

  /** A line that is sent while a node is down needs both others, whichever files they have. */
  private void restartEachNode(String token, Optional<Path> tlsAuthority) throws Exception {
    for (LocalNode node : scenario.cluster.getNodes()) {
      scenario.cluster.terminateNodes(List.of(node));
      sendLine(token, tlsAuthority);
      scenario.cluster.startNodes(List.of(node));
    }
  }

  private static String selectTokens(String nodeConfig, String keySuffix) {
    return nodeConfig
        .lines()
        .filter(line -> line.startsWith("token."))
        .map(line -> line.replaceFirst("=", keySuffix + "=") + "\n")
        .collect(Collectors.joining());
  }

  private List<ServerAddress> listServers() {
    return scenario.cluster.getNodes().stream()
        .map(node -> new ServerAddress(node.id(), node.getAddress()))
        .toList();
  }

  private void assertRefused(String token, Optional<Path> tlsAuthority) {
    assertThatThrownBy(() -> sendLine(token, tlsAuthority))
        .hasFieldOrPropertyWithValue("code", RequestException.UNAUTHENTICATED);
  }

  private void sendLine(String token, Optional<Path> tlsAuthority) throws IOException {
    ClientConfig config =
        new ClientConfig(scenario.job.getConfig().servers(), token, tlsAuthority, false);
    try (GtflowClient client = GtflowClient.connect(config);
        Producer producer = client.openProducer("count", "lines", ProducerOptions.DEFAULT)) {
      producer.sendLine("a");
    }
  }
}
