package dev.gtflow.server.upstream;

import dev.gtflow.protocol.range.HashRange;

/**
 * The offset after the last record of a sink partition that a task has taken or skipped by the
 * job's key selector. The partition has no job id, which a restore of its job changes.
 *
 * @param range that of the partition
 */
record SelectorEnd(int groupId, int partition, HashRange range, long offset) {}
