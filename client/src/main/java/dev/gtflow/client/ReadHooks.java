package dev.gtflow.client;

import dev.gtflow.protocol.read.ReadRequest;

/** What a {@link JobReader} changes in its {@link AsyncReader}. Main loop only. */
interface ReadHooks {
  ReadHooks NONE = new ReadHooks() {};

  /** Returns whether the caller selects the records of each chunk itself. */
  default boolean takesWholeChunks() {
    return false;
  }

  default ReadRequest adaptRequest(PartitionFetch partition, ReadRequest request) {
    return request;
  }

  /** Called when all records of a partition's last response have been returned. */
  default void onEndReached(PartitionFetch partition) {}

  /** Called when there may be a chunk, a failure, or another cursor or mark. */
  default void onProgress() {}
}
