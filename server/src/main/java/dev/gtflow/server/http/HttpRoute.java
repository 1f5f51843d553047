package dev.gtflow.server.http;

import dev.gtflow.protocol.net.Permission;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    Function<HttpCall, CompletableFuture<HttpReply>> handler) {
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
        handler.andThen(
            reply -> {
              listener.accept(reply);
              return reply;
            }));
  }

  /** Returns the path parameters if the percent-encoded {@code rawPath} matches the template. */
  Optional<Map<String, String>> matchPath(String rawPath) {
    String[] expectedSegments = pathTemplate.split("/", -1);
    String[] segments = rawPath.split("/", -1);
    if (segments.length != expectedSegments.length) {
      return Optional.empty();
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < segments.length; index++) {
      String expected = expectedSegments[index];
      if (expected.startsWith("{")) {
        parameters.put(
            expected.substring(1, expected.length() - 1),
            new QueryStringDecoder(segments[index]).path());
      } else if (!expected.equals(segments[index])) {
        return Optional.empty();
      }
    }
    return Optional.of(parameters);
  }
}
