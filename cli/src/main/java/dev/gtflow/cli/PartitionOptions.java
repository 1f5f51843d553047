package dev.gtflow.cli;

import dev.gtflow.api.plan.PlanOptions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The partition counts of a job's stages. */
final class PartitionOptions {
  private final Map<String, Integer> stageCounts = new TreeMap<>();
  private Optional<Integer> defaultCount = Optional.empty();

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--partitions",
      paramLabel = "[STAGE=]N",
      description = "The partition count of one stage, or of all others.")
  void setPartitionCounts(List<String> values) {
    for (String value : values) {
      int separator = value.lastIndexOf('=');
      String digits = value.substring(separator + 1);
      int count = digits.matches("[0-9]{1,9}") ? Integer.parseInt(digits) : 0;
      if (count < 1 || count > PlanOptions.MAX_PARTITION_COUNT) {
        throw new ParameterException(
            command.commandLine(),
            "--partitions takes N or STAGE=N with N from 1 to %d, not \"%s\""
                .formatted(PlanOptions.MAX_PARTITION_COUNT, value));
      }
      if (separator < 0) {
        defaultCount = Optional.of(count);
      } else {
        stageCounts.put(value.substring(0, separator), count);
      }
    }
  }

  Optional<Integer> findDefaultCount() {
    return defaultCount;
  }

  Map<String, Integer> getStageCounts() {
    return stageCounts;
  }
}
