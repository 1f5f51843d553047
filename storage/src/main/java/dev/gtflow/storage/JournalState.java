package dev.gtflow.storage;

import dev.gtflow.storage.witness.JournalPositions;
import java.util.Optional;

/**
 * What the scan of a server's journals has found.
 *
 * @param clusterId 0 if they name no cluster
 * @param damage why they may have lost a confirmed write
 */
public record JournalState(long clusterId, JournalPositions positions, Optional<String> damage) {}
