package dev.gtflow.cli;

import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalCluster;
import dev.gtflow.cli.setup.ClusterFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Creates a local cluster, or starts the nodes of one that are not running. */
@Command(
    name = "start",
    description =
        "Starts node processes on loopback. Run again, it starts those that are not running.")
final class ClusterStartCommand implements Callable<Integer> {
  private static final int DEFAULT_NODE_COUNT = 3;
  private static final int MAX_DEFAULT_MACHINE_COUNT = 9;

  @Spec private CommandSpec command;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Holds the configuration, data and logs.")
  private Path directory;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Default: 3, or --machines if that is higher.")
  private @Nullable Integer nodeCount;

  @Option(
      names = "--machines",
      paramLabel = "M",
      description = "The number of machine labels. Default: one per node, up to 9.")
  private @Nullable Integer machineCount;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first port; each node takes two. Default: 7400, or a free range.")
  private @Nullable Integer basePort;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A node configuration entry, jvm.options or worker.jvm.options.")
  private Map<String, String> properties = new TreeMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean isNew = !LocalCluster.exists(directory);
    LocalCluster cluster =
        isNew ? LocalCluster.create(directory, createLayout(), properties) : openCluster();
    try {
      cluster.start();
    } catch (IOException e) {
      if (isNew) {
        cluster.stop();
      }
      throw e;
    }
    command
        .commandLine()
        .getErr()
        .printf(
            "The cluster is ready (nodes: %d, machines: %d). To use it:%n  export GTFLOW_CONFIG=%s%n",
            cluster.getLayout().nodeCount(),
            cluster.getLayout().machineCount(),
            cluster.getClientConfigFile());
    return 0;
  }

  private ClusterLayout createLayout() {
    int nodes =
        Objects.requireNonNullElse(
            nodeCount, Math.max(DEFAULT_NODE_COUNT, Objects.requireNonNullElse(machineCount, 0)));
    int machines =
        Objects.requireNonNullElse(machineCount, Math.min(nodes, MAX_DEFAULT_MACHINE_COUNT));
    try {
      ClusterLayout layout =
          new ClusterLayout(
              nodes,
              machines,
              Objects.requireNonNullElse(basePort, ClusterLayout.DEFAULT_BASE_PORT));
      return basePort == null && layout.findUsedPort().isPresent()
          ? ClusterLayout.withFreePorts(nodes, machines)
          : layout;
    } catch (IllegalArgumentException e) {
      throw new ParameterException(command.commandLine(), e.getMessage(), e);
    }
  }

  private LocalCluster openCluster() throws IOException {
    LocalCluster cluster = LocalCluster.open(directory);
    requireUnchanged("--nodes", nodeCount, cluster.getLayout().nodeCount());
    requireUnchanged("--machines", machineCount, cluster.getLayout().machineCount());
    requireUnchanged("--base-port", basePort, cluster.getLayout().basePort());
    if (!properties.isEmpty()) {
      throw new ParameterException(
          command.commandLine(),
          "--set applies to a new cluster only; edit "
              + directory.resolve(ClusterFiles.NODE_CONFIG_FILE));
    }
    return cluster;
  }

  private void requireUnchanged(String option, @Nullable Integer requested, int actual) {
    if (requested != null && requested != actual) {
      throw new ParameterException(
          command.commandLine(),
          "%s holds a cluster with %s %d, not %d; omit the option or choose another directory"
              .formatted(directory, option, actual, requested));
    }
  }
}
