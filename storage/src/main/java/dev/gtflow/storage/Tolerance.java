package dev.gtflow.storage;

/**
 * How many machines may be lost at once without losing a durable entry.
 *
 * @param configured the tolerance of new segments
 * @param present the lowest tolerance of any segment, counting members that are down as lost;
 *     negative if some entries may be unreadable until machines return
 * @param degradedSegmentCount the segments whose tolerance is below the configured one
 */
public record Tolerance(int configured, int present, int degradedSegmentCount) {}
