package dev.gtflow.protocol.group;

import java.util.List;

/**
 * A new position of a member's slices.
 *
 * @param leaseIds those of one slice, or in hash order those of adjacent ones, which become one
 */
public record SliceCommit(List<Long> leaseIds, String cursor, int generationId) {}
