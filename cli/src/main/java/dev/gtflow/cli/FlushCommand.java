package dev.gtflow.cli;

import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.protocol.admin.JobSummary;
import dev.gtflow.protocol.admin.RecordCount;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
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
    client
        .callAdmin(
            admin ->
                admin
                    .flushJob(name, Duration.ofSeconds(timeoutSeconds))
                    .thenCompose(flushed -> fetchRecordCounts(admin)))
        .forEach(command.commandLine().getErr()::println);
    return 0;
  }

  /**
   * The flush has succeeded even if the status is unavailable, as it is with a producer's token.
   */
  private CompletableFuture<List<RecordCount>> fetchRecordCounts(AdminClient admin) {
    return admin
        .getStatus()
        .thenApply(status -> status.findJob(name).map(JobSummary::recordCounts).orElse(List.of()))
        .exceptionally(failure -> List.of());
  }
}
