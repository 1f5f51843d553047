package dev.gtflow.storage.journal;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The two phases of a journal's start: a scan that changes nothing, and the first writes. */
final class JournalStartup {
  private static final Logger LOG = LoggerFactory.getLogger(JournalStartup.class);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final JournalDirectory directory;
  private final JournalScanner.Result scan;
  private final List<ExtentGroup> extentGroups;
  private final Set<Long> usedFileIds;
  private Optional<String> writeFailure = Optional.empty();

  /** Scans the journal, and therefore blocks. */
  JournalStartup(JournalDirectory directory) throws IOException {
    this.directory = directory;
    scan = JournalScanner.scanJournal(directory, /* isSalvage= */ false);
    // Peers must never see a position that a power loss can still undo.
    if (scan.lastBatch().isPresent()) {
      directory.syncFile(scan.index().getLastFileId());
    }
    extentGroups = directory.getExtents().listGroups();
    usedFileIds =
        scan.index().summarizeFiles().stream()
            .map(BatchMetadata.FileSummary::id)
            .collect(Collectors.toSet());
  }

  JournalScanner.Result getScan() {
    return scan;
  }

  List<ExtentGroup> getExtentGroups() {
    return extentGroups;
  }

  Optional<String> findWriteFailure() {
    return writeFailure;
  }

  /** Makes the last batch durable and deletes unused files, with retries until that succeeds. */
  void prepareFiles(DiskLoop diskLoop, Runnable onPrepared) {
    diskLoop.submit(
        () -> {
          if (scan.lastBatch().isPresent()) {
            directory.rewriteBatch(scan.lastBatch().get());
          }
          directory.deleteFilesExcept(usedFileIds);
          return true;
        },
        unused -> {
          writeFailure = Optional.empty();
          onPrepared.run();
        },
        failure -> {
          if (writeFailure.isEmpty()) {
            LOG.warn("cannot write the journal: {}", failure.getMessage());
          }
          writeFailure = Optional.of("cannot write the journal: " + failure.getMessage());
          diskLoop.mainLoop().schedule(RETRY_NANOS, () -> prepareFiles(diskLoop, onPrepared));
        });
  }
}
