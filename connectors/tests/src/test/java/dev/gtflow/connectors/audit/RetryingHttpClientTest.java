package dev.gtflow.connectors.audit;

import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalCluster;
import dev.gtflow.client.ClientConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetryingHttpClientTest {
  @Test
  void acceptsTheConfigurationOfATlsCluster(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster =
        LocalCluster.create(directory, ClusterLayout.withFreePorts(1, 1), Map.of("tls", "true"))) {
      ClientConfig config = ClientConfig.load(cluster.getClientConfigFile());

      assertThatNoException().isThrownBy(() -> new RetryingHttpClient(config, "job"));
    }
  }
}
