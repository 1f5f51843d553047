package dev.gtflow.server.identity;

import dev.gtflow.control.raft.RaftStoreState;
import dev.gtflow.protocol.identity.DiskClaim;
import dev.gtflow.protocol.identity.Incarnations;
import dev.gtflow.protocol.identity.Observation;
import dev.gtflow.protocol.identity.WriteCounts;
import dev.gtflow.storage.JournalState;
import java.util.List;
import java.util.Optional;

/** What a server's read-only scan has found in its stores. */
record DiskState(RaftStoreState raft, JournalState journals) {
  /**
   * Which stores keep their incarnations.
   *
   * @param incarnations unassigned for each store that is in doubt
   * @param doubt why one is
   */
  record Verdict(Incarnations incarnations, Optional<String> doubt) {}

  WriteCounts getCounts() {
    return new WriteCounts(
        journals.positions().checkpoint(), journals.positions().output(), raft.position());
  }

  /** Compares the stores with the directory's claim, and with what witnesses have seen. */
  Verdict verifyClaim(DiskClaim stored, List<Observation> observations) {
    Incarnations claimed = stored.incarnations();
    DiskClaim claim = stored.withStart(getCounts(), /* randomBits= */ 0);
    Optional<String> voterDoubt =
        findRaftDamage(claimed)
            .or(
                () ->
                    observations.stream()
                        .flatMap(seen -> claim.findVoterLoss(seen).stream())
                        .findFirst());
    Optional<String> journalDoubt =
        (claimed.hasJournal()
                ? journals.damage()
                : Optional.of("the journals' identity is missing"))
            .or(
                () ->
                    observations.stream()
                        .flatMap(seen -> claim.findJournalLoss(seen).stream())
                        .findFirst());
    return new Verdict(
        new Incarnations(
            journalDoubt.isPresent() ? Incarnations.UNASSIGNED : claimed.journal(),
            voterDoubt.isPresent() ? Incarnations.UNASSIGNED : claimed.voter()),
        voterDoubt.or(() -> journalDoubt));
  }

  private Optional<String> findRaftDamage(Incarnations claimed) {
    if (raft.isDamaged()) {
      return Optional.of("the Raft store is corrupt");
    }
    if (!claimed.hasVoter()) {
      return Optional.of("the disk is empty");
    }
    return raft.voter().filter(voter -> voter.incarnation() == claimed.voter()).isPresent()
        ? Optional.empty()
        : Optional.of("the Raft store is missing");
  }
}
