package dev.gtflow.server;

import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.control.ControlPlane;
import dev.gtflow.control.time.ClockService;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.Partitioning;
import dev.gtflow.protocol.admin.StageSeries;
import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.overlay.Overlay;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.runtime.host.TaskHost;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.sink.SinkPlugin;
import dev.gtflow.runtime.source.SourcePlugin;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.upgrade.SourceSamplePlugin;
import dev.gtflow.server.access.ClientAuthorizer;
import dev.gtflow.server.access.MessagePolicy;
import dev.gtflow.server.access.TokenService;
import dev.gtflow.server.admin.AdminContext;
import dev.gtflow.server.admin.AdminService;
import dev.gtflow.server.admin.NodeDrain;
import dev.gtflow.server.admin.ScalingService;
import dev.gtflow.server.admin.ValueCheckPlugin;
import dev.gtflow.server.artifact.ArtifactClient;
import dev.gtflow.server.artifact.ArtifactHost;
import dev.gtflow.server.artifact.ArtifactLoader;
import dev.gtflow.server.artifact.JobBuilder;
import dev.gtflow.server.artifact.JobCodeCache;
import dev.gtflow.server.backup.BackupService;
import dev.gtflow.server.backup.BookmarkPlugin;
import dev.gtflow.server.backup.CopyableLogs;
import dev.gtflow.server.group.LagMonitor;
import dev.gtflow.server.group.ReaderGroupPlugin;
import dev.gtflow.server.identity.HostMarker;
import dev.gtflow.server.identity.IdentityService;
import dev.gtflow.server.inspect.StateService;
import dev.gtflow.server.relay.EntryNodePlugin;
import dev.gtflow.server.relay.RelayPlugin;
import dev.gtflow.server.status.SelfCheck;
import dev.gtflow.server.status.StatusCollector;
import dev.gtflow.server.status.StatusService;
import dev.gtflow.server.upstream.ConsumerHolds;
import dev.gtflow.server.upstream.SinkSourcePlugin;
import dev.gtflow.storage.node.Storage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Wires the components of one node. It uses nothing but its {@link Environment}, so a process and a
 * simulation run the same assembly. Main loop only, construction included.
 */
public final class Node {
  private final NodeSettings settings;
  private final Metrics metrics = new Metrics();
  private final ControlPlane control;
  private final IdentityService identity;
  private final Storage storage;
  private final ClockService clockService;
  private final CopyableLogs logs;
  private final NodeServices services;
  private final ClusterConnection connection;
  private final ArtifactHost artifactHost;
  private final TaskHost taskHost;
  private final SelfCheck selfCheck;
  private final StatusService statusService;
  private final AdminContext adminContext;
  private final AdminService adminService;
  private final ScalingService scalingService;
  private final JobCodeCache codeCache;
  private final TokenService tokens;
  private final MessagePolicy policy;
  private Set<String> jobNames = Set.of();

  /** Creates a node whose network authenticates clients by itself, as a simulated one does. */
  public Node(Environment environment, NodeSettings settings, ArtifactLoader artifactLoader) {
    this(environment, settings, artifactLoader, new Authenticator(Map.of()));
  }

