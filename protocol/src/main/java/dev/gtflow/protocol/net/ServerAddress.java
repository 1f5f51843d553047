package dev.gtflow.protocol.net;

/** An entry of the configured server list, which a node uses before it has any metadata. */
public record ServerAddress(String nodeId, Peer address) {}
