package dev.gtflow.cli;

import dev.gtflow.protocol.admin.Ages;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** How long sinks keep their records. */
final class RetentionOptions {
  @Option(
      names = "--retention",
      paramLabel = "SINK=AGE",
      description = "Deletes the sink's records at this age, such as 90s, 15m, 12h, 30d or 4y.")
  private List<String> arguments = new ArrayList<>();

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  Map<String, Long> getRetentionMillis() {
    return OptionMap.parseEntries(
        command, "--retention", arguments, (sink, age) -> parseAgeMillis(age));
  }

  private long parseAgeMillis(String text) {
    return Ages.parseAge(text)
        .orElseThrow(
            () ->
                new ParameterException(
                    command.commandLine(),
                    "\"" + text + "\" is not an age such as 90s, 15m, 12h, 30d or 4y"))
        .toMillis();
  }
}
