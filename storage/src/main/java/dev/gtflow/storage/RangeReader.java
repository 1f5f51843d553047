package dev.gtflow.storage;

import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads parts of entries of any task's state logs, without opening those. */
public interface RangeReader {
  /**
   * Retries until every range is read, or {@code isCancelled} returns true. Main loop only.
   *
   * @param isVerified whether to read whole shards and check them. Otherwise the bytes may be
   *     corrupt, which the caller must detect with checksums of its own
   * @param callback receives the bytes of each range, on any thread
   */
  void readRanges(
      List<EntryRange> ranges,
      boolean isVerified,
      BooleanSupplier isCancelled,
      Consumer<List<Bytes>> callback);

  /**
   * Reads unverified bytes from this server's disk on the caller's thread, which may be any but the
   * main loop. Returns null if {@link #readRanges} is necessary or faster.
   *
   * @param pendingCount how many ranges the caller needs now, with this one
   * @param onStall runs on the main loop if the disk has blocked the caller for seconds
   */
  default @Nullable Bytes tryReadLocalRange(EntryRange range, int pendingCount, Runnable onStall) {
    return null;
  }
}
