package dev.gtflow.cli.backup;

import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.client.backup.BackupClient;
import dev.gtflow.client.backup.BackupRepository;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Adds a backup of a job to a location. */
@Command(
    name = "backup",
    description = "Copies what is new of a running or stopped job, and prints the backup's id.")
public final class BackupCommand implements Callable<Integer> {
  @Mixin private ClientOptions clientOptions;
  @Spec private CommandSpec command;

  @Parameters(paramLabel = "JOB")
  private String jobName;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "LOCATION",
      description = BackupLocation.DESCRIPTION)
  private String location;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "Afterwards deletes all but the latest N backups there.")
  private @Nullable Integer keptCount;

  @Override
  public Integer call() throws IOException {
    if (keptCount != null && keptCount < 1) {
      throw new ParameterException(
          command.commandLine(), "--keep must be at least 1, got " + keptCount);
    }
    BackupRepository repository = BackupLocation.openRepository(location);
    BackupClient.Result result =
        BackupLocation.runTransfer(clientOptions, repository, client -> client.backUpJob(jobName));
    command.commandLine().getOut().println(result.manifest().id());
    command
        .commandLine()
        .getErr()
        .printf(
            "The backup of job %s is complete. It has %d bytes, and %d were copied.%n",
            jobName, result.manifest().computeSizeBytes(), result.copiedBytes());
    if (keptCount != null) {
      repository.deleteOldBackups(keptCount);
    }
    return 0;
  }
}
