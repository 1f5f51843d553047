package dev.gtflow.control.raft;

import dev.gtflow.control.metadata.Command;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.MetadataCodec;
import dev.gtflow.control.metadata.NodeRecord;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.protocol.wire.Bytes;
import java.util.List;

/** Feeds committed Raft entries to the {@link Replica}. */
final class ReplicaStateMachine implements StateMachine {
  private final ControlContext context;
  private final Replica replica;

  ReplicaStateMachine(ControlContext context) {
    this.context = context;
    replica = context.replica();
  }

  @Override
  public void applyBatch(long index, Bytes batch) {
    replica.applyBatch(index, batch);
  }

  /** The replica may be ahead of Raft. Whoever installs this skips the batches in between. */
  @Override
  public Bytes encodeSnapshot() {
    return replica.encodeSnapshot();
  }

  @Override
  public void installSnapshot(Bytes state) {
    replica.installSnapshot(state);
  }

  @Override
  public Bytes createFirstBatch(int term, long lastIndex) {
    // Only the log tells a new cluster: after a restart, the replica may have applied nothing yet.
    int level = lastIndex == 0 ? context.formatLevel() : replica.getFeatureLevel();
    boolean isBootstrapped = replica.getMetadata().getTerm() > 0;
    long clusterId = context.environment().createRandom().nextLong(1, Long.MAX_VALUE);
    return MetadataCodec.encodeBatch(
        List.of(
            new Command.BeginTerm(
                term,
                replica.getLocalNodeId(),
                clusterId,
                isBootstrapped ? List.of() : context.seeds(),
                level)),
        level);
  }

  @Override
  public void handleGroupChange() {
    replica.notifyListeners();
  }

  @Override
  public boolean mayCampaign(long lastIndex) {
    // A voter that lacks a committed entry could win only among empty ones, as a second cluster.
    return lastIndex >= replica.getMetadata().getIndex();
  }

  /** A bootstrap voter is recorded as down, with start id 0, until it first registers. */
  @Override
  public boolean isRunning(Voter voter) {
    return replica
        .findNode(voter.nodeId())
        .map(node -> node.isRunning() || node.startId() == 0)
        .orElse(true);
  }

  /** The earliest registration goes first, because a restarted server is cold. */
  @Override
  public long getCandidateOrder(Voter voter) {
    return replica
        .getMetadata()
        .getNodeTable()
        .findRecord(voter.nodeId())
        .map(NodeRecord::changedIndex)
        .orElse(0L);
  }
}
