package dev.gtflow.storage.journal;

import java.util.ArrayList;
import java.util.List;

/** A batch in a journal file. Its shards' data starts at {@code dataOffset}. */
record StoredBatch(
    long fileId, long position, long dataOffset, long endOffset, BatchMetadata metadata) {
  List<StoredShard> listShards() {
    List<StoredShard> shards = new ArrayList<>(metadata.shards().size());
    long offset = dataOffset;
    for (ShardHeader header : metadata.shards()) {
      shards.add(new StoredShard(header, fileId, offset));
      offset += header.length();
    }
    return shards;
  }
}
