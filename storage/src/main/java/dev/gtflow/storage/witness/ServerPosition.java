package dev.gtflow.storage.witness;

import dev.gtflow.protocol.cluster.Member;

/** How many batches one incarnation of a server has synced to its journals. */
public record ServerPosition(Member server, JournalPositions journals) {}
