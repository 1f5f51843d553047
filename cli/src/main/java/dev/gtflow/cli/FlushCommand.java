package dev.gtflow.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Waits until a job has committed the output of its acknowledged input. */
@Command(
    name = "flush",
    description = "Waits until the job has committed the output of all acknowledged input.")
final class FlushCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private ClientOptions client;

  @Parameters(paramLabel = "JOB")
  private String name;

  @Option(
      names = "--timeout-seconds",
      paramLabel = "S",
      defaultValue = "300",
      description = "Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds;

  @Override
  public Integer call() throws IOException {
    if (timeoutSeconds < 1) {
      throw new ParameterException(
          command.commandLine(), "--timeout-seconds must be positive, got " + timeoutSeconds);
    }
    client.callAdmin(admin -> admin.flushJob(name, Duration.ofSeconds(timeoutSeconds)));
    return 0;
  }
}
