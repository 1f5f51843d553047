package dev.gtflow.storage;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.coding.CodedEntry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A replicated log, as its owner sees it. Main loop only. Operations are retried until they
 * succeed, so futures never fail; once the log is fenced or closed, they never complete.
 */
public interface Log {
  /** The largest entry, in bytes. */
  int MAX_ENTRY_BYTES = 8 << 20;

  /** Returns 0, or a value that this or an earlier owner passed to {@link #trim}. */
  long getFirstIndex();

  /** Returns the index that the next appended entry gets. */
  long getEndIndex();

  /** Returns the index of the first entry that is not durable yet. */
  long getDurableIndex();

  /**
   * Appends an entry. Futures complete in order, when the entry is durable. The caller bounds the
   * bytes of incomplete appends, and must never modify the entry's array.
   */
  CompletableFuture<Void> append(Bytes entry);

  /** Like {@link #append(Bytes)}, for a result of {@link #encodeEntry}. */
  default CompletableFuture<Void> append(CodedEntry entry) {
    return append(entry.getData());
  }

  /**
   * Does the erasure coding of an append in advance. Unlike the other methods, any thread may call
   * it, which spares the main loop that work.
   */
  default CodedEntry encodeEntry(Bytes entry) {
    return CodedEntry.wrap(entry);
  }

  /**
   * Reads consecutive durable entries: at least one, and about {@code maxBytes} at most. The result
   * is empty only if {@code fromIndex} is trimmed before it has been read.
   */
  CompletableFuture<List<Bytes>> read(long fromIndex, int maxBytes);

  /** Allows the entries below {@code index}, which must all be durable, to be deleted. */
  void trim(long index);

  /**
   * Lets the incomplete appends use the reserve of full disks, if they are small or of a state log.
   */
  default void useDiskReserve() {}

  /** Completes once a write quorum has confirmed that no higher epoch has sealed the log. */
  CompletableFuture<Void> confirmOwnership();

  /** Like {@link #confirmOwnership}, but also completes while the quorum's disks cannot write. */
  default CompletableFuture<Void> confirmOwnershipForQuery() {
    return confirmOwnership();
  }

  /**
   * Like {@link #confirmOwnershipForQuery}, but records no marks, so it neither writes to a disk
   * nor waits for one while the members answer. One call at a time is enough for any number of
   * queries.
   */
  default CompletableFuture<Void> confirmEpoch() {
    return confirmOwnershipForQuery();
  }

  /** Returns why the log has made no progress for a second or more, if that is the case. */
  Optional<String> findStallCause();

  /** Stops all work. An incomplete append may or may not be found by the next owner. */
  void close();
}
