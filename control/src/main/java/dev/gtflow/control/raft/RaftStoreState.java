package dev.gtflow.control.raft;

import java.util.Optional;

/**
 * What a read-only load has found in a server's Raft store.
 *
 * @param clusterId 0 if the voter has seen no commit
 * @param voter empty if the store is missing or damaged
 * @param position the count of synced writes
 */
public record RaftStoreState(
    long clusterId, Optional<Voter> voter, long position, boolean isDamaged) {}
