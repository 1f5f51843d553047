package dev.gtflow.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.protocol.admin.ChangeNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  @Test
  void startsAllSelectedWorkersWithTheirOwnOptions(@TempDir Path directory) throws Exception {
    Map<String, String> properties =
        Map.of(
            LocalCluster.JVM_OPTIONS, "-XX:TieredStopAtLevel=1",
            LocalCluster.WORKER_JVM_OPTIONS, "-Dworker=true");
    try (LocalCluster cluster =
        LocalCluster.create(directory, ClusterLayout.withFreePorts(4, 1), properties)) {
      LocalNode server = cluster.getNodes().get(0);
      List<LocalNode> workers = cluster.getNodes().subList(1, 4);
      cluster.startNodes(List.of(server));
      LocalCluster.open(directory).startNodes(workers);

      assertThat(getCommandLine(cluster, server)).doesNotContain("-Dworker");
      for (LocalNode worker : workers) {
        assertThat(getCommandLine(cluster, worker))
            .contains("-XX:TieredStopAtLevel=1 -Dworker=true");
      }
    }
  }

  @Test
  void startsAfterAServerWasRemoved(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.create(
            directory,
            ClusterLayout.withFreePorts(4, 4),
            Map.of(LocalCluster.JVM_OPTIONS, "-XX:TieredStopAtLevel=1"))) {
      cluster.start();
      LocalNode removed = cluster.getNodes().get(3);
      try (GtflowClient client =
          GtflowClient.connect(ClientConfig.load(cluster.getClientConfigFile()))) {
        client
            .createAdminClient()
            .changeNode(removed.id(), ChangeNode.Action.REMOVE, Duration.ofMinutes(2))
            .join();
      }
      cluster.stop();

      cluster.start();

      assertThat(cluster.getNodes().subList(0, 3))
          .allMatch(node -> cluster.findProcess(node).isPresent());
    }
  }

  @Test
  void stopWaitsForTheLastThreadOfEachNode(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.create(
            directory,
            ClusterLayout.withFreePorts(3, 3),
            Map.of(LocalCluster.JVM_OPTIONS, "-XX:TieredStopAtLevel=1"))) {
      cluster.start();
      List<File> threadDirectories =
          cluster.getNodes().stream()
              .map(node -> cluster.findProcess(node).orElseThrow().pid())
              .map(pid -> new File("/proc/" + pid + "/task"))
              .toList();

      cluster.stop();

      // A zombie still lists its first thread, and a reaped process has no directory.
      assertThat(threadDirectories.stream().map(File::list).toList())
          .allMatch(threadIds -> threadIds == null || threadIds.length <= 1);
    }
  }

  /** {@link ProcessHandle.Info} has only the first 4,096 characters. */
  private static String getCommandLine(LocalCluster cluster, LocalNode node) throws IOException {
    long pid = cluster.findProcess(node).orElseThrow().pid();
    return Files.readString(Path.of("/proc/" + pid + "/cmdline")).replace('\0', ' ');
  }
}
