package dev.gtflow.storage.journal;

import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;

/** A durable shard, and the location of its data. */
record StoredShard(ShardHeader header, long fileId, FileFormat format, long offset) {
  /** Returns the data, unverified. */
  Bytes readData(FileFormat.Source file) throws IOException {
    return format.readContent(file, offset, header.length());
  }
}
