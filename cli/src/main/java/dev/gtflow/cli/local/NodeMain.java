package dev.gtflow.cli.local;

import dev.gtflow.protocol.system.PrivateFiles;
import dev.gtflow.server.NodeConfig;
import dev.gtflow.server.NodeProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The entry point of a local cluster's nodes. It skips the command parser to start faster. */
public final class NodeMain {
  /** The system property that names a file to create once the node is ready. */
  static final String READY_FILE_PROPERTY = "gtflow.readyFile";

  private NodeMain() {}

  /** Takes a configuration file, followed by KEY=VALUE overrides. */
  public static void main(String[] arguments) throws InterruptedException {
    Map<String, String> overrides = new HashMap<>();
    for (String argument : List.of(arguments).subList(1, arguments.length)) {
      String[] entry = argument.split("=", 2);
      overrides.put(entry[0], entry[1]);
    }
    try {
      NodeProcess.runNode(
          NodeConfig.load(Path.of(arguments[0]), overrides), NodeMain::createReadyFile);
    } catch (IOException | IllegalArgumentException e) {
      System.err.println("gtflow: " + e.getMessage());
      System.exit(1);
    }
  }

  private static void createReadyFile() {
    try {
      PrivateFiles.createFile(Path.of(System.getProperty(READY_FILE_PROPERTY)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
