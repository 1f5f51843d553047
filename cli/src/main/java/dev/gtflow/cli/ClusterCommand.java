package dev.gtflow.cli;

import dev.gtflow.cli.local.LocalCluster;
import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.cli.setup.ClusterFiles;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that create a cluster and change its membership. */
@Command(
    name = "cluster",
    description =
        "Starts and stops a local cluster, creates credentials, drains and removes nodes.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = ClusterStartCommand.class)
final class ClusterCommand {
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration REMOVE_TIMEOUT = Duration.ofHours(24);

  @Spec private CommandSpec command;

  @Command(name = "stop", description = "Stops the nodes of a local cluster, and keeps their data.")
  void stopCluster(
      @Option(names = "--data-dir", required = true, paramLabel = "DIRECTORY") Path directory)
      throws IOException {
    LocalCluster.open(directory).stop();
    command.commandLine().getErr().println("The cluster is stopped.");
  }

  @Command(
      name = "init",
      description = "Writes the credentials and configuration of a cluster on several hosts.")
  void initializeCluster(
      @Option(names = "--output-dir", required = true, paramLabel = "DIRECTORY") Path directory,
      @Option(
              names = "--servers",
              required = true,
              paramLabel = "ID@HOST:PORT,...",
              description = "One server for each machine.")
          String servers,
      @Option(
              names = "--host-name",
              paramLabel = "HOST",
              description =
                  "A further name in the certificate, such as a load balancer's or *.example.com.")
          @Nullable List<String> hostNames,
      @Option(
              names = "--no-tls",
              description = "Leaves connections unencrypted, for a trusted network.")
          boolean isTlsDisabled)
      throws IOException {
    Map<String, String> properties = new HashMap<>(Map.of("data.directory", "/var/lib/gtflow"));
    if (isTlsDisabled) {
      properties.put("tls", "false");
    }
    ClusterFiles.generate(
        directory,
        NodeConfig.parseServers(servers),
        properties,
        hostNames == null ? List.of() : hostNames);
    command
        .commandLine()
        .getErr()
        .printf(
            "Copy %s to each host, and run there:%n  gtflow node --config %s --set node.id=ID%n",
            directory, directory.resolve(ClusterFiles.NODE_CONFIG_FILE));
  }

  @Command(name = "drain", description = "Moves a node's tasks away until it restarts.")
  void drainNode(@Parameters(paramLabel = "NODE") String nodeId, @Mixin ClientOptions client)
      throws IOException {
    client.callAdmin(admin -> admin.changeNode(nodeId, ChangeNode.Action.DRAIN, DRAIN_TIMEOUT));
    command.commandLine().getErr().println(nodeId + " runs no tasks.");
  }

  @Command(
      name = "remove",
      description =
          "Removes a running or failed node for good, after rebuilding its data elsewhere.")
  void removeNode(@Parameters(paramLabel = "NODE") String nodeId, @Mixin ClientOptions client)
      throws IOException {
    client.callAdmin(admin -> admin.changeNode(nodeId, ChangeNode.Action.REMOVE, REMOVE_TIMEOUT));
    command.commandLine().getErr().println(nodeId + " is removed.");
  }

  @Command(
      name = "finalize",
      description = "Enables the formats of the release that all nodes run. This cannot be undone.")
  void finalizeUpgrade(@Mixin ClientOptions client) throws IOException {
    client.callAdmin(AdminClient::finalizeUpgrade);
    command.commandLine().getErr().println("The upgrade is finalized.");
  }
}
