package dev.gtflow.client.admin;

import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.admin.TokenMessages;
import dev.gtflow.protocol.admin.TokenMessages.CreateToken;
import dev.gtflow.protocol.admin.TokenMessages.ListTokens;
import dev.gtflow.protocol.admin.TokenMessages.RevokeToken;
import dev.gtflow.protocol.admin.TokenMessages.TokenPage;
import dev.gtflow.protocol.admin.TokenMessages.TokenSummary;
import dev.gtflow.protocol.auth.TokenId;
import dev.gtflow.protocol.auth.TokenScope;
import dev.gtflow.protocol.auth.TokenSecret;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Creates, lists and revokes scoped tokens, which needs the administration token. Thread-safe. */
public final class TokenClient {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final ServerCaller caller;

  TokenClient(ServerCaller caller) {
    this.caller = caller;
  }

  /** Returns the token's text, which the cluster does not store and cannot show again. */
  public CompletableFuture<String> createToken(
      String name, TokenScope scope, Optional<Duration> lifetime) {
    TokenSecret secret = new TokenSecret(new TokenId(name, 0), TokenSecret.generateSecret());
    return caller
        .callAnyServer(TIMEOUT, server -> attemptCreation(server, secret, scope, lifetime))
        .thenApply(id -> new TokenSecret(id, secret.secret()).formatText());
  }

  /** Fails if there is no such token. Its connections end within 5 s. */
  public CompletableFuture<TokenId> revokeToken(String name) {
    return callAnyServer(new ListTokens(name, 1), TokenPage.class)
        .thenApply(
            page ->
                page.tokens().stream()
                    .map(TokenSummary::id)
                    .filter(id -> id.name().equals(name))
                    .findFirst()
                    .orElseThrow(
                        () ->
                            new RequestException(
                                TokenMessages.UNKNOWN_TOKEN, "there is no token \"" + name + "\"")))
        .thenCompose(id -> callAnyServer(new RevokeToken(id), TokenId.class));
  }

  /** Returns all tokens, expired ones too, in the order of their names. */
  public CompletableFuture<List<TokenSummary>> listTokens() {
    return appendPages("", new ArrayList<>());
  }

  private CompletableFuture<TokenId> attemptCreation(
      Peer server, TokenSecret secret, TokenScope scope, Optional<Duration> lifetime) {
    return caller
        .callServer(server, new ListTokens("", 0), TokenPage.class)
        .thenApply(
            page ->
                new CreateToken(
                    secret.id().name(),
                    secret.computeVerifier(),
                    scope,
                    lifetime.map(Duration::toMillis),
                    page.revocationCount()))
        .thenCompose(request -> caller.callServer(server, request, TokenId.class))
        .exceptionally(
            cause -> {
              RequestException failure = RequestException.from(cause);
              throw failure.getCode().equals(TokenMessages.TOKENS_CHANGED)
                  ? Retries.createUnavailable(failure.getMessage())
                  : failure;
            });
  }

  private CompletableFuture<List<TokenSummary>> appendPages(
      String firstName, List<TokenSummary> tokens) {
    return callAnyServer(new ListTokens(firstName, TokenMessages.MAX_PAGE_SIZE), TokenPage.class)
        .thenCompose(
            page -> {
              tokens.addAll(page.tokens());
              return page.tokens().size() < TokenMessages.MAX_PAGE_SIZE
                  ? CompletableFuture.completedFuture(tokens)
                  : appendPages(tokens.get(tokens.size() - 1).id().name() + "\0", tokens);
            });
  }

  private <R extends Record> CompletableFuture<R> callAnyServer(Message request, Class<R> type) {
    return caller.callAnyServer(TIMEOUT, server -> caller.callServer(server, request, type));
  }
}
