package dev.gtflow.storage.witness;

/**
 * The batch counts of a server's journals. In a sum, writes to one could hide a loss in the other.
 */
public record JournalPositions(long checkpoint, long output) {}
