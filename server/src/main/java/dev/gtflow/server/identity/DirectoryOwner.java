package dev.gtflow.server.identity;

import dev.gtflow.control.raft.StoredMetadata;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.identity.WriteCounts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads whose a stopped server's data directory is. */
public final class DirectoryOwner {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryOwner.class);

  private DirectoryOwner() {}

  /** Returns the most journal writes of each member that any of {@code disks} has witnessed. */
  public static Map<Member, WriteCounts> readWitnessedCounts(Collection<Disk> disks) {
    Map<Member, WriteCounts> counts = new HashMap<>();
    for (Disk disk : disks) {
      WitnessFile.readFrom(disk)
          .content()
          .observations()
          .forEach(
              (nodeId, observations) ->
                  observations.forEach(
                      seen ->
                          counts.merge(
                              new Member(nodeId, seen.incarnations().journal()),
                              seen.counts(),
                              WriteCounts::mergeWith)));
    }
    return counts;
  }

  /** Returns the segment member whose journals {@code disk} holds, if that is known. */
  public static Optional<Member> findJournalMember(Disk disk) throws IOException {
    if (!IdentityFile.existsOn(disk)) {
      // Release 0.1.0 had one incarnation for both stores.
      return StoredMetadata.findVoter(disk);
    }
    try {
      return new IdentityFile(disk)
          .readIdentity()
          .flatMap(
              stored ->
                  stored
                      .owner()
                      .map(
                          owner ->
                              new Member(owner.nodeId(), stored.claim().incarnations().journal())));
    } catch (UncheckedIOException e) {
      LOG.warn("{}", e.getMessage());
      return Optional.empty();
    }
  }
}
