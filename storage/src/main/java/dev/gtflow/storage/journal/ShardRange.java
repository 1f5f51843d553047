package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.SegmentId;

/** Bytes of a server's shard of an entry. Those beyond the shard's end are omitted. */
public record ShardRange(SegmentId segment, long index, int offset, int length) {}
