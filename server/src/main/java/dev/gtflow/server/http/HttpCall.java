package dev.gtflow.server.http;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.server.access.Caller;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * An authorized request with its complete body.
 *
 * @param executor the HTTP thread, for work that must stay off the main loop
 * @param memory lends what the handler needs while it builds a large reply
 * @param disconnection completes on the HTTP thread if the client leaves before the reply, or other
 *     requests need the body's memory
 * @param isStalled whether this producer's last request waited for the cluster in vain
 */
public record HttpCall(
    Map<String, String> pathParameters,
    Map<String, String> queryParameters,
    Bytes body,
    Executor executor,
    HttpMemory memory,
    CompletableFuture<Void> disconnection,
    boolean isStalled,
    Optional<Caller> caller) {
  /** Only a route without a permission has none. */
  public Caller getCaller() {
    return caller.orElseThrow();
  }

  /** Returns the decoded path segment that the route's template calls {@code name}. */
  public String getPathParameter(String name) {
    return Objects.requireNonNull(pathParameters.get(name), name);
  }

  public Optional<String> findQueryParameter(String name) {
    return Optional.ofNullable(queryParameters.get(name));
  }
}
