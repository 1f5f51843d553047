package dev.gtflow.server.identity;

import dev.gtflow.control.metadata.Lineage;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.metadata.NodeRecord;
import dev.gtflow.protocol.cluster.ClockReading;
import dev.gtflow.protocol.identity.DiskClaim;
import dev.gtflow.protocol.identity.Observation;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.identity.WriteCounts;
import java.util.List;

/**
 * The history in which a server's disk was last used. Servers that run on older copies of their
 * disks fork the history, and then use Raft indexes, terms, epochs and log indexes a second time.
 *
 * @param index the last Raft index that the server knows to be committed
 * @param registeredIndex the Raft index at which the server last went up or down
 * @param timeMillis the cluster time that the metadata last recorded
 * @param claim the starts that the disk has stored
 */
record DiskHistory(
    String nodeId,
    long startId,
    Lineage lineage,
    long index,
    long registeredIndex,
    long timeMillis,
    DiskClaim claim) {

  static DiskHistory of(ProcessIdentity process, DiskClaim claim, Metadata committed) {
    return new DiskHistory(
        process.nodeId(),
        process.startId(),
        committed.getLineage(),
        committed.getIndex(),
        committed
            .getNodeTable()
            .findRecord(process.nodeId())
            .map(NodeRecord::changedIndex)
            .orElse(0L),
        committed.getJobTable().findRecordedTime().map(ClockReading::timeMillis).orElse(0L),
        claim);
  }

  /** Returns whether the two servers have committed different batches at one index. */
  boolean isForkOf(DiskHistory other) {
    return lineage.differsAt(Math.min(index, other.index), other.lineage);
  }

  /** Returns whether {@code later} has another history id, and no term left to compare. */
  boolean isUnverifiableBy(DiskHistory later) {
    return lineage.historyId() != 0
        && lineage.historyId() != later.lineage.historyId()
        && index < later.index
        && later.lineage.getTermId(index) == Lineage.UNKNOWN_TERM_ID;
  }

  /**
   * Returns whether this server was admitted, in the absence of {@code witness}, with a disk that
   * lacks one of that witness's {@code observations}.
   */
  boolean hasServedWithLoss(DiskHistory witness, List<Observation> observations) {
    return registeredIndex > witness.index
        && observations.stream().anyMatch(claim::hasStartedWithoutWrites);
  }

  /** Like {@link #hasServedWithLoss}, but only for lost journal writes. */
  boolean hasServedWithJournalLoss(DiskHistory witness, List<Observation> observations) {
    return hasServedWithLoss(
        witness,
        observations.stream()
            .map(
                seen ->
                    new Observation(
                        seen.incarnations(),
                        seen.startToken(),
                        new WriteCounts(seen.counts().checkpoint(), seen.counts().output(), 0)))
            .toList());
  }
}
