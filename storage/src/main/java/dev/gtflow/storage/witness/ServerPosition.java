package dev.gtflow.storage.witness;

import dev.gtflow.protocol.cluster.Member;

/**
 * How many batches one incarnation of a server has synced to its journals.
 *
 * @param startToken the start that reports them, since a relayed reply has passed no handshake
 */
public record ServerPosition(Member server, long startToken, JournalPositions journals) {}
