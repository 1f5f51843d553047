package dev.gtflow.runtime.task;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.checkpoint.TaskLog;
import dev.gtflow.storage.Log;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Lets a task's loop use a {@link Log}, which lives on the main loop. */
final class LogBridge implements TaskLog {
  private final Log log;
  private final TaskLoop loop;
  private long firstIndex;
  private long endIndex;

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
    return loop.callMainLoop(() -> log.append(entry));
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
  public void useDiskReserve() {
    loop.executeOnMainLoop(log::useDiskReserve);
  }
}
