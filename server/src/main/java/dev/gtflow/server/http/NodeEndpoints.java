package dev.gtflow.server.http;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.server.Node;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The HTTP endpoints for monitoring: status, metrics and health. */
public final class NodeEndpoints {
  private static final HttpReply READY =
      new HttpReply(200, HttpReply.JSON, Bytes.encodeUtf8("{\"status\":\"ready\"}"));

  private final EventLoop mainLoop;
  private final Node node;

  public NodeEndpoints(EventLoop mainLoop, Node node) {
    this.mainLoop = mainLoop;
    this.node = node;
  }

  public List<HttpRoute> listRoutes() {
    return List.of(
        new HttpRoute("GET", "/health", null, this::checkHealth),
        new HttpRoute("GET", "/v1/status", Permission.READ, this::getStatus),
        new HttpRoute("GET", "/metrics", Permission.READ, this::getMetrics));
  }

  private CompletableFuture<HttpReply> checkHealth(HttpCall call) {
    return CompletableFuture.supplyAsync(() -> node.getControl().isConnected(), mainLoop)
        .thenApplyAsync(
            isConnected ->
                isConnected
                    ? READY
                    : HttpReply.createError(
                        503,
                        RequestException.UNAVAILABLE,
                        "this node is starting, or has no contact with a controller"),
            call.executor());
  }

  private CompletableFuture<HttpReply> getStatus(HttpCall call) {
    return CompletableFuture.supplyAsync(node::getClusterStatus, mainLoop)
        .thenCompose(status -> status)
        .thenApplyAsync(status -> HttpReply.createJson(200, status), call.executor());
  }

  private CompletableFuture<HttpReply> getMetrics(HttpCall call) {
    return CompletableFuture.supplyAsync(node.getMetrics()::collectSamples, mainLoop)
        .thenApplyAsync(PrometheusExporter::renderSamples, call.executor());
  }
}
