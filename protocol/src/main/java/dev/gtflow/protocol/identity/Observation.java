package dev.gtflow.protocol.identity;

/**
 * What a peer has seen of a server's disk.
 *
 * @param startToken the latest start with these incarnations; 0 in data of release 0.1.0
 */
public record Observation(Incarnations incarnations, long startToken, WriteCounts counts) {}
