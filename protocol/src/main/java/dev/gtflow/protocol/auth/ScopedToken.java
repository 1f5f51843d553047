package dev.gtflow.protocol.auth;

import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.wire.Bytes;
import java.util.Optional;

/**
 * A token as the cluster stores it.
 *
 * @param serial rises with each token that the cluster creates
 * @param verifier see {@link TokenSecret#computeVerifier}
 * @param expiryMillis in cluster time
 */
public record ScopedToken(
    String name, long serial, Bytes verifier, TokenScope scope, Optional<Long> expiryMillis) {

  public ScopedToken withSerial(long newSerial) {
    return new ScopedToken(name, newSerial, verifier, scope, expiryMillis);
  }

  public boolean hasExpired(long timeMillis) {
    return expiryMillis.isPresent() && expiryMillis.get() <= timeMillis;
  }

  public Principal toPrincipal() {
    return new Principal(Permission.SCOPED, name, serial);
  }
}
