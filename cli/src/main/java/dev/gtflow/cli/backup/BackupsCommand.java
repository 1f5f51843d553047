package dev.gtflow.cli.backup;

import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.client.backup.BackupManifest;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.client.backup.DamagedBackupException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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

  private final Map<String, Optional<String>> failuresByChunkName = new HashMap<>();

  @Override
  public Integer call() throws IOException {
    BackupRepository repository = BackupLocation.openRepository(location);
    List<String> ids = repository.listBackupIds();
    if (verifiesData && ids.isEmpty()) {
      throw new IOException(location + " has no complete backup");
    }
    int exitCode = CommandLine.ExitCode.OK;
    for (String id : ids) {
      List<String> failures = verifiesData ? verifyBackup(repository, id) : List.of();
      if (failures.isEmpty()) {
        command.commandLine().getOut().println(id);
      }
      for (String failure : failures) {
        command.commandLine().getErr().println("gtflow: cannot use " + id + ": " + failure);
        exitCode = CommandLine.ExitCode.SOFTWARE;
      }
    }
    return exitCode;
  }

  /**
   * Describes each damaged or unreadable file. A location that cannot be reached ends the check.
   */
  private List<String> verifyBackup(BackupRepository repository, String id) throws IOException {
    BackupManifest manifest;
    try {
      manifest = repository.readManifest(id);
    } catch (DamagedBackupException | FileSystemException e) {
      return List.of(describeFailure(e));
    }
    Set<String> failures = new LinkedHashSet<>();
    for (BackupManifest.Chunk chunk : manifest.listChunks()) {
      verifyChunk(repository, chunk).ifPresent(failures::add);
    }
    return List.copyOf(failures);
  }

  private Optional<String> verifyChunk(BackupRepository repository, BackupManifest.Chunk chunk)
      throws IOException {
    if (!failuresByChunkName.containsKey(chunk.objectName())) {
      try {
        repository.readChunk(chunk);
        failuresByChunkName.put(chunk.objectName(), Optional.empty());
      } catch (DamagedBackupException | FileSystemException e) {
        failuresByChunkName.put(chunk.objectName(), Optional.of(describeFailure(e)));
      }
    }
    return failuresByChunkName.getOrDefault(chunk.objectName(), Optional.empty());
  }

  private static String describeFailure(IOException failure) {
    return failure instanceof DamagedBackupException
        ? String.valueOf(failure.getMessage())
        : "cannot read a file: " + failure;
  }
}
