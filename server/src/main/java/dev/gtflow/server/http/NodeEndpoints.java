package dev.gtflow.server.http;

import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.StageSeries;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The HTTP endpoints for monitoring: status, metrics and health. */
public final class NodeEndpoints {
  private static final HttpReply READY =
      new HttpReply(200, HttpReply.JSON, Bytes.encodeUtf8("{\"status\":\"ready\"}"));

  private final EventLoop mainLoop;
  private final BooleanSupplier isReady;
  private final Supplier<CompletableFuture<ClusterStatus>> statusSupplier;
  private final Supplier<CompletableFuture<List<StageSeries>>> historySupplier;
  private final Metrics metrics;
  private final CpuTimes cpuTimes = new CpuTimes(Path.of("/proc"));

  public NodeEndpoints(
      EventLoop mainLoop,
      BooleanSupplier isReady,
      Supplier<CompletableFuture<ClusterStatus>> statusSupplier,
      Supplier<CompletableFuture<List<StageSeries>>> historySupplier,
      Metrics metrics) {
    this.mainLoop = mainLoop;
    this.isReady = isReady;
    this.statusSupplier = statusSupplier;
    this.historySupplier = historySupplier;
    this.metrics = metrics;
  }

  public List<HttpRoute> listRoutes() {
    HttpRoute.ScopeCheck statusCheck = (caller, path, query) -> caller.requireStatus();
    return List.of(
        new HttpRoute("GET", "/health", null, this::checkHealth),
        new HttpRoute("GET", "/v1/status", Permission.READ, this::getStatus)
            .withScopeCheck(statusCheck),
        new HttpRoute("GET", "/v1/status/history", Permission.READ, this::getHistory)
            .withScopeCheck(statusCheck),
        new HttpRoute("GET", "/metrics", Permission.READ, this::getMetrics)
            .withScopeCheck(statusCheck));
  }

  private CompletableFuture<HttpReply> checkHealth(HttpCall call) {
    return CompletableFuture.supplyAsync(isReady::getAsBoolean, mainLoop)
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
    return CompletableFuture.supplyAsync(statusSupplier, mainLoop)
        .thenCompose(status -> status)
        .thenApplyAsync(
            status -> HttpReply.createJson(200, call.getCaller().filterStatus(status)),
            call.executor());
  }

  private CompletableFuture<HttpReply> getHistory(HttpCall call) {
    return CompletableFuture.supplyAsync(historySupplier, mainLoop)
        .thenCompose(history -> history)
        .thenApplyAsync(
            stages ->
                HttpReply.createJson(
                    200,
                    Map.of(
                        "stages",
                        stages.stream()
                            .filter(stage -> call.getCaller().maySeeJob(stage.job()))
                            .toList())),
            call.executor());
  }

  private CompletableFuture<HttpReply> getMetrics(HttpCall call) {
    return CompletableFuture.supplyAsync(metrics::collectSamples, mainLoop)
        .thenApplyAsync(
            samples ->
                PrometheusExporter.renderSamples(
                    Stream.concat(samples.stream(), cpuTimes.collectSamples().stream())
                        .filter(call.getCaller()::maySee)
                        .toList()),
            call.executor());
  }
}
