package dev.gtflow.server.backup;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.Log;
import dev.gtflow.storage.coding.CodedEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A log whose trims and completions a backup can defer. Main loop only. */
final class CopyableLog implements Log {
  private final Log log;
  private final long epoch;
  private final LongSupplier pinnedIndex;
  private final Consumer<CopyableLog> onClosed;

  /** The results of the last appends, which have not been completed yet. */
  private final Deque<CompletableFuture<Void>> pendingAppends = new ArrayDeque<>();

  /** The durable index at the start of each hold, oldest first. */
  private final Deque<Long> holdIndexes = new ArrayDeque<>();

  private CompletableFuture<Void> lastAppend = CompletableFuture.completedFuture(null);
  private long trimIndex;
  private boolean isClosed;

  CopyableLog(Log log, long epoch, LongSupplier pinnedIndex, Consumer<CopyableLog> onClosed) {
    this.log = log;
    this.epoch = epoch;
    this.pinnedIndex = pinnedIndex;
    this.onClosed = onClosed;
    trimIndex = log.getFirstIndex();
  }

  @Override
  public long getFirstIndex() {
    return trimIndex;
  }

  @Override
  public long getEndIndex() {
    return log.getEndIndex();
  }

  @Override
  public long getDurableIndex() {
    return log.getEndIndex() - pendingAppends.size();
  }

  @Override
  public CodedEntry encodeEntry(Bytes entry) {
    return log.encodeEntry(entry);
  }

  @Override
  public CompletableFuture<Void> append(Bytes entry) {
    return append(CodedEntry.wrap(entry));
  }

  @Override
  public CompletableFuture<Void> append(CodedEntry entry) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    lastAppend = log.append(entry);
    pendingAppends.add(result);
    lastAppend.thenRun(this::completeAppends);
    return result;
  }

  @Override
  public CompletableFuture<List<Bytes>> read(long fromIndex, int maxBytes) {
    return log.read(fromIndex, maxBytes);
  }

  @Override
  public void trim(long index) {
    trimIndex = Math.max(trimIndex, index);
    trimUnpinnedEntries();
  }

  @Override
  public void useDiskReserve() {
    log.useDiskReserve();
  }

  @Override
  public CompletableFuture<Void> confirmOwnership() {
    return log.confirmOwnership();
  }

  @Override
  public CompletableFuture<Void> confirmOwnershipForQuery() {
    return log.confirmOwnershipForQuery();
  }

  @Override
  public CompletableFuture<Void> confirmEpoch() {
    return log.confirmEpoch();
  }

  @Override
  public Optional<String> findStallCause() {
    return log.findStallCause();
  }

  @Override
  public void close() {
    isClosed = true;
    log.close();
    onClosed.accept(this);
  }

  long getEpoch() {
    return epoch;
  }

  /** Trims as far as the task and the pins allow. */
  void trimUnpinnedEntries() {
    long index = pinnedIndex.getAsLong();
    if (index > 0) {
      log.trim(Math.min(trimIndex, index));
    }
  }

  /** Until the result is cancelled, appends become durable but do not complete. */
  Cancellable holdAppends() {
    Long holdIndex = getDurableIndex();
    holdIndexes.add(holdIndex);
    return () -> {
      holdIndexes.remove(holdIndex);
      completeAppends();
    };
  }

  /** Completes when the entries appended so far are durable, also during a hold. */
  CompletableFuture<Void> whenDurable() {
    return lastAppend;
  }

  private void completeAppends() {
    long limitIndex =
        Math.min(
            log.getDurableIndex(), holdIndexes.isEmpty() ? Long.MAX_VALUE : holdIndexes.getFirst());
    while (!isClosed && getDurableIndex() < limitIndex) {
      pendingAppends.remove().complete(null);
    }
  }
}
