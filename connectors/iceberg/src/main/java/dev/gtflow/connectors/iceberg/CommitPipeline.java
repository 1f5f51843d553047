package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.codec.Text;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.protocol.wire.RecordCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.apache.iceberg.DataFile;

/** Collects records for a commit while the files of the previous one are written. */
final class CommitPipeline implements AutoCloseable {
  private final TableWriter writer;
  private final TableFiles files;
  private final Duration commitInterval;
  private final Consumer<Cursor> commitListener;
  private final ExecutorService fileExecutor = Parallel.createExecutor();

  /** The only thread that uses {@link #writer}, which is not thread-safe. */
  private final ExecutorService commitExecutor = Executors.newSingleThreadExecutor();

  private CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(null);
  private SortBuffer buffer;
  private Optional<Cursor> uncommittedCursor = Optional.empty();
  private long deadlineNanos;
  private long nextPosition;

  /** Calls {@code commitListener} with each cursor that the table has durably stored. */
  CommitPipeline(TableWriter writer, Duration commitInterval, Consumer<Cursor> commitListener) {
    this.writer = writer;
    this.commitInterval = commitInterval;
    this.commitListener = commitListener;
    files = new TableFiles(writer.getTable());
    buffer = new SortBuffer(files);
    nextPosition = writer.getState().nextPosition();
  }

  void addBatches(List<SinkBatch> batches, Cursor cursor) {
    if (uncommittedCursor.isEmpty()) {
      deadlineNanos = System.nanoTime() + commitInterval.toNanos();
    }
    for (SinkBatch batch : batches) {
      for (RecordCursor records = new RecordCursor(batch.records()); records.advance(); ) {
        buffer.addRecord(
            nextPosition++,
            Text.wrap(records.getArray(), records.getOffset(), records.getLength()));
      }
    }
    uncommittedCursor = Optional.of(cursor);
    // A cursor without records has the first offsets, which let a restart detect deleted records.
    if (buffer.getRecordCount() == 0 || isFull() || isDue()) {
      startCommit();
    } else if (lastCommit.isDone()) {
      lastCommit.join();
    }
  }

  /** For a time without new records. */
  void commitIfDue() {
    if (isDue()) {
      startCommit();
    } else {
      lastCommit.join();
      lastCommit = CompletableFuture.runAsync(writer::checkOwnership, commitExecutor);
    }
    lastCommit.join();
  }

  void commitRemainingRecords() {
    if (uncommittedCursor.isPresent()) {
      startCommit();
    }
    lastCommit.join();
  }

  @Override
  public void close() {
    Parallel.awaitEnd(lastCommit);
    commitExecutor.shutdown();
    fileExecutor.shutdown();
  }

  private boolean isFull() {
    return buffer.getByteCount() >= SortBuffer.MAX_BYTES;
  }

  private boolean isDue() {
    return uncommittedCursor.isPresent() && System.nanoTime() - deadlineNanos >= 0;
  }

  private void startCommit() {
    boolean isBehind = isFull() || !lastCommit.isDone();
    lastCommit.join();
    // The task takes the buffer out of the list, so that a compaction can use its memory.
    List<SortBuffer> handover = new ArrayList<>(List.of(buffer));
    Cursor cursor = uncommittedCursor.orElseThrow();
    long endPosition = nextPosition;
    long recordBytes = buffer.getByteCount() / Math.max(1, buffer.getRecordCount());
    buffer = new SortBuffer(files);
    uncommittedCursor = Optional.empty();
    lastCommit =
        CompletableFuture.runAsync(
            () -> {
              List<DataFile> newFiles = handover.remove(0).writeFiles(fileExecutor);
              writer.appendFiles(newFiles, cursor.encode(), endPosition);
              commitListener.accept(cursor);
              if (!isBehind) {
                new Compactor(writer, files, fileExecutor).mergeSmallFiles(newFiles, recordBytes);
              }
              writer.expireSnapshots();
            },
            commitExecutor);
  }
}
