package dev.gtflow.cli.backup;

import dev.gtflow.cli.options.ClientOptions;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.backup.BackupClient;
import dev.gtflow.client.backup.BackupRepository;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** What the commands do with their {@code LOCATION} argument. */
final class BackupLocation {
  static final String DESCRIPTION = "A directory, or s3://BUCKET/PREFIX.";

  private BackupLocation() {}

  static BackupRepository openRepository(String location) {
    if (location.regionMatches(
        /* ignoreCase= */ true, 0, S3Store.SCHEME, 0, S3Store.SCHEME.length())) {
      return new BackupRepository(new S3Store(location, System.getenv()));
    }
    if (location.isEmpty() || location.matches("\\w+:/.*")) {
      throw new IllegalArgumentException(
          "a location must be a directory or start with s3://, got \"" + location + "\"");
    }
    return new BackupRepository(new DirectoryStore(Path.of(location)));
  }

  /** Connects, runs one backup or restore, and waits for its result. */
  static <T> T runTransfer(
      ClientOptions options,
      BackupRepository repository,
      Function<BackupClient, CompletableFuture<T>> transfer)
      throws IOException {
    ExecutorService executor = Executors.newCachedThreadPool();
    try (GtflowClient client = GtflowClient.connect(options.loadConfig())) {
      return transfer.apply(client.createBackupClient(repository, executor)).join();
    } finally {
      executor.shutdown();
    }
  }
}
