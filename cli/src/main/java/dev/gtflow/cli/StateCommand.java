package dev.gtflow.cli;

import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.protocol.admin.AccessState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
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

  @Command(name = "get", description = "Prints the committed state and timers as one JSON object.")
  void getState(@Mixin Target target, @Mixin ClientOptions client) throws IOException {
    accessState(target, client, Optional.empty());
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
    accessState(target, client, Optional.of(json.replaceFirst("^\uFEFF", "")));
  }

  @Command(name = "delete", description = "Deletes the state and timers.")
  void deleteState(@Mixin Target target, @Mixin ClientOptions client) throws IOException {
    accessState(target, client, Optional.of("{}"));
  }

  private void accessState(Target target, ClientOptions client, Optional<String> replacement)
      throws IOException {
    AccessState request =
        new AccessState(target.jobName, target.stageName, target.key, replacement);
    command
        .commandLine()
        .getOut()
        .println(client.callAdmin(admin -> admin.accessState(request)).json());
  }
}
