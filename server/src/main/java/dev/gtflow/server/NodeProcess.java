package dev.gtflow.server;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Network;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.system.SystemEnvironment;
import dev.gtflow.protocol.transport.NetworkSettings;
import dev.gtflow.protocol.transport.TlsSettings;
import dev.gtflow.runtime.task.TaskSettings;
import dev.gtflow.server.artifact.JobClassLoader;
import dev.gtflow.server.http.DashboardFiles;
import dev.gtflow.server.http.HttpRoute;
import dev.gtflow.server.http.HttpServer;
import dev.gtflow.server.http.NodeEndpoints;
import dev.gtflow.server.http.RecordEndpoints;
import dev.gtflow.storage.StorageSettings;
import io.netty.handler.ssl.ClientAuth;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Node} in this JVM, with real sockets and files, and its HTTP server. */
public final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

  private final NodeConfig config;
  private final NetworkSettings network;
  private final SystemEnvironment environment;
  private final Node node;

  /** Locks the data directory and binds the node's port. */
  public NodeProcess(NodeConfig config) throws IOException {
    this.config = config;
    HeapPretoucher.touchHeap();
    TlsSettings tls =
        config
            .tls()
            .map(files -> new TlsSettings(files.certificate(), files.certificate(), files.key()))
            .orElse(null);
    network =
        NetworkSettings.forNode(
            config.address(),
            new Peer(config.listenHost(), config.address().port()),
            config.tokens(),
            tls);
    environment = SystemEnvironment.createForNode(network, config.dataDirectory());

    NodeSettings settings = createSettings(config);
    node =
        CompletableFuture.supplyAsync(
                () -> new Node(environment, settings, JobClassLoader::loadJob),
                environment.getMainLoop())
            .join();
  }

  /** Serves until the node is removed from its cluster or the JVM is terminated. */
  public void run(Runnable onReady) throws IOException {
    LOG.info("{} is starting, and waits for a majority of the servers", config);
    CompletableFuture<Void> started = callOnMainLoop(node::start);
    registerProcessMetrics();
    try (HttpServer http = createHttpServer()) {
      http.bind(new Peer(config.listenHost(), config.httpPort()), environment.getSocketLoop());
      started.join();
      Thread drainOnTermination = new Thread(this::drainNode, "gtflow-drain");
      Runtime.getRuntime().addShutdownHook(drainOnTermination);
      LOG.info("{} is ready; HTTP is at {}", config, config.getHttpUrl());
      onReady.run();
      callOnMainLoop(() -> node.getControl().whenRemoved()).join();
      Runtime.getRuntime().removeShutdownHook(drainOnTermination);
      LOG.info("{} was removed from the cluster", config);
    }
  }

  private static NodeSettings createSettings(NodeConfig config) {
    TaskSettings tasks = TaskSettings.DEFAULT.limitToHeap(Runtime.getRuntime().maxMemory());
    return new NodeSettings(
        new ControlSettings(
            config.nodeId(),
            config.machine(),
            config.role(),
            config.servers(),
            config.failureTimeout().orElse(ControlSettings.DEFAULT_FAILURE_TIMEOUT),
            config.hasHotStandbys(),
            ProcessHandle.current().pid(),
            config.dataDirectory().toString(),
            config.getHttpUrl(),
            new NodeProfile(
                config.zone(),
                config.maxFaultTolerance().orElse(StripeGroups.MAX_TOLERANCE),
                tasks.stateMemoryBytes())),
        StorageSettings.DEFAULT,
        config.checkpointInterval().map(tasks::withCheckpointInterval).orElse(tasks));
  }

  private HttpServer createHttpServer() throws IOException {
    List<HttpRoute> routes =
        new ArrayList<>(new NodeEndpoints(environment.getMainLoop(), node).listRoutes());
    routes.addAll(DashboardFiles.listRoutes());
    routes.addAll(new RecordEndpoints(environment, node.getConnection()).listRoutes());
    TlsSettings tls = network.tls();
    return new HttpServer(
        routes,
        network::findPermission,
        tls == null ? null : tls.createServerContext(ClientAuth.NONE));
  }

  private void registerProcessMetrics() {
    Metrics metrics = node.getMetrics();
    Network sockets = environment.getNetwork();
    Runtime runtime = Runtime.getRuntime();
    metrics.gauge(
        "gtflow_network_sent_bytes",
        "Bytes sent since the node started.",
        () -> (double) sockets.getSentByteCount());
    metrics.gauge(
        "gtflow_network_received_bytes",
        "Bytes received since the node started.",
        () -> (double) sockets.getReceivedByteCount());
    metrics.gauge(
        "gtflow_heap_used_bytes",
        "Heap in use, garbage included.",
        () -> (double) (runtime.totalMemory() - runtime.freeMemory()));
    metrics.gauge(
        "gtflow_heap_limit_bytes", "The maximum heap size.", () -> (double) runtime.maxMemory());
  }

  private void drainNode() {
    try {
      callOnMainLoop(node::drain).orTimeout(DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
      LOG.info("{} has moved its tasks away and stops", config);
    } catch (CompletionException e) {
      LOG.warn("{} stops without moving its tasks away: {}", config, e.getMessage());
    }
    // An exiting JVM stops answering some 300 ms before its sockets close; peers would wait.
    environment.close();
  }

  private <T> CompletableFuture<T> callOnMainLoop(Supplier<CompletableFuture<T>> action) {
    return CompletableFuture.supplyAsync(action, environment.getMainLoop())
        .thenCompose(result -> result);
  }
}
