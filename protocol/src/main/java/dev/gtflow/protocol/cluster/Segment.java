package dev.gtflow.protocol.cluster;

import java.util.List;

/**
 * The entries of a log from {@code firstIndex} up to the next segment's.
 *
 * @param members member {@code i} stores shard {@code i}; their count is n
 * @param dataShardCount k, the shards that rebuild an entry
 * @param writeQuorum w, the members that must have synced a durable entry
 */
public record Segment(
    SegmentId id, long firstIndex, List<Member> members, int dataShardCount, int writeQuorum) {}
