package dev.gtflow.storage.journal;

import dev.gtflow.protocol.wire.Bytes;

/**
 * The part of an entry of {@code entryLength} bytes that belongs to a segment's member {@code
 * shardIndex}.
 */
public record Shard(int shardIndex, int entryLength, Bytes data) {}
