package dev.gtflow.server.identity;

import dev.gtflow.control.raft.StoredMetadata;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.identity.SupersededException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;

/**
 * Keeps a replaced copy of a disk from serving the shards and marks of another history. Servers
 * that are restored from older copies use epochs, and so segment identifiers, a second time.
 */
final class JournalHistoryCheck {
  private static final String DIRECTORY = "journal";

  private JournalHistoryCheck() {}

  /**
   * Completes on the main loop if the disk has no journals, or was last used in a history whose id
   * passes {@code isCurrentHistory}. Otherwise it renames the journals, with {@code incarnation} as
   * a suffix, and restarts the node.
   */
  static CompletableFuture<Void> checkJournals(
      Environment environment,
      Executor diskLoop,
      LongPredicate isCurrentHistory,
      long incarnation) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    Disk disk = environment.getDisk();
    diskLoop.execute(
        () -> {
          try {
            if (disk.listDirectories(DIRECTORY).isEmpty()
                || StoredMetadata.readCurrentVersion(disk)
                    .filter(metadata -> isCurrentHistory.test(metadata.getLineage().historyId()))
                    .isPresent()) {
              environment.getMainLoop().execute(() -> result.complete(null));
              return;
            }
            String archivePath = DIRECTORY + ".old-" + incarnation;
            disk.rename(DIRECTORY, archivePath);
            environment.halt(
                new SupersededException(
                    "all servers were restarted or restored since this old disk was last used, so its shards may differ from theirs; they are now in "
                        + archivePath
                        + ", which you can delete once \"gtflow status\" shows no warning",
                    /* isRestartable= */ true));
          } catch (IOException e) {
            environment.halt(e);
          }
        });
    return result;
  }
}
