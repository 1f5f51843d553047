package dev.gtflow.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.backup.BackupManifest;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.protocol.backup.JobCut;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class BackupsCommandTest {
  private static final String BACKUP_ID = "000001-20260101T000000.000Z";

  @TempDir private Path directory;

  @Test
  void namesEveryMissingUnreadableAndDamagedFile() throws IOException {
    List<String> names = Stream.of("a", "b", "c", "d").map(digit -> digit.repeat(64)).toList();
    DirectoryStore store = new DirectoryStore(directory);
    store.putObject("backups", BACKUP_ID, encodeManifest(BACKUP_ID, names));
    Files.createDirectories(directory.resolve("chunks").resolve(names.get(1)));
    store.putObject("chunks", names.get(2), Bytes.wrap(new byte[1]));
    store.putObject("chunks", names.get(3), Bytes.wrap(new byte[1]));
    StringWriter errors = new StringWriter();

    int exitCode =
        new CommandLine(new BackupsCommand())
            .setErr(new PrintWriter(errors))
            .execute(directory.toString(), "--verify");

    assertThat(exitCode).isEqualTo(1);
    assertThat(errors.toString()).contains(names);
  }

  @Test
  void verificationFailsWithoutABackup() {
    StringWriter errors = new StringWriter();

    int exitCode =
        new CommandLine(new BackupsCommand())
            .setErr(new PrintWriter(errors))
            .execute(directory.resolve("unmounted").toString(), "--verify");

    assertThat(exitCode).isEqualTo(1);
    assertThat(errors.toString()).contains("unmounted has no complete backup");
  }

  @Test
  void aDeletionRemovesOnlyTheTemporaryFilesOfOlderBackups() throws IOException {
    String keptId = "000002-20260102T000000.000Z";
    String runningName = "000002-20260101T235959.000Z-" + "b".repeat(16) + "-123.tmp";
    DirectoryStore store = new DirectoryStore(directory);
    store.putObject("backups", keptId, encodeManifest(keptId, List.of()));
    store.putObject("pending", runningName, Bytes.EMPTY);
    store.putObject("chunks", "a".repeat(64), Bytes.EMPTY);
    store.putObject("backups", "notes-1.tmp", Bytes.EMPTY);
    store.putObject("backups", BACKUP_ID + "-123.tmp", Bytes.EMPTY);
    store.putObject("confirmed", BACKUP_ID + "-123.tmp", Bytes.EMPTY);
    store.putObject("pending", BACKUP_ID + "-" + "a".repeat(16) + "-123.tmp", Bytes.EMPTY);
    store.putObject("deletions", "1_" + "a".repeat(36) + "-123.tmp", Bytes.EMPTY);

    new BackupRepository(store).deleteOldBackups(1);

    try (Stream<Path> paths = Files.walk(directory)) {
      assertThat(paths.filter(Files::isRegularFile).map(path -> path.toFile().getName()))
          .containsExactlyInAnyOrder(keptId, runningName, "notes-1.tmp");
    }
  }

  private static Bytes encodeManifest(String id, List<String> chunkNames) {
    JobInfo job = new JobInfo(1, "job", 1, JobState.RUNNING, List.of(), Bytes.EMPTY);
    return new BackupManifest(
            id,
            new JobCut(1, 1, job, 0, 1, List.of()),
            Map.of(
                new LogId(new TaskId(1, 0, 0), LogId.Kind.CHECKPOINT),
                chunkNames.stream()
                    .map(name -> new BackupManifest.Chunk(0, 1, 0, name, 1))
                    .toList()))
        .encode();
  }
}
