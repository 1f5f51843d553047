package dev.gtflow.protocol.identity;

/**
 * What a peer has seen of a server's disk.
 *
 * @param startToken the latest start with these incarnations; 0 in data of release 0.1.0
 */
public record Observation(Incarnations incarnations, long startToken, WriteCounts counts) {
  /** Names the disk as its server logs it at each start. */
  public String describeDisk() {
    return "Raft incarnation %d, journal incarnation %d, start %d"
        .formatted(
            incarnations.voter(), incarnations.journal(), DiskClaim.getStartCount(startToken));
  }
}
