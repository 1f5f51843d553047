package dev.gtflow.cli;

import dev.gtflow.api.internal.plan.PlanOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The partition counts of a job's stages. */
final class PartitionOptions {
  private static final String ALL_STAGES = "";
  private static final String AUTO = "auto";

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--partitions",
      paramLabel = "[STAGE=]N|auto",
      description =
          "The partition count of one stage, or of all others. With auto, all follow the load.")
  private List<String> arguments = new ArrayList<>();

  boolean isAutomatic() {
    boolean isAutomatic = arguments.stream().anyMatch(AUTO::equalsIgnoreCase);
    if (isAutomatic && arguments.size() > 1) {
      throw new ParameterException(
          command.commandLine(),
          "--partitions auto applies to all stages, and excludes other values; got " + arguments);
    }
    return isAutomatic;
  }

  Optional<Integer> findDefaultCount() {
    return Optional.ofNullable(parseCounts().get(ALL_STAGES));
  }

  Map<String, Integer> getStageCounts() {
    Map<String, Integer> counts = parseCounts();
    counts.remove(ALL_STAGES);
    return counts;
  }

  private Map<String, Integer> parseCounts() {
    List<String> entries =
        arguments.stream()
            .filter(argument -> !isAutomatic())
            .map(argument -> argument.contains("=") ? argument : ALL_STAGES + "=" + argument)
            .toList();
    return OptionMap.parseEntries(command, "--partitions", entries, this::parseCount);
  }

  private int parseCount(String stage, String digits) {
    int count = digits.matches("[0-9]{1,9}") ? Integer.parseInt(digits) : 0;
    if (count < 1 || count > PlanOptions.MAX_PARTITION_COUNT) {
      throw new ParameterException(
          command.commandLine(),
          "--partitions takes auto, or N or STAGE=N with N from 1 to %d, not \"%s\""
              .formatted(
                  PlanOptions.MAX_PARTITION_COUNT,
                  stage.equals(ALL_STAGES) ? digits : stage + "=" + digits));
    }
    return count;
  }
}
