package dev.gtflow.runtime.run;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.compaction.RunOutput;
import dev.gtflow.runtime.run.read.Run;
import dev.gtflow.storage.Log;
import dev.gtflow.storage.coding.CodedEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Appends the chunks of one run to a log that has no other writer meanwhile. */
final class RunAppender implements RunOutput {
  /** Few enough that a checkpoint's shards never wait long behind them. */
  private static final int MAX_PENDING_CHUNK_COUNT = 16;

  private static final int MIN_PENDING_ENTRY_COUNT = 2;

  private final EventLoop mainLoop;
  private final Log log;
  private final Run.InLog destination;
  private final int chunksPerEntry;
  private final boolean mayUseReserve;
  private final List<Bytes> chunks = new ArrayList<>();
  private final Deque<CompletableFuture<?>> appends = new ArrayDeque<>();

  RunAppender(
      EventLoop mainLoop, Log log, Run.InLog destination, int chunkBytes, boolean mayUseReserve) {
    this.mayUseReserve = mayUseReserve;
    this.mainLoop = mainLoop;
    this.log = log;
    this.destination = destination;
    chunksPerEntry = destination.location().entryBytes() / chunkBytes;
  }

  @Override
  public void addChunk(Bytes chunk) {
    chunks.add(chunk);
    if (chunks.size() == chunksPerEntry) {
      appendEntry();
    }
  }

  @Override
  public CompletableFuture<?> getCapacity() {
    while (!appends.isEmpty() && appends.element().isDone()) {
      appends.remove();
    }
    int limit = Math.max(MIN_PENDING_ENTRY_COUNT, MAX_PENDING_CHUNK_COUNT / chunksPerEntry);
    return appends.size() < limit ? CompletableFuture.completedFuture(null) : appends.element();
  }

  @Override
  public CompletableFuture<Run.Content> finish() {
    if (!chunks.isEmpty()) {
      appendEntry();
    }
    // Appends complete in order.
    return appends.isEmpty()
        ? CompletableFuture.completedFuture(destination)
        : appends.getLast().thenApply(unused -> destination);
  }

  private void appendEntry() {
    CodedEntry entry =
        log.encodeEntry(chunks.size() == 1 ? chunks.get(0) : Bytes.concatenate(chunks));
    chunks.clear();
    CompletableFuture<Void> durable = new CompletableFuture<>();
    appends.add(durable);
    mainLoop.execute(
        () -> {
          log.append(entry).thenAccept(durable::complete);
          if (mayUseReserve) {
            log.useDiskReserve();
          }
        });
  }
}
