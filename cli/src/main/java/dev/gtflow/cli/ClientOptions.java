package dev.gtflow.cli;

import dev.gtflow.client.ClientConfig;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The option with which every client command finds its cluster. */
public final class ClientOptions {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      defaultValue = "${env:GTFLOW_CONFIG}",
      description = "The client configuration. Default: the environment variable GTFLOW_CONFIG.")
  private @Nullable Path configFile;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  public ClientConfig loadConfig() throws IOException {
    if (configFile == null) {
      throw new ParameterException(
          command.commandLine(),
          "name the cluster's client.properties with --config FILE or GTFLOW_CONFIG");
    }
    return ClientConfig.load(configFile);
  }
}
