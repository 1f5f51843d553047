package dev.gtflow.runtime.run;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.runtime.run.compaction.RunOutput;
import dev.gtflow.runtime.run.format.RunDescriptor;
import dev.gtflow.runtime.run.manifest.RunLocation.Logged;
import dev.gtflow.runtime.run.read.Run;
import dev.gtflow.storage.Log;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The log of one level, as the task's loop sees it. It is created when a run first needs it. */
final class LevelLog {
  private static final int MAX_CHUNKS_PER_ENTRY = 16;

  private final RunContext context;
  private final int level;
  private final LogId id;
  private final Runnable onOpened;
  private final CompletableFuture<Log> opened = new CompletableFuture<>();
  private boolean isOpenRequested;
  private int entryBytes;
  private long firstIndex;

  /** The first index of the run that is being written, or will be next. 0 until the log is open. */
  private long writeIndex;

  LevelLog(RunContext context, int level, Runnable onOpened) {
    this.context = context;
    this.level = level;
    this.onOpened = onOpened;
    id = Logged.createLogId(context.task(), level);
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getWriteIndex() {
    return writeIndex;
  }

  /** Only an open log is repaired and trimmed, also if it holds just a failed owner's orphans. */
  void openIfPresent() {
    context
        .services()
        .mainLoop()
        .execute(
            () ->
                context
                    .logs()
                    .hasLog(id)
                    .thenAccept(
                        isPresent -> {
                          if (isPresent) {
                            context.loop().execute(this::open);
                          }
                        }));
  }

  /** Passes the output of the next run to {@code writer}, on the task's loop. */
  void startRun(Consumer<RunOutput> writer) {
    open();
    if (!opened.isDone()) {
      opened.thenRun(() -> context.loop().execute(() -> startRun(writer)));
      return;
    }
    TaskId task = context.task();
    Logged location = new Logged(task.groupId(), task.partition(), level, writeIndex, entryBytes);
    writer.accept(
        new RunAppender(
            context.services().mainLoop(),
            opened.join(),
            new Run.InLog(id, location),
            context.settings().chunkBytes(),
            /* mayUseReserve= */ level != Logged.FLUSH_LEVEL));
  }

  /** Called in the action in which the store gets its reference to {@code run}. */
  void endRun(RunDescriptor run) {
    writeIndex += (run.byteCount() + entryBytes - 1) / entryBytes;
  }

  void trim(long index) {
    if (opened.isDone() && index > firstIndex) {
      firstIndex = index;
      context.services().mainLoop().execute(() -> opened.join().trim(index));
    }
  }

  private void open() {
    if (!isOpenRequested) {
      isOpenRequested = true;
      context
          .services()
          .mainLoop()
          .execute(
              () -> Futures.reportFailure(context.logs().openLog(id).thenAccept(this::publishLog)));
    }
  }

  /** Runs on the main loop. */
  private void publishLog(Log log) {
    long logFirstIndex = log.getFirstIndex();
    long logEndIndex = log.getEndIndex();
    // About half of a stripe's shards are data, and each should be as large as a chunk.
    int dataShardCount = Math.max(1, (context.logs().getMaxStripeWidth() - 1) / 2);
    context
        .loop()
        .execute(
            () -> {
              firstIndex = logFirstIndex;
              writeIndex = logEndIndex;
              entryBytes =
                  Math.min(dataShardCount, MAX_CHUNKS_PER_ENTRY) * context.settings().chunkBytes();
              opened.complete(log);
              onOpened.run();
            });
  }
}
