package dev.gtflow.server.identity;

import dev.gtflow.protocol.env.ClusterClock;
import dev.gtflow.protocol.identity.Observation;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.server.identity.WitnessMessages.WitnessReply;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Compares the history of a starting server's disk with the histories of its witnesses. */
final class HistoryComparison {
  /** A witness's answers. */
  record Witness(Peer address, WitnessReply reply, DiskHistory history) {}

  private final DiskHistory local;
  private final List<Witness> witnesses;
  private final Function<String, List<Observation>> localObservations;
  private final int serverCount;

  /** {@code serverCount} counts this server and all its witnesses, also those that are silent. */
  HistoryComparison(
      DiskHistory local,
      List<Witness> witnesses,
      Function<String, List<Observation>> localObservations,
      int serverCount) {
    this.local = local;
    this.witnesses = witnesses;
    this.localObservations = localObservations;
    this.serverCount = serverCount;
  }

  /** Returns the witnesses whose histories are abandoned if the local disk's continues. */
  List<Witness> listOverruledWitnesses() {
    return witnesses.stream()
        .filter(witness -> !witness.reply().hasController() && isContradicted(witness))
        .toList();
  }

  /** Returns whether a controller runs in a history that does not continue the local disk's. */
  boolean isAbandoned() {
    return witnesses.stream()
        .filter(witness -> witness.reply().hasController())
        .map(Witness::history)
        .anyMatch(this::isAbandonedBy);
  }

  /** Returns whether a controller has forgotten the terms of the local disk's history. */
  boolean isUnverifiable() {
    return witnesses.stream()
        .anyMatch(
            witness ->
                witness.reply().hasController() && local.isUnverifiableBy(witness.history()));
  }

  /**
   * Returns why this server must wait until a controller shows which history continues.
   *
   * @param startTimeMillis the wall clock at this server's start
   */
  Optional<String> findWaitCause(long startTimeMillis) {
    List<Witness> conflicts =
        witnesses.stream()
            .filter(other -> isContradicted(other) || hasMissedLossOf(other))
            .toList();
    int compatibleCount = 1 + witnesses.size() - conflicts.size();
    if (witnesses.stream().anyMatch(witness -> witness.reply().hasController())
        || conflicts.stream()
            .allMatch(other -> takesPrecedenceOver(other, compatibleCount, startTimeMillis))) {
      return Optional.empty();
    }
    return Optional.of(
        "the disks of %s are of another history than this one, as after a restore from older copies; waiting for a majority of the servers with disks of the later history"
            .formatted(
                conflicts.stream().map(other -> other.history().nodeId()).sorted().toList()));
  }

  /**
   * Returns whether a majority lacks writes that the local disk has witnessed, and no witnessed
   * disk is intact. That means an operator's restore, which is meant to drop those writes.
   */
  boolean isRestore() {
    List<DiskHistory> reverted = listRevertedHistories();
    return reverted.size() > serverCount / 2
        && witnesses.stream()
            .map(Witness::history)
            .filter(
                other ->
                    localObservations.apply(other.nodeId()).stream()
                        .anyMatch(other.claim()::sharesIncarnation))
            .allMatch(reverted::contains);
  }

  private List<DiskHistory> listRevertedHistories() {
    return witnesses.stream()
        .map(Witness::history)
        .filter(
            other ->
                localObservations.apply(other.nodeId()).stream().anyMatch(other.claim()::hasLoss))
        .toList();
  }

  private boolean isAbandonedBy(DiskHistory current) {
    return local.isForkOf(current)
        || witnesses.stream()
            .map(Witness::history)
            .anyMatch(
                other ->
                    !other.isForkOf(current)
                        && other.hasServedWithJournalLoss(
                            local, localObservations.apply(other.nodeId())))
        || listRevertedHistories().stream()
                .filter(
                    other -> other.registeredIndex() > local.index() && !other.isForkOf(current))
                .count()
            > serverCount / 2;
  }

  private boolean isContradicted(Witness witness) {
    return local.isForkOf(witness.history())
        || local.hasServedWithLoss(witness.history(), witness.reply().observations());
  }

  private boolean hasMissedLossOf(Witness witness) {
    return witness
        .history()
        .hasServedWithLoss(local, localObservations.apply(witness.history().nodeId()));
  }

  private boolean takesPrecedenceOver(Witness other, int compatibleCount, long startTimeMillis) {
    if (compatibleCount <= serverCount / 2) {
      return false;
    }
    if (!local.isForkOf(other.history())) {
      return !hasMissedLossOf(other);
    }
    // A recorded time in the future shows wrong clocks, which order no histories.
    if (local.timeMillis() > startTimeMillis + ClusterClock.MAX_CLOCK_ERROR_MILLIS) {
      return false;
    }
    if (local.timeMillis() != other.history().timeMillis()) {
      return local.timeMillis() > other.history().timeMillis();
    }
    // A disk from before the fork is compatible with both sides.
    return compatibleCount
        > witnesses.stream()
            .filter(witness -> !witness.history().isForkOf(other.history()))
            .count();
  }
}
