package dev.gtflow.server;

import static java.util.Objects.requireNonNull;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.env.HeapShares;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.identity.SupersededException;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.system.PrivateFiles;
import dev.gtflow.protocol.system.SystemEnvironment;
import dev.gtflow.protocol.transport.NetworkSettings;
import dev.gtflow.protocol.transport.TlsSettings;
import dev.gtflow.runtime.guard.ExitSuspects;
import dev.gtflow.runtime.guard.HeapRecovery;
import dev.gtflow.runtime.guard.HeapWatchdog;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.runtime.state.memory.CacheGovernor;
import dev.gtflow.runtime.state.memory.StateMemory;
import dev.gtflow.server.artifact.JobClassLoader;
import dev.gtflow.server.http.DashboardFiles;
import dev.gtflow.server.http.HttpRoute;
import dev.gtflow.server.http.HttpServer;
import dev.gtflow.server.http.LatestRecords;
import dev.gtflow.server.http.NodeEndpoints;
import dev.gtflow.server.http.RecordEndpoints;
import dev.gtflow.server.http.StateEndpoints;
import dev.gtflow.server.identity.HostMarker;
import dev.gtflow.server.identity.HostMarkerFile;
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
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration RESTART_DELAY = Duration.ofMillis(500);

  private final CompletableFuture<Void> restartRequest = new CompletableFuture<>();
  private final NodeConfig config;
  private final NetworkSettings network;
  private final SystemEnvironment environment;
  private final Node node;

  /** Locks the data directory and binds the node's port. */
  private NodeProcess(NodeConfig config) throws IOException {
    this.config = config;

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
            config.alternateTokens(),
            tls);
    environment = SystemEnvironment.createForNode(network, config.dataDirectory(), this::haltNode);

    NodeSettings settings = createSettings(config);
    node =
        CompletableFuture.supplyAsync(
                () ->
                    new Node(
                        environment, settings, JobClassLoader::loadJob, network.authenticator()),
                environment.getMainLoop())
            .join();
  }

  /** Runs a node until it is removed from its cluster or the JVM is terminated. */
  public static void runNode(NodeConfig config, Runnable onReady)
      throws IOException, InterruptedException {
    ListenAddressCheck.checkListenHost(
        config.listenHost(), config.address(), config.servers(), ListenAddressCheck::resolveHost);
    NodeJvm.prepareJvm();
    while (true) {
      NodeProcess process = new NodeProcess(config);
      process.serveRequests(onReady);
      if (!process.restartRequest.isDone()) {
        return;
      }
      process.environment.awaitStoppedLoops();
      process.environment.close();
      Thread.sleep(RESTART_DELAY.toMillis());
    }
  }

  private void serveRequests(Runnable onReady) throws IOException, InterruptedException {
    LOG.info("{} is starting, and waits for a majority of the servers", config);
    HostMarker hostMarker =
        PrivateFiles.findStateDirectory()
            .<HostMarker>map(
                directory ->
                    new HostMarkerFile(
                        directory,
                        config.address(),
                        requireNonNull(config.tokens().get(Permission.NODE))))
            .orElse(HostMarker.NONE);
    CompletableFuture<Void> started = callOnMainLoop(() -> node.start(hostMarker));
    NodeJvm.setSuspectReporter(this::reportSuspects);
    HeapRecovery.setEvictor(node.getTaskHost().getEvictor());
    StateMemory state = node.getTaskHost().getStateMemory();
    // State grows far beyond its limit only in a call that does not return.
    HeapWatchdog.setStateBytesSource(() -> Math.min(state.getUsedBytes(), state.getLimitBytes()));
    HeapWatchdog.setCollectionListener(
        new CacheGovernor(HeapShares.CURRENT, state, environment.getMemoryBudget())
            ::recordCollection);
    node.getMetrics()
        .gauge(
            "gtflow_state_cache_limit_bytes",
            "The size above which keyed state is evicted.",
            () -> (double) state.getCacheBytes());
    registerProcessMetrics();
    try (HttpServer http = createHttpServer();
        KafkaListener kafka = createKafkaListener()) {
      http.bind(new Peer(config.listenHost(), config.httpPort()), environment.getSocketLoop());
      kafka.bind(environment.getSocketLoop());
      CompletableFuture<Void> removal =
          callOnMainLoop(() -> node.getControl().whenRemoved())
              .thenRun(
                  () ->
                      LOG.info(
                          "{} was removed from the cluster; a removed server can join again only with an empty data directory",
                          config));
      CompletableFuture<?> ended = CompletableFuture.anyOf(removal, restartRequest);
      try {
        CompletableFuture.anyOf(started, ended).join();
      } catch (CompletionException e) {
        NodeJvm.haltJvm(requireNonNull(e.getCause()));
      }
      if (ended.isDone()) {
        return;
      }
      Thread drainOnTermination = new Thread(this::drainNode, "gtflow-drain");
      Runtime.getRuntime().addShutdownHook(drainOnTermination);
      LOG.info("{} is ready; HTTP is at {}", config, config.getHttpUrl());
      onReady.run();
      ended.join();
      try {
        Runtime.getRuntime().removeShutdownHook(drainOnTermination);
      } catch (IllegalStateException shutdownInProgress) {
        // The hook may have caused the removal. It closes the sockets, and the JVM then exits.
        drainOnTermination.join();
      }
    }
  }

  private CompletableFuture<Void> reportSuspects(ExitSuspects suspects, String exitCause) {
    String cause =
        "job code %s node %s: %s"
            .formatted(
                suspects.isCertain()
                    ? "has ended"
                    : "is suspected of ending an earlier owner, and then",
                config.nodeId(),
                exitCause);
    return callOnMainLoop(
        () -> node.getControl().reportFatalTasks(suspects.tasks(), suspects.isCertain(), cause));
  }

  private void haltNode(Throwable cause) {
    if (restartRequest.isDone()) {
      LOG.debug("ignored a failure of the node that is being restarted", cause);
    } else if (cause instanceof SupersededException superseded && superseded.isRestartable()) {
      LOG.warn("restarting the node: {}", cause.getMessage());
      environment.stopLoops();
      restartRequest.complete(null);
    } else {
      NodeJvm.haltJvm(cause);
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
                ProcessHandle.current().pid(),
                config.dataDirectory().toString(),
                config.getHttpUrl(),
                new NodeProfile(
                        config.zone(),
                        config.maxFaultTolerance().orElse(StripeGroups.MAX_TOLERANCE),
                        tasks.stateMemoryBytes())
                    .withKafkaPort(config.kafkaPort().orElse(0))),
            StorageSettings.DEFAULT,
            config.checkpointInterval().map(tasks::withCheckpointInterval).orElse(tasks))
        .withTopology(config.topology());
  }

  private HttpServer createHttpServer() throws IOException {
    List<HttpRoute> routes =
        new ArrayList<>(
            new NodeEndpoints(
                    environment.getMainLoop(),
                    () -> node.getControl().isConnected(),
                    node::getClusterStatus,
                    node::getStageSeries,
                    node.getMetrics())
                .listRoutes());
    routes.addAll(DashboardFiles.listRoutes());
    routes.add(
        new LatestRecords(node.getConnection(), environment::getWallClockMillis).createRoute());
    routes.addAll(new StateEndpoints(node.createStateService()).listRoutes());
    new RecordEndpoints(environment, node.getConnection(), node.getControl())
        .listRoutes()
        .forEach(route -> routes.add(route.withListener(node.getControl()::trackHttpRequest)));
    TlsSettings tls = network.tls();
    return new HttpServer(
        routes,
        network.authenticator(),
        tls == null ? null : tls.createServerContext(ClientAuth.NONE),
        environment.getMemoryBudget(),
        node.getMetrics());
  }

  private KafkaListener createKafkaListener() throws IOException {
    if (config.kafkaPort().isEmpty()) {
      return KafkaListener.NONE;
    }
    TlsSettings tls = network.tls();
    return KafkaListener.loadFactory()
        .createListener(
            node,
            environment.getMemoryBudget(),
            network.authenticator(),
            new Peer(config.listenHost(), config.kafkaPort().get()),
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
    if (NodeJvm.tryReportCrash()) {
      environment.close();
      return;
    }
    NodeJvm.haltUnlessSignaled();
    try {
      callOnMainLoop(node::drain)
          .orTimeout(config.drainTimeout().toMillis(), TimeUnit.MILLISECONDS)
          .join();
      LOG.info("{} has moved its tasks away and stops", config);
    } catch (CompletionException e) {
      LOG.warn("{} stops without moving its tasks away: {}", config, e.getMessage());
    }
    if (config.isRemovedOnStop()) {
      removeNode();
    }
    // An exiting JVM stops answering some 300 ms before its sockets close; peers would wait.
    environment.close();
    NodeJvm.flushLogs();
  }

  private void removeNode() {
    try {
      callOnMainLoop(node::leaveCluster)
          .orTimeout(REMOVAL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    } catch (CompletionException e) {
      LOG.warn("{} stops, and may remain a node of the cluster: {}", config, e.getMessage());
    }
  }

  private <T> CompletableFuture<T> callOnMainLoop(Supplier<CompletableFuture<T>> action) {
    return CompletableFuture.supplyAsync(action, environment.getMainLoop())
        .thenCompose(result -> result);
  }
}
