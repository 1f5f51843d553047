package dev.gtflow.server.access;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.ControlPlane;
import dev.gtflow.control.metadata.TokenTable;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.Names;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.admin.TokenMessages;
import dev.gtflow.protocol.admin.TokenMessages.CreateToken;
import dev.gtflow.protocol.admin.TokenMessages.ListTokens;
import dev.gtflow.protocol.admin.TokenMessages.RevokeToken;
import dev.gtflow.protocol.admin.TokenMessages.TokenPage;
import dev.gtflow.protocol.admin.TokenMessages.TokenSummary;
import dev.gtflow.protocol.auth.ScopedToken;
import dev.gtflow.protocol.auth.ScopedTokens;
import dev.gtflow.protocol.auth.TokenId;
import dev.gtflow.protocol.auth.TokenScope;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.node.NodeServices;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates, lists and revokes scoped tokens, and tells all threads which are valid. */
public final class TokenService implements ScopedTokens {
  private static final long REFRESH_NANOS = MILLISECONDS.toNanos(500);

  /**
   * A node takes 2 s to notice that it has no controller. After this much more, which covers an
   * election, it may have missed a revocation for too long.
   */
  private static final long MAX_DISCONNECTION_NANOS = SECONDS.toNanos(2);

  /** A node that polls a server takes 2 s longer to notice, which covers the election already. */
  private static final long MAX_FOLLOWER_DISCONNECTION_NANOS = 2 * REFRESH_NANOS;

  private record View(TokenTable table, long timeMillis, long expiryNanos) {}

  private final NodeServices services;
  private final ControlPlane control;

  /** Null until the node has started. */
  private volatile @Nullable View view;

  private boolean isRefreshScheduled;

  public TokenService(NodeServices services, ControlPlane control) {
    this.services = services;
    this.control = control;
  }

  /** {@code refreshView} completes once the metadata shows all earlier changes. */
  public void start(Supplier<CompletableFuture<Void>> refreshView) {
    services.cluster().addListener(this::publishView);
    publishView();
    services
        .messenger()
        .serve(
            ListTokens.class,
            Permission.ADMIN,
            (peer, request) -> refreshView.get().thenApply(refreshed -> listTokens(request)));
    services
        .messenger()
        .serve(
            CreateToken.class,
            Permission.ADMIN,
            (peer, request) -> refreshView.get().thenCompose(refreshed -> createToken(request)));
    services
        .messenger()
        .serve(
            RevokeToken.class,
            Permission.ADMIN,
            (peer, request) ->
                refreshView
                    .get()
                    .thenCompose(refreshed -> control.getTokenCatalog().revokeToken(request.id()))
                    .thenApply(revoked -> request.id()));
  }

  @Override
  public Optional<ScopedToken> findValidToken(TokenId id) {
    View current = view;
    if (current == null || id.serial() > current.table().getLastSerial()) {
      throw Retries.createUnavailable(
          "this node has not learned of token \"%s\" yet, or it is another cluster's"
              .formatted(id.name()));
    }
    Optional<ScopedToken> valid =
        current.table().findToken(id).filter(token -> !token.hasExpired(current.timeMillis()));
    if (valid.isPresent() && services.getMainLoop().nowNanos() > current.expiryNanos()) {
      throw Retries.createUnavailable(
          "this node has no contact with a controller, so it cannot check scoped tokens");
    }
    return valid;
  }

  private void publishView() {
    View previous = view;
    TokenTable table = getTable();
    view =
        new View(
            table,
            services.clock().getTimeMillis(),
            control.isConnected() || previous == null
                ? services.getMainLoop().nowNanos()
                    + (control.isFedByRaft()
                        ? MAX_DISCONNECTION_NANOS
                        : MAX_FOLLOWER_DISCONNECTION_NANOS)
                : previous.expiryNanos());
    // A cluster that never had a token pays for no timer.
    if (table.getLastSerial() > 0 && !isRefreshScheduled) {
      isRefreshScheduled = true;
      services
          .getMainLoop()
          .schedule(
              REFRESH_NANOS,
              () -> {
                isRefreshScheduled = false;
                publishView();
              });
    }
  }

  private TokenPage listTokens(ListTokens request) {
    Optional<ScopedToken> first = getTable().findToken(request.firstName());
    // Looking up one name, as each creation and revocation does, must not sort the table.
    Stream<ScopedToken> tokens =
        request.maxCount() <= 0 || (request.maxCount() == 1 && first.isPresent())
            ? first.stream()
            : getTable()
                .streamTokens()
                .filter(token -> token.name().compareTo(request.firstName()) >= 0)
                .sorted(Comparator.comparing(ScopedToken::name));
    long timeMillis = services.clock().getTimeMillis();
    return new TokenPage(
        tokens
            .limit(Math.max(0, Math.min(request.maxCount(), TokenMessages.MAX_PAGE_SIZE)))
            .map(
                token ->
                    new TokenSummary(
                        new TokenId(token.name(), token.serial()),
                        token.scope(),
                        token.expiryMillis(),
                        token.hasExpired(timeMillis)))
            .toList(),
        getTable().getRevocationCount());
  }

  private CompletableFuture<TokenId> createToken(CreateToken request) {
    checkRequest(request);
    ScopedToken token =
        new ScopedToken(
            request.name(),
            0,
            request.verifier(),
            request.scope(),
            request.lifetimeMillis().map(lifetime -> services.clock().getTimeMillis() + lifetime));
    return control
        .getTokenCatalog()
        .createToken(token, request.revocationCount())
        .thenApply(
            created ->
                getTable()
                    .findToken(request.name())
                    .filter(stored -> stored.verifier().equals(request.verifier()))
                    .map(stored -> new TokenId(stored.name(), stored.serial()))
                    .orElseThrow(
                        () ->
                            new RequestException(
                                TokenMessages.TOKEN_CONFLICT,
                                "token \"" + request.name() + "\" was revoked at once")));
  }

  private static void checkRequest(CreateToken request) {
    TokenScope scope = request.scope();
    try {
      Names.checkName(request.name());
      scope.grants().forEach(grant -> Names.checkName(grant.jobName()));
    } catch (IllegalArgumentException e) {
      throw createInvalidError(String.valueOf(e.getMessage()));
    }
    if (request.name().startsWith("token.")) {
      throw createInvalidError("names that start with \"token.\" are those of configured tokens");
    } else if (scope.grants().isEmpty()) {
      throw createInvalidError("a token needs --produce, --read, --read-state or --manage");
    } else if ((!scope.producerPrefix().isEmpty() || !scope.eventTimeProducers().isEmpty())
        && !scope.hasAccess(TokenScope.Access.PRODUCE)) {
      throw createInvalidError("--producer-prefix and --event-time-producer need --produce");
    }
  }

  private static RequestException createInvalidError(String message) {
    return new RequestException(AdminErrors.INVALID_REQUEST, message);
  }

  private TokenTable getTable() {
    return control.getMetadata().getTokenTable();
  }
}
