package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.codec.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Divides a table into consecutive ranges of positions that fit in memory. A window normally has
 * the files of whole commits, so each file is read once. Files that a compaction has spread over
 * more positions are read once for each window that they overlap.
 */
final class ReplayWindows {
  /** Smaller windows are joined, since a window is the unit of parallel reads and of marks. */
  private static final long MIN_ROW_COUNT = 1 << 20;

  /** Two windows exist at a time: one is loaded while the other is sent. */
  private static final long MAX_BYTES = Math.min(2L << 30, Runtime.getRuntime().maxMemory() / 4);

  /**
   * Loaded records.
   *
   * @param nextFileIndex no file before this one has rows after the window
   */
  record Window(LoadedRecords records, int nextFileIndex) {}

  private final TableReader reader;
  private final Supplier<UnaryOperator<Text>> converters;
  private final ExecutorService executor;
  private final long maxBytes;
  private long position;
  private int fileIndex;
  private long maxSpan = Integer.MAX_VALUE;

  ReplayWindows(
      TableReader reader,
      long firstPosition,
      Supplier<UnaryOperator<Text>> converters,
      ExecutorService executor) {
    this(reader, firstPosition, converters, executor, MAX_BYTES);
  }

  ReplayWindows(
      TableReader reader,
      long firstPosition,
      Supplier<UnaryOperator<Text>> converters,
      ExecutorService executor,
      long maxBytes) {
    this.reader = reader;
    this.converters = converters;
    this.executor = executor;
    this.maxBytes = maxBytes;
    position = firstPosition;
  }

  /** Returns the next window, or empty at the end. */
  Optional<Window> loadWindow() {
    List<TableReader.StoredFile> files = reader.getFiles();
    skipFinishedFiles();
    if (fileIndex == files.size()) {
      return Optional.empty();
    }
    position = Math.max(position, files.get(fileIndex).firstPosition());
    while (true) {
      List<TableReader.StoredFile> selected = new ArrayList<>();
      long end = position;
      long rowCount = 0;
      for (TableReader.StoredFile file : files.subList(fileIndex, files.size())) {
        boolean isSeparate = file.firstPosition() >= end && !selected.isEmpty();
        if (file.firstPosition() - position >= maxSpan
            || (isSeparate && rowCount + file.file().recordCount() > MIN_ROW_COUNT)) {
          break;
        }
        if (file.endPosition() > position) {
          selected.add(file);
          end = Math.max(end, file.endPosition());
          rowCount += file.file().recordCount();
        }
      }
      long span = Math.min(end - position, maxSpan);
      Optional<LoadedRecords> records =
          reader.loadRecords(
              selected,
              position,
              position + span,
              span == 1 ? Long.MAX_VALUE : maxBytes,
              converters,
              executor);
      if (records.isPresent()) {
        position += span;
        maxSpan = Math.min(Integer.MAX_VALUE, maxSpan + maxSpan / 16 + 1);
        skipFinishedFiles();
        return Optional.of(new Window(records.get(), fileIndex));
      }
      maxSpan = (span + 1) / 2;
    }
  }

  private void skipFinishedFiles() {
    while (fileIndex < reader.getFiles().size()
        && reader.getFiles().get(fileIndex).endPosition() <= position) {
      fileIndex++;
    }
  }
}
