package dev.gtflow.cli.options;

import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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

  /** Connects, makes one administration request and waits for its result. */
  public <T> T callAdmin(Function<AdminClient, CompletableFuture<T>> request) throws IOException {
    ClientConfig config = loadConfig();
    try (GtflowClient client = GtflowClient.connect(config)) {
      return request.apply(client.createAdminClient()).join();
    }
  }
}
