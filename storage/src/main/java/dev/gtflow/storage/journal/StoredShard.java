package dev.gtflow.storage.journal;

/** A durable shard, and the location of its data. */
record StoredShard(ShardHeader header, long fileId, long offset) {}
