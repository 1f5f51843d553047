package dev.gtflow.storage.journal;

import dev.gtflow.protocol.wire.Bytes;

/** One member's part of an entry of {@code entryLength} bytes. */
public record Shard(int entryLength, Bytes data) {}
