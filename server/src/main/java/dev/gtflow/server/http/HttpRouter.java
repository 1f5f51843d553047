package dev.gtflow.server.http;

import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.server.access.Caller;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Selects and authorizes a route from the request head, before any of the body is buffered. */
final class HttpRouter {
  private static final Logger LOG = LoggerFactory.getLogger(HttpRouter.class);
  private static final String BEARER_PREFIX = "Bearer ";

  /** An authorized request that awaits its body. */
  record Match(
      HttpRoute route,
      Map<String, String> pathParameters,
      Map<String, String> queryParameters,
      Charset charset,
      Optional<Caller> caller) {

    /** Returns a hash that is equal for all requests of one producer to one source. */
    int hashProducer() {
      return Objects.hash(pathParameters, queryParameters.get("producer"));
    }

    /** Runs the handler; a failure becomes an error reply. */
    CompletableFuture<HttpReply> invokeHandler(
        Bytes body,
        Executor executor,
        HttpMemory memory,
        CompletableFuture<Void> disconnection,
        boolean isStalled) {
      return CompletableFuture.completedFuture(
              new HttpCall(
                  pathParameters,
                  queryParameters,
                  body,
                  executor,
                  memory,
                  disconnection,
                  isStalled,
                  caller))
          .thenCompose(
              call -> {
                BodyEncoding.checkCharset(body, charset);
                return route.handler().apply(call);
              })
          .exceptionallyAsync(HttpRouter::convertFailure, executor);
    }
  }

  /** A route with the segments of its template, which are too costly to split for each request. */
  private record SplitRoute(HttpRoute route, List<String> templateSegments) {
    /** Returns the path parameters if the percent-encoded {@code segments} match the template. */
    Optional<Map<String, String>> matchPath(List<String> segments) {
      if (segments.size() != templateSegments.size()) {
        return Optional.empty();
      }
      Map<String, String> parameters = new HashMap<>();
      for (int index = 0; index < segments.size(); index++) {
        String expected = templateSegments.get(index);
        if (expected.startsWith("{")) {
          parameters.put(
              expected.substring(1, expected.length() - 1),
              new QueryStringDecoder(segments.get(index)).path());
        } else if (!expected.equals(segments.get(index))) {
          return Optional.empty();
        }
      }
      return Optional.of(parameters);
    }
  }

  private final List<SplitRoute> routes;
  private final Authenticator authenticator;

  HttpRouter(List<HttpRoute> routes, Authenticator authenticator) {
    this.routes =
        routes.stream()
            .map(route -> new SplitRoute(route, splitPath(route.pathTemplate())))
            .toList();
    this.authenticator = authenticator;
  }

  /** Returns the request's route, or throws an {@link HttpException}. */
  Match matchRequest(HttpRequest request) {
    // By default a semicolon ends a value, which would merge the producers "a;1" and "a;2".
    QueryStringDecoder uri =
        QueryStringDecoder.builder().semicolonIsNormalChar(true).build(request.uri());
    List<String> allowedMethods = new ArrayList<>();
    try {
      // Raw bytes have no defined charset, so one name could stand for two producers.
      if (request.uri().chars().anyMatch(character -> character > Byte.MAX_VALUE)) {
        throw new IllegalArgumentException("non-ASCII characters must be percent-encoded UTF-8");
      }
      List<String> segments = splitPath(uri.rawPath());
      for (SplitRoute candidate : routes) {
        HttpRoute route = candidate.route();
        Optional<Map<String, String>> parameters = candidate.matchPath(segments);
        if (parameters.isEmpty()) {
          continue;
        }
        if (route.method().equals(request.method().name())) {
          Optional<Caller> caller = authenticateRequest(request, route.permission());
          Map<String, String> query = collectParameters(uri, route);
          caller.ifPresent(each -> checkScope(each, route, parameters.get(), query));
          return new Match(
              route, parameters.get(), query, BodyEncoding.checkHeaders(request.headers()), caller);
        }
        allowedMethods.add(route.method());
      }
    } catch (IllegalArgumentException e) {
      throw new HttpException(400, "bad_request", "malformed URI: " + e.getMessage());
    }
    if (allowedMethods.isEmpty()) {
      throw new HttpException(404, "not_found", "no endpoint has the path " + uri.rawPath());
    }
    throw new HttpException(
        405, "method_not_allowed", uri.rawPath() + " supports only " + allowedMethods);
  }

  private static List<String> splitPath(String path) {
    return List.of(path.split("/", -1));
  }

  /** Returns the query's values by name, in any letter case. */
  private static Map<String, String> collectParameters(QueryStringDecoder uri, HttpRoute route) {
    Map<String, String> parameters = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    uri.parameters()
        .forEach(
            (name, values) -> {
              // Routes without a token are pages and probes, to which other software adds
              // parameters.
              if (route.permission() != null
                  && route.queryParameters().stream().noneMatch(name::equalsIgnoreCase)) {
                throw new HttpException(
                    400,
                    "bad_request",
                    "unknown query parameter \"%s\"; this endpoint takes %s"
                        .formatted(name, route.queryParameters()));
              }
              for (String value : values) {
                if (!parameters.computeIfAbsent(name, key -> value).equals(value)) {
                  throw new IllegalArgumentException(
                      "query parameter " + name + " has several values");
                }
              }
            });
    return parameters;
  }

  /** Returns whether a connection on which {@code principal} has authenticated may stay open. */
  boolean isValid(Principal principal) {
    return authenticator.isValid(principal);
  }

  private Optional<Caller> authenticateRequest(HttpRequest request, @Nullable Permission required) {
    if (required == null) {
      return Optional.empty();
    }
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    Optional<Caller> caller;
    try {
      caller =
          Optional.of(header)
              .filter(text -> text.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length()))
              .map(text -> text.substring(BEARER_PREFIX.length()).strip())
              .flatMap(authenticator::authenticateBearer)
              .map(principal -> Caller.of(principal, authenticator));
    } catch (RequestException e) {
      throw new HttpException(e.isTransient() ? 503 : 401, e.getCode(), e.getMessage());
    }
    if (caller.isEmpty()) {
      throw new HttpException(
          401,
          RequestException.UNAUTHENTICATED,
          "send the header \"Authorization: Bearer TOKEN\" with a token of this cluster that has neither expired nor been revoked");
    }
    Permission granted = caller.get().principal().permission();
    if (granted != Permission.SCOPED && !granted.includes(required)) {
      throw new HttpException(
          403,
          RequestException.FORBIDDEN,
          "this endpoint requires permission " + required + ", but the token has " + granted);
    }
    return caller;
  }

  private static void checkScope(
      Caller caller, HttpRoute route, Map<String, String> path, Map<String, String> query) {
    try {
      route.scopeCheck().checkRequest(caller, path, query);
    } catch (RequestException e) {
      throw new HttpException(403, e.getCode(), e.getMessage());
    }
  }

  private static HttpReply convertFailure(Throwable cause) {
    RequestException failure = RequestException.from(cause);
    if (failure instanceof HttpException refusal) {
      return refusal.toReply();
    }
    if (failure.getCode().equals(RequestException.FORBIDDEN)) {
      return HttpReply.createError(403, failure.getCode(), failure.getMessage());
    }
    if (failure.isTransient()) {
      return HttpReply.createError(503, RequestException.UNAVAILABLE, failure.getMessage());
    }
    LOG.error("an HTTP request failed unexpectedly", cause);
    return HttpReply.createError(500, failure.getCode(), failure.getMessage());
  }
}
