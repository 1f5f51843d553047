package dev.gtflow.server.http;

import dev.gtflow.protocol.auth.TokenScope.Access;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.server.access.Caller;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One endpoint. Its handler runs on the HTTP thread and must not block.
 *
 * @param pathTemplate a path in which a segment in braces is a parameter
 * @param permission what the bearer token must allow, or null if no token is required
 * @param queryParameters the names that the query may have
 */
public record HttpRoute(
    String method,
    String pathTemplate,
    @Nullable Permission permission,
    List<String> queryParameters,
    ScopeCheck scopeCheck,
    Function<HttpCall, CompletableFuture<HttpReply>> handler) {
  /** Refuses a request that its token's scope does not cover, before the body is read. */
  @FunctionalInterface
  public interface ScopeCheck {
    void checkRequest(Caller caller, Map<String, String> path, Map<String, String> query);
  }

  /** Creates a route that refuses every scoped token. */
  public HttpRoute(
      String method,
      String pathTemplate,
      @Nullable Permission permission,
      List<String> queryParameters,
      Function<HttpCall, CompletableFuture<HttpReply>> handler) {
    this(
        method,
        pathTemplate,
        permission,
        queryParameters,
        (caller, path, query) -> caller.requireConfiguredToken(),
        handler);
  }

  public HttpRoute withScopeCheck(ScopeCheck check) {
    return new HttpRoute(method, pathTemplate, permission, queryParameters, check, handler);
  }

  /**
   * Admits scoped tokens with {@code access} to the path's job and its parameter {@code target}.
   */
  public HttpRoute withAccess(Access access, String target) {
    return withScopeCheck(
        (caller, path, query) -> {
          caller.requireAccess(access, path.getOrDefault("job", ""), path.getOrDefault(target, ""));
          if (access == Access.PRODUCE && query.containsKey("producer")) {
            caller.requireProducerId(query.get("producer"));
          }
        });
  }

  /** Creates a route without query parameters. */
  public HttpRoute(
      String method,
      String pathTemplate,
      @Nullable Permission permission,
      Function<HttpCall, CompletableFuture<HttpReply>> handler) {
    this(method, pathTemplate, permission, List.of(), handler);
  }

  /** Returns a route that also passes each pending reply to {@code listener}. */
  public HttpRoute withListener(Consumer<CompletableFuture<?>> listener) {
    return new HttpRoute(
        method,
        pathTemplate,
        permission,
        queryParameters,
        scopeCheck,
        handler.andThen(
            reply -> {
              listener.accept(reply);
              return reply;
            }));
  }
}
