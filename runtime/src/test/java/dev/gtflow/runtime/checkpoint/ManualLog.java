package dev.gtflow.runtime.checkpoint;

import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A log whose appends become durable when the test says so. */
public final class ManualLog implements TaskLog {
  public final List<Bytes> entries = new ArrayList<>();
  public final Deque<CompletableFuture<Void>> pendingAppends = new ArrayDeque<>();
  private long firstIndex;

  public void completeAppends(int count) {
    for (int index = 0; index < count; index++) {
      pendingAppends.removeFirst().complete(null);
    }
  }

  public void dropPendingAppends() {
    entries.subList(entries.size() - pendingAppends.size(), entries.size()).clear();
    pendingAppends.clear();
  }

  @Override
  public long getFirstIndex() {
    return firstIndex;
  }

  @Override
  public long getEndIndex() {
    return entries.size();
  }

  @Override
  public CompletableFuture<Void> append(Bytes entry) {
    entries.add(entry);
    pendingAppends.add(new CompletableFuture<>());
    return pendingAppends.getLast();
  }

  @Override
  public CompletableFuture<List<Bytes>> read(long fromIndex, int maxBytes) {
    int endIndex = (int) Math.min(entries.size(), fromIndex + 7);
    return CompletableFuture.completedFuture(entries.subList((int) fromIndex, endIndex));
  }

  @Override
  public void trim(long index) {
    firstIndex = index;
  }

  @Override
  public CompletableFuture<Void> confirmOwnership() {
    return CompletableFuture.completedFuture(null);
  }
}
