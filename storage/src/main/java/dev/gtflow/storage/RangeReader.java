package dev.gtflow.storage;

import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Reads parts of entries of any task's state logs, without opening those. Main loop only. */
public interface RangeReader {
  /**
   * Retries until every range is read, or {@code isCancelled} returns true.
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
}
