package dev.gtflow.cli;

import dev.gtflow.protocol.admin.Latencies;
import java.util.Optional;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A job's latency target. */
public final class LatencyOption {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  private Optional<Long> latencyMillis = Optional.empty();

  @Option(
      names = "--latency",
      paramLabel = "TIME",
      description =
          "The target from send to committed output, such as 20ms, or none. A low one costs CPU time.")
  void setLatency(String text) {
    try {
      latencyMillis = Optional.of(Latencies.parseMillis(text));
    } catch (IllegalArgumentException e) {
      throw new ParameterException(command.commandLine(), "--latency: " + e.getMessage());
    }
  }

  /** Returns empty if the option is absent. */
  public Optional<Long> findMillis() {
    return latencyMillis;
  }
}
