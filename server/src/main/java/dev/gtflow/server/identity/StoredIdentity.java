package dev.gtflow.server.identity;

import dev.gtflow.protocol.identity.DiskClaim;
import dev.gtflow.protocol.identity.Membership;
import dev.gtflow.protocol.net.ServerAddress;
import java.util.Optional;

/**
 * Whose data directory this is.
 *
 * @param owner the server that has used the directory, if any. A worker leaves it and {@code claim}
 *     as they are
 */
record StoredIdentity(Membership membership, Optional<ServerAddress> owner, DiskClaim claim) {
  static final StoredIdentity EMPTY =
      new StoredIdentity(Membership.UNKNOWN, Optional.empty(), DiskClaim.NONE);

  StoredIdentity withMembership(Membership newMembership) {
    return new StoredIdentity(newMembership, owner, claim);
  }
}
