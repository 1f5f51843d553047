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
   * @param incarnations unassigned for each store that is unverified
   * @param suspicion why one is
   */
  record Decision(Incarnations incarnations, Optional<String> suspicion) {}

  WriteCounts getCounts() {
    return new WriteCounts(
        journals.positions().checkpoint(), journals.positions().output(), raft.position());
  }

  /** Compares the stores with the directory's claim, and with what witnesses have seen. */
  Decision verifyClaim(DiskClaim stored, List<Observation> observations) {
    Incarnations claimed = stored.incarnations();
    DiskClaim claim = stored.withStart(getCounts(), /* randomBits= */ 0);
    Optional<String> journalDamage =
        claimed.hasJournal() ? journals.damage() : Optional.of("the journals' identity is missing");
    // Undamaged journals that lack writes are on an old copy of the volume. Its Raft store may be
    // current, but one vote with it would make the store on the current volume an old one.
    Optional<String> rollback =
        observations.stream()
            .flatMap(seen -> claim.findJournalLoss(seen).stream())
            .findFirst()
            .filter(loss -> journalDamage.isEmpty());
    Optional<String> journalLossCause = journalDamage.or(() -> rollback);
    Optional<String> voterLossCause =
        findRaftDamage(claimed)
            .or(
                () ->
                    observations.stream()
                        .flatMap(seen -> claim.findVoterLoss(seen).stream())
                        .findFirst())
            .or(() -> rollback);
    return new Decision(
        new Incarnations(
            journalLossCause.isPresent() ? Incarnations.UNASSIGNED : claimed.journal(),
            voterLossCause.isPresent() ? Incarnations.UNASSIGNED : claimed.voter()),
        voterLossCause.or(() -> journalLossCause));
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
