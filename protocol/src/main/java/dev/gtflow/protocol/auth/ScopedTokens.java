package dev.gtflow.protocol.auth;

import dev.gtflow.protocol.net.RequestException;
import java.util.Optional;

/** The scoped tokens that are valid now. Thread-safe. */
@FunctionalInterface
public interface ScopedTokens {
  /**
   * Returns empty for a token that was revoked, has expired or never existed.
   *
   * @throws RequestException a transient one, if this node's metadata may be too old to tell
   */
  Optional<ScopedToken> findValidToken(TokenId id);
}
