package dev.gtflow.server.identity;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.identity.SupersededException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the stores that may hold acknowledged entries which the cluster has continued without, as
 * data directories for {@code gtflow salvage}, and reports them until an operator deletes them.
 */
final class AbandonedData {
  private static final Logger LOG = LoggerFactory.getLogger(AbandonedData.class);
  private static final String DIRECTORY = "abandoned";
  private static final String MARKER_PATH = "journal/abandoned";
  private static final long LISTING_INTERVAL_NANOS = SECONDS.toNanos(5);

  private final Environment environment;
  private final EventLoop diskLoop;
  private final Disk disk;
  private volatile List<String> archiveNames = List.of();

  AbandonedData(Environment environment, EventLoop diskLoop) {
    this.environment = environment;
    this.diskLoop = diskLoop;
    disk = environment.getDisk();
  }

  /** Makes the next start archive the stores, and then halts. */
  void markDisk(SupersededException haltCause) {
    diskLoop.execute(
        () -> {
          try {
            disk.open(MARKER_PATH).close();
            environment.halt(haltCause);
          } catch (IOException e) {
            environment.halt(e);
          }
        });
  }

  /** Returns whether an earlier process has called {@link #markDisk}. Disk loop only. */
  boolean isDiskMarked() {
    try {
      return disk.exists(MARKER_PATH);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Moves the stores into an archive, and restarts the node. The result never completes. */
  CompletableFuture<Void> archiveStores(long incarnation) {
    diskLoop.execute(
        () -> {
          try {
            String archivePath = chooseArchivePath(incarnation);
            // The marker moves last, so that a crash cannot leave the journals in use.
            disk.open(MARKER_PATH).close();
            // A directory is created only with a file.
            disk.open(archivePath + "/archive").close();
            for (String store : List.of("controller", "journal")) {
              if (!disk.list(store).isEmpty()) {
                // After an interruption, this start has created the archived store anew.
                String suffix =
                    disk.listDirectories(archivePath).contains(store) ? "-" + incarnation : "";
                disk.rename(store, archivePath + "/" + store + suffix);
              }
            }
            environment.halt(
                new SupersededException(describeArchive(archivePath), /* isRestartable= */ true));
          } catch (IOException e) {
            environment.halt(e);
          }
        });
    return new CompletableFuture<>();
  }

  /** Continues an archive that an earlier process left without its journals, if there is one. */
  private String chooseArchivePath(long incarnation) throws IOException {
    for (String name : disk.listDirectories(DIRECTORY)) {
      String archivePath = DIRECTORY + "/" + name;
      if (!disk.exists(archivePath + "/" + MARKER_PATH)) {
        return archivePath;
      }
    }
    return DIRECTORY + "/" + incarnation;
  }

  /** Lists the archives, and repeats that for as long as there are any. */
  void monitorArchives() {
    diskLoop.execute(
        () -> {
          try {
            archiveNames = disk.listDirectories(DIRECTORY);
          } catch (IOException e) {
            LOG.warn("cannot list {}: {}", DIRECTORY, e.toString());
          }
          if (!archiveNames.isEmpty()) {
            diskLoop.schedule(LISTING_INTERVAL_NANOS, this::monitorArchives);
          }
        });
  }

  Optional<String> findProblem() {
    return archiveNames.stream().findFirst().map(name -> describeArchive(DIRECTORY + "/" + name));
  }

  private static String describeArchive(String archivePath) {
    return "acknowledged records may be missing, because the cluster continued with old disks of other servers while this one was away; compare the sinks with \"gtflow salvage\" of "
        + archivePath
        + " in this server's data directory, and then delete that directory";
  }
}
