package dev.gtflow.storage.journal;

import java.util.ArrayList;
import java.util.List;

/** A batch that starts at {@code offset} in a journal file. */
record StoredBatch(BatchHeader header, long offset, BatchMetadata metadata) {
  long getEndOffset() {
    return offset + header.batchLength();
  }

  List<StoredShard> listShards() {
    List<StoredShard> shards = new ArrayList<>(metadata.shards().size());
    FileFormat format = header.format();
    long dataOffset =
        format.skipContent(offset, (long) BatchHeader.BYTES + header.metadataLength());
    for (ShardHeader shard : metadata.shards()) {
      shards.add(new StoredShard(shard, header.fileId(), format, dataOffset));
      dataOffset = format.skipContent(dataOffset, shard.length());
    }
    return shards;
  }
}
