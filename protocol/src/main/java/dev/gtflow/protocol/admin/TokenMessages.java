package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.auth.TokenId;
import dev.gtflow.protocol.auth.TokenScope;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.Optional;

/** The requests that manage scoped tokens. A repeat, however late, changes nothing. */
public final class TokenMessages {
  public static final String TOKEN_CONFLICT = "token_conflict";
  public static final String UNKNOWN_TOKEN = "unknown_token";

  /** A token was revoked since the client has read {@link TokenPage#revocationCount}. */
  public static final String TOKENS_CHANGED = "tokens_changed";

  public static final int MAX_PAGE_SIZE = 5_000;

  /** Asks for up to {@code maxCount} tokens whose names are {@code firstName} or sort after it. */
  @MessageType(id = 550)
  public record ListTokens(String firstName, int maxCount) implements Message {}

  /** A token without its verifier. */
  public record TokenSummary(
      TokenId id, TokenScope scope, Optional<Long> expiryMillis, boolean hasExpired) {}

  /** Tokens in the order of their names. */
  public record TokenPage(List<TokenSummary> tokens, long revocationCount) {}

  /**
   * Answered with the {@link TokenId}. The secret never leaves the client.
   *
   * @param revocationCount keeps a delayed repeat from reviving the token after its revocation
   */
  @MessageType(id = 551)
  public record CreateToken(
      String name,
      Bytes verifier,
      TokenScope scope,
      Optional<Long> lifetimeMillis,
      long revocationCount)
      implements Message {}

  /** Answered with {@code id}. */
  @MessageType(id = 552)
  public record RevokeToken(TokenId id) implements Message {}

  private TokenMessages() {}
}
