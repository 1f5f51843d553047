package dev.gtflow.runtime.checkpoint;

import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A fenced log, used from a task's loop. Futures complete on that loop and never fail: operations
 * are retried, and a task whose log is fenced stops.
 */
public interface TaskLog extends RestoreSource {
  int RESTORE_PAGE_BYTES = 4 << 20;

  /** Returns the index of the first entry that is not trimmed. */
  long getFirstIndex();

  /** Returns the index that the next appended entry gets. */
  long getEndIndex();

  /** Appends an entry. Futures complete in order, when the entry is durable. */
  CompletableFuture<Void> append(Bytes entry);

  /**
   * Reads consecutive durable entries: about {@code maxBytes} at most, and at least one unless
   * {@code fromIndex} is trimmed meanwhile.
   */
  CompletableFuture<List<Bytes>> read(long fromIndex, int maxBytes);

  /** Allows the entries below {@code index} to be deleted. */
  void trim(long index);

  /** Lets the incomplete appends use the reserve of full disks, if they are small. */
  default void useDiskReserve() {}

  /** Completes once a write quorum has confirmed that no higher epoch has sealed the log. */
  CompletableFuture<Void> confirmOwnership();

  /**
   * Like {@link #confirmOwnership}, for a request that its client repeats. It needs no writable
   * disk, and fails with a transient error while earlier confirmations are overdue.
   */
  default CompletableFuture<Void> confirmOwnershipForQuery() {
    return confirmOwnership();
  }

  @Override
  default CompletableFuture<Optional<CheckpointPage>> readPage(long fromIndex) {
    long index = Math.max(fromIndex, getFirstIndex());
    if (index >= getEndIndex()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return read(index, RESTORE_PAGE_BYTES)
        .thenApply(
            entries -> {
              if (entries.isEmpty()) {
                throw new IllegalStateException("a later epoch has trimmed entry " + index);
              }
              return Optional.of(new CheckpointPage(index, entries));
            });
  }
}
