package dev.gtflow.protocol.auth;

import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The tokens that a node accepts, on every interface. Thread-safe. */
public final class Authenticator {
  public static final String INVALID_TOKEN_MESSAGE =
      "the token is not valid for this cluster, has expired, or was revoked";

  /** A token that a caller may have. */
  public record Candidate(Principal principal, Bytes verifier) {}

  private final List<Candidate> configured;
  private volatile ScopedTokens scopedTokens =
      id -> {
        throw new RequestException(RequestException.UNAVAILABLE, "this node is starting");
      };

  public Authenticator(Map<String, Permission> permissionsByToken) {
    configured =
        permissionsByToken.entrySet().stream()
            .map(
                token ->
                    new Candidate(
                        Principal.of(token.getValue()),
                        TokenSecret.parse(token.getKey()).computeVerifier()))
            .toList();
  }

  public void setScopedTokens(ScopedTokens scopedTokens) {
    this.scopedTokens = scopedTokens;
  }

  /** Throws like {@link ScopedTokens#findValidToken}. */
  public List<Candidate> listCandidates(TokenId id) {
    return id.equals(TokenId.CONFIGURED)
        ? configured
        : scopedTokens.findValidToken(id).stream()
            .map(token -> new Candidate(token.toPrincipal(), token.verifier()))
            .toList();
  }

  /** Throws like {@link ScopedTokens#findValidToken}. */
  public Optional<Principal> authenticateBearer(String text) {
    TokenSecret token = TokenSecret.parse(text);
    byte[] key = token.computeKey();
    return listCandidates(token.id()).stream()
        .filter(candidate -> TokenSecret.matchesVerifier(key, candidate.verifier()))
        .map(Candidate::principal)
        .findFirst();
  }

  /** Returns the scope of a scoped {@code principal}, or throws if its token is not valid now. */
  public TokenScope getScope(Principal principal) {
    return scopedTokens
        .findValidToken(new TokenId(principal.tokenName(), principal.serial()))
        .orElseThrow(
            () -> new RequestException(RequestException.UNAUTHENTICATED, INVALID_TOKEN_MESSAGE))
        .scope();
  }

  /** Returns whether a connection of {@code principal} may stay open. */
  public boolean isValid(Principal principal) {
    try {
      return !principal.isScoped()
          || !listCandidates(new TokenId(principal.tokenName(), principal.serial())).isEmpty();
    } catch (RequestException e) {
      return false;
    }
  }
}
