package dev.gtflow.cli;

import dev.gtflow.server.NodeConfig;
import dev.gtflow.server.NodeProcess;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node in the foreground. */
@Command(
    name = "node",
    description = "Runs one node in the foreground. On SIGTERM it moves its tasks away and exits.")
final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node.properties that \"cluster init\" wrote.")
  private Path configFile;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Overrides an entry of the file, such as node.id.")
  private Map<String, String> overrides = new TreeMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    System.setErr(new PrintStream(new NonBlockingOutput(System.err), true, StandardCharsets.UTF_8));
    NodeProcess.runNode(NodeConfig.load(configFile, overrides), () -> {});
    return 0;
  }
}
