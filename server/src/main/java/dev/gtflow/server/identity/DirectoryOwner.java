package dev.gtflow.server.identity;

import dev.gtflow.control.raft.StoredMetadata;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.env.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads whose a stopped server's data directory is. */
public final class DirectoryOwner {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryOwner.class);

  private DirectoryOwner() {}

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
