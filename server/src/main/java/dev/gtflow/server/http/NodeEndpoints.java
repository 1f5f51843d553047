package dev.gtflow.server.http;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.server.Node;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The HTTP endpoints for monitoring: status, metrics, health and the web page. */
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
        new HttpRoute("GET", "/metrics", Permission.READ, this::getMetrics),
        createFileRoute("/", "index.html", "text/html"),
        createFileRoute("/dashboard.css", "dashboard.css", "text/css"),
        createFileRoute("/dashboard.js", "dashboard.js", "text/javascript"),
        createFileRoute("/graph.js", "graph.js", "text/javascript"),
        createFileRoute("/elements.js", "elements.js", "text/javascript"));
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

  /** The page's files hold no data, and so need no token. */
  private static HttpRoute createFileRoute(String path, String fileName, String mediaType) {
    return new HttpRoute(
        "GET",
        path,
        null,
        call -> {
          try (InputStream content =
              NodeEndpoints.class.getResourceAsStream("/dashboard/" + fileName)) {
            return CompletableFuture.completedFuture(
                new HttpReply(
                    200, mediaType + "; charset=utf-8", Bytes.wrap(content.readAllBytes())));
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        });
  }
}
