package dev.gtflow.protocol.cluster;

/** One incarnation of a server, as a holder of a segment's shards. */
public record Member(String nodeId, long incarnation) {}
