package dev.gtflow.protocol.cluster;

/** One incarnation of a server, as a holder of a segment's shards or as a voter. */
public record Member(String nodeId, long incarnation) {
  /** The incarnation of a server that has never lost data. Only these can bootstrap a cluster. */
  public static final long FIRST_INCARNATION = 1;
}
