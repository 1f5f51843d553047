package dev.gtflow.runtime.task;

import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.checkpoint.TaskLog;
import dev.gtflow.storage.Log;
import dev.gtflow.storage.coding.CodedEntry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Lets a task's loop use a {@link Log}, which lives on the main loop. */
final class LogBridge implements TaskLog {
  /** Above a client's longest timeout, so the waiting queries have been abandoned. */
  private static final long QUERY_STALL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * Up to this many pending bytes, the task's loop encodes entries into shards, which the log would
   * hold at once anyway. Later entries wait unencoded, since their shards would add to the heap.
   */
  private static final long MAX_CODED_BYTES = 8 << 20;

  private final Log log;
  private final TaskLoop loop;
  private long firstIndex;
  private long endIndex;
  private long pendingBytes;
  private int pendingQueryCount;
  private long queryProgressNanos;

  /** Called on the main loop. */
  LogBridge(Log log, TaskLoop loop) {
    this.log = log;
    this.loop = loop;
    firstIndex = log.getFirstIndex();
    endIndex = log.getEndIndex();
  }

  @Override
  public long getFirstIndex() {
    return firstIndex;
  }

  @Override
  public long getEndIndex() {
    return endIndex;
  }

  @Override
  public CompletableFuture<Void> append(Bytes entry) {
    endIndex++;
    // The entry is still in this core's cache.
    CodedEntry coded =
        pendingBytes < MAX_CODED_BYTES ? log.encodeEntry(entry) : CodedEntry.wrap(entry);
    int byteCount = entry.length();
    pendingBytes += byteCount;
    return loop.callMainLoop(() -> log.append(coded)).thenRun(() -> pendingBytes -= byteCount);
  }

  @Override
  public CompletableFuture<List<Bytes>> read(long fromIndex, int maxBytes) {
    return loop.callMainLoopNow(() -> log.read(fromIndex, maxBytes));
  }

  @Override
  public void trim(long index) {
    firstIndex = Math.max(firstIndex, index);
    loop.executeOnMainLoop(() -> log.trim(index));
  }

  @Override
  public CompletableFuture<Void> confirmOwnership() {
    return loop.callMainLoop(log::confirmOwnership);
  }

  @Override
  public CompletableFuture<Void> confirmOwnershipForQuery() {
    if (pendingQueryCount == 0) {
      queryProgressNanos = loop.nowNanos();
    } else if (loop.nowNanos() - queryProgressNanos >= QUERY_STALL_NANOS) {
      // Each retry would otherwise stay in the heap until a quorum answers.
      return CompletableFuture.failedFuture(
          new RequestException(
              RequestException.UNAVAILABLE, "no write quorum confirms the task's owner"));
    }
    pendingQueryCount++;
    return loop.callMainLoop(log::confirmOwnershipForQuery)
        .thenRun(
            () -> {
              pendingQueryCount--;
              queryProgressNanos = loop.nowNanos();
            });
  }

  @Override
  public void useDiskReserve() {
    loop.executeOnMainLoop(log::useDiskReserve);
  }
}