  /** Adds the cluster's scoped tokens to {@code authenticator}. */
  public Node(
      Environment environment,
      NodeSettings settings,
      ArtifactLoader artifactLoader,
      Authenticator authenticator) {
    this.settings = settings;
    Messenger messenger = new Messenger(environment);
    messenger.registerMetrics(metrics);
    control = new ControlPlane(environment, messenger, metrics, settings.control());
    ClusterView cluster = control.getClusterView();
    FailureReporter failures = control.getFailureReporter();
    new Overlay(
            environment,
            messenger,
            cluster,
            settings.topology(),
            failures::reportUnresponsive,
            metrics)
        .start();
    identity = new IdentityService(environment, messenger, control, settings.control().servers());
    storage =
        new Storage(
            environment,
            messenger,
            metrics,
            cluster,
            control.getLogCatalog(),
            failures,
            identity.getWitness(),
            settings.storage());
    clockService =
        new ClockService(
            environment, messenger, cluster, control.getJobCatalog(), control::findLeaderId);
    metrics.gauge(
        "gtflow_clock_error_seconds",
        "This node's wall clock minus the cluster time.",
        () -> clockService.getWallClockErrorMillis() / 1e3);
    logs = new CopyableLogs(environment.getMainLoop(), storage.getLogService());
    services =
        new NodeServices(
            environment, messenger, cluster, failures, logs, metrics, clockService.getClock());
    tokens = new TokenService(services, control);
    authenticator.setScopedTokens(tokens);
    policy =
        new MessagePolicy(
            cluster,
            jobId ->
                jobId < control.getMetadata().getJobTable().getNextJobId()
                    && cluster.findJob(jobId).isEmpty());
    messenger.setAuthorizer(new ClientAuthorizer(services, authenticator, policy));
    connection = new ClusterConnection(environment, messenger, identity);

    selfCheck =
        new SelfCheck(
            environment,
            settings.storage().reservedDiskBytes(),
            () -> storage.findDiskFault().or(control::findStoreFault),
            control::setFault);
    ArtifactClient artifacts = new ArtifactClient(services);
    JobBuilder builder = new JobBuilder(environment, artifactLoader);
    artifactHost = new ArtifactHost(services);
    codeCache = new JobCodeCache(cluster, artifacts, builder);
    LagMonitor groupLags = new LagMonitor(services, connection);
    taskHost =
        new TaskHost(
            services,
            codeCache,
            List.of(
                new SourcePlugin(services, settings.source()),
                new SourceSamplePlugin(services),
                new ValueCheckPlugin(services, artifacts, builder),
                new SinkPlugin(
                    services,
                    settings.sink(),
                    control.getJobCatalog(),
                    new ConsumerHolds(services)),
                new SinkSourcePlugin(services, connection),
                new BookmarkPlugin(messenger, environment.getMemoryBudget()),
                new EntryNodePlugin(services),
                new ReaderGroupPlugin(services, groupLags),
                new RelayPlugin(
                    connection,
                    cluster,
                    metrics,
                    settings.source(),
                    environment.getMemoryBudget())),
            settings.tasks());

    storage.setSyncDelayLimit(log -> taskHost.getMaxSyncDelayNanos(log.task().jobId()));
    control.setHealthSources(selfCheck::runCheck, taskHost::sampleLoads);
    control.setRetiredGroupFinder(JobDefinitions::listRetiredGroups);
    StatusCollector statuses =
        new StatusCollector(
            services,
            () ->
                new StatusCollector.NodeReport(
                    getTaskStatuses(),
                    selfCheck.getFault(),
                    storage.hasImpairedWrites(),
                    findProblem(),
                    storage.getDiskUsage(),
                    control.listNodesUnreachableFromClients(),
                    logs.listPinnedJobIds(),
                    getPartitionings(),
                    groupLags.collectSummaries()));
    statusService =
        new StatusService(
            services,
            control,
            storage,
            statuses,
            taskHost::getTaskStatuses,
            identity::listKnownServers,
            authenticator);
    adminContext = new AdminContext(services, control, artifacts, builder, statuses);
    adminService = new AdminService(adminContext, taskHost, authenticator);
    scalingService = new ScalingService(adminContext, settings.scaling());
    cluster.addListener(this::removeMetricsOfDeletedJobs);
    cluster.addListener(
        () ->
            FormatVersions.requireVersion(
                "the data of this cluster, whose upgrade was finalized",
                cluster.getFeatureLevel(),
                FormatLevel.MIN_RUNNING,
                FormatLevel.CURRENT));
    metrics.gauge(
        "gtflow_format_level",
        "The highest format level of this node's release.",
        () -> FormatLevel.CURRENT);
    metrics.gauge(
        "gtflow_feature_level",
        "The format level that this node writes.",
        cluster::getFeatureLevel);
  }

