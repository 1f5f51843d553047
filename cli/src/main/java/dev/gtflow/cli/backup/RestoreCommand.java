package dev.gtflow.cli.backup;

import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.client.backup.BackupManifest;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Creates a job from a backup. */
@Command(name = "restore", description = "Creates a job from a backup, and waits until it runs.")
public final class RestoreCommand implements Callable<Integer> {
  @Mixin private ClientOptions clientOptions;
  @Spec private CommandSpec command;

  @Parameters(paramLabel = "LOCATION", description = BackupLocation.DESCRIPTION)
  private String location;

  @Option(names = "--name", required = true, paramLabel = "JOB")
  private String jobName;

  @Option(names = "--backup", paramLabel = "ID", description = "Default: the latest.")
  private @Nullable String backupId;

  @Option(names = "--stopped", description = "Processes nothing until \"job resume\".")
  private boolean isStopped;

  @Override
  public Integer call() throws IOException {
    BackupManifest manifest =
        BackupLocation.runTransfer(
            clientOptions,
            BackupLocation.openRepository(location),
            client -> client.restoreJob(Optional.ofNullable(backupId), jobName, isStopped));
    command
        .commandLine()
        .getErr()
        .printf(
            "Job %s is restored from backup %s, and is %s.%n",
            jobName, manifest.id(), isStopped ? "stopped" : "running");
    return 0;
  }
}
