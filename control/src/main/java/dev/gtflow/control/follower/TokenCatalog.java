package dev.gtflow.control.follower;

import dev.gtflow.control.metadata.Change;
import dev.gtflow.protocol.auth.ScopedToken;
import dev.gtflow.protocol.auth.TokenId;
import java.util.concurrent.CompletableFuture;

/** Changes the scoped tokens. A future completes once the local metadata shows its change. */
public record TokenCatalog(CommandClient client) {
  /** Assigns the serial. It fails unless {@code revocationCount} is the present one. */
  public CompletableFuture<Void> createToken(ScopedToken token, long revocationCount) {
    return client
        .submitChange(new Change.CreateToken(token, revocationCount))
        .thenAccept(outcome -> {});
  }

  public CompletableFuture<Void> revokeToken(TokenId id) {
    return client.submitChange(new Change.RevokeToken(id)).thenAccept(outcome -> {});
  }
}