  /** Joins the cluster. Completes once the node is registered and serves clients. */
  public CompletableFuture<Void> start() {
    return start(HostMarker.NONE);
  }

  /** Like {@link #start()}, on a host that keeps {@code hostMarker}. */
  public CompletableFuture<Void> start(HostMarker hostMarker) {
    CompletableFuture<Void> registration =
        settings.control().role() == NodeRole.WORKER
            ? identity.startWorker()
            : identity.startServer(storage, hostMarker);
    // Other nodes may need this one for the cluster time, even if its journals never start.
    CompletableFuture<Void> timeKnown =
        control
            .whenRegistered()
            .thenComposeAsync(registered -> clockService.start(), services.getMainLoop());
    return registration
        .thenCompose(registered -> timeKnown)
        .thenRunAsync(
            () -> {
              selfCheck.start(settings.control().role());
              artifactHost.start();
              taskHost.start();
              RouteService routes =
                  new RouteService(
                      services.getMainLoop(),
                      services.messenger(),
                      services.cluster(),
                      control::isConnected);
              routes.start();
              control.setClientJobFinder(routes::listClientJobs);
              adminService.start();
              scalingService.start();
              tokens.start(adminService::refreshView);
              createStateService().serveRequests();
              BackupService.serveRequests(services, control, logs, adminService::refreshView);
            },
            services.getMainLoop());
  }

  /** Moves this node's tasks, and the controller's leadership, to other nodes. */
  public CompletableFuture<Void> drain() {
    return NodeDrain.drainNode(adminContext, settings.control().nodeId(), () -> true);
  }

  /** Removes this worker from the cluster. */
  public CompletableFuture<?> leaveCluster() {
    // A node that is removed at once never learns the outcome of its own request.
    return CompletableFuture.anyOf(
        control.whenRemoved(), control.getNodeCatalog().removeNode(settings.control().nodeId()));
  }

  /** Describes what is wrong with this node's disk, start or clock. */
  public Optional<String> findProblem() {
    return storage.findProblem().or(identity::findProblem).or(clockService::findProblem);
  }

  public ControlPlane getControl() {
    return control;
  }

  public StateService createStateService() {
    return new StateService(services, codeCache, adminService::refreshView);
  }

  public TaskHost getTaskHost() {
    return taskHost;
  }

  /** Returns the messages of clients that every scoped token is refused, for lack of a rule. */
  public List<Class<?>> listMessagesWithoutRule() {
    return services.messenger().listClientMessageTypes().stream()
        .filter(type -> !policy.hasRule(type))
        .toList();
  }

  public Storage getStorage() {
    return storage;
  }

  public Metrics getMetrics() {
    return metrics;
  }

  /** Returns the connection through which this node is a client of its own cluster. */
  public ClusterConnection getConnection() {
    return connection;
  }

  public CompletableFuture<ClusterStatus> getClusterStatus() {
    return statusService.getStatus();
  }

  public CompletableFuture<List<StageSeries>> getStageSeries() {
    return statusService.getStageSeries();
  }

  /** Returns the statuses of this node's own tasks. */
  public List<TaskStatus> getTaskStatuses() {
    return Stream.concat(
            taskHost.getTaskStatuses().stream(), artifactHost.getTaskStatuses().stream())
        .toList();
  }

  private Map<Long, Partitioning> getPartitionings() {
    return scalingService.getReports();
  }

  private void removeMetricsOfDeletedJobs() {
    Set<String> currentNames =
        services.cluster().getJobs().stream().map(JobInfo::name).collect(Collectors.toSet());
    jobNames.stream()
        .filter(name -> !currentNames.contains(name))
        .forEach(name -> metrics.removeSeries("job", name));
    jobNames = currentNames;
  }
}
