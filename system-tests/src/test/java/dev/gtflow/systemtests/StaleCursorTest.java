package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.systemtests.InstalledProduct.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses a cursor with a later job that has the same name, and enough records for its offsets. */
class StaleCursorTest {
  @Test
  void refusesACursorAfterARedeployAndOnANewCluster(@TempDir Path directory) throws Exception {
    InstalledProduct product = new InstalledProduct(directory);
    Files.writeString(product.resolvePath("input"), "invalid\n");
    try {
      startCluster(product);
      deployAndSend(product);
      assertThat(product.runCommand("read fleet rejects --cursor cursor")).hasLineCount(1);

      product.runCommand("job delete fleet");
      deployAndSend(product);
      assertCursorIsRefused(product, "of job 1, not");

      product.runCommand("cluster stop --data-dir data");
      Files.move(product.resolvePath("data"), product.resolvePath("old-data"));
      startCluster(product);
      deployAndSend(product);
      assertCursorIsRefused(product, "another cluster");
    } finally {
      product.runCommand("cluster stop --data-dir data");
    }
  }

  private static void startCluster(InstalledProduct product) throws Exception {
    int basePort = ClusterLayout.withFreePorts(1, 1).basePort();
    product.runCommand("cluster start --data-dir data --nodes 1 --base-port " + basePort);
  }

  private static void deployAndSend(InstalledProduct product) throws Exception {
    product.runCommand("deploy --name fleet gtflow/examples/fleet/target/fleet.jar");
    product.runCommand("send fleet telemetry input");
  }

  private static void assertCursorIsRefused(InstalledProduct product, String expectedMessage)
      throws Exception {
    for (String command : List.of("read", "trim")) {
      Result result = product.tryCommand(command + " fleet rejects --cursor cursor");
      assertThat(result.exitCode()).as(command).isEqualTo(1);
      assertThat(result.errors()).contains(expectedMessage);
    }
  }
}
