package dev.gtflow.cli;

import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.protocol.admin.ReplaceState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that inspect and correct one key's state. */
@Command(
    name = "state",
    description = "Prints, replaces and deletes one key's state.",
    synopsisSubcommandLabel = "COMMAND")
final class StateCommand {
  @Spec private CommandSpec command;

  /** Names one key of one stage. */
  static final class Target {
    @Parameters(index = "0", paramLabel = "JOB")
    private String jobName;

    @Parameters(index = "1", paramLabel = "STAGE")
    private String stageName;

    @Parameters(
        index = "2",
        paramLabel = "KEY",
        description = "As text, or as JSON if it is composite.")
    private String key;
  }

  @Command(
      name = "get",
      description = "Prints the committed state and timers, as one JSON object for each key.")
  void getState(
      @Mixin Target target,
      @Parameters(index = "3..*", paramLabel = "KEY", description = "Further keys.")
          @Nullable List<String> furtherKeys,
      @Option(
              names = "--state",
              paramLabel = "NAME",
              description = "Prints only this state or timer. Repeatable.")
          @Nullable List<String> stateNames,
      @Mixin ClientOptions client)
      throws IOException {
    List<String> keys = new ArrayList<>(List.of(target.key));
    keys.addAll(Objects.requireNonNullElse(furtherKeys, List.of()));
    String[] names = stateNames == null ? new String[0] : stateNames.toArray(String[]::new);
    try (GtflowClient connection = GtflowClient.connect(client.loadConfig())) {
      connection
          .createStateReader(target.jobName, target.stageName, names)
          .readStates(keys)
          .forEach(state -> command.commandLine().getOut().println(state.toJson()));
    }
  }

  @Command(
      name = "set",
      description =
          "Replaces them with the JSON object on standard input, unless its version is outdated.")
  void setState(@Mixin Target target, @Mixin ClientOptions client) throws IOException {
    String json =
        StandardCharsets.UTF_8
            .newDecoder()
            .decode(ByteBuffer.wrap(System.in.readAllBytes()))
            .toString();
    replaceState(target, client, json.replaceFirst("^\uFEFF", ""));
  }

  @Command(name = "delete", description = "Deletes the state and timers.")
  void deleteState(@Mixin Target target, @Mixin ClientOptions client) throws IOException {
    replaceState(target, client, "{}");
  }

  private void replaceState(Target target, ClientOptions client, String replacement)
      throws IOException {
    ReplaceState request =
        new ReplaceState(target.jobName, target.stageName, target.key, replacement);
    command
        .commandLine()
        .getOut()
        .println(client.callAdmin(admin -> admin.replaceState(request)).json());
  }
}
