package dev.gtflow.cli.backup;

import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.client.backup.BackupManifest;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.client.backup.DamagedBackupException;
import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Lists and checks the backups at a location, without a cluster. */
@Command(name = "backups", description = "Prints the ids of the complete backups, oldest first.")
public final class BackupsCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  /** Unused, but scripts pass {@code --config} to every command. */
  @Mixin ClientOptions clientOptions;

  @Parameters(paramLabel = "LOCATION", description = BackupLocation.DESCRIPTION)
  private String location;

  @Option(
      names = "--verify",
      description = "Reads all data, and reports a damaged backup instead of its id.")
  private boolean verifiesData;

  private final Set<BackupManifest.Chunk> intactChunks = new HashSet<>();

  @Override
  public Integer call() throws IOException {
    BackupRepository repository = BackupLocation.openRepository(location);
    int exitCode = CommandLine.ExitCode.OK;
    for (String id : repository.listBackupIds()) {
      try {
        if (verifiesData) {
          verifyBackup(repository, id);
        }
        command.commandLine().getOut().println(id);
      } catch (DamagedBackupException e) {
        command.commandLine().getErr().println("gtflow: cannot use " + id + ": " + e.getMessage());
        exitCode = CommandLine.ExitCode.SOFTWARE;
      }
    }
    return exitCode;
  }

  private void verifyBackup(BackupRepository repository, String id) throws IOException {
    for (BackupManifest.Chunk chunk : repository.openBackup(Optional.of(id)).listChunks()) {
      if (!intactChunks.contains(chunk)) {
        repository.readChunk(chunk);
        intactChunks.add(chunk);
      }
    }
  }
}
