package dev.gtflow.client.route;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.api.internal.plan.JobOrigin;
import dev.gtflow.client.cluster.ServerDirectory;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.route.JobRoutes;
import dev.gtflow.protocol.route.RouteRequest;
import dev.gtflow.protocol.route.RouteVersion;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.WireFormat;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the routes of one job current. It has a request waiting at two nodes, so a reassignment
 * arrives at once even if one of them is the node that was paused. With a proxy, it asks only that.
 */
public final class RouteWatcher {
  private static final int POLL_COUNT = 2;
  private static final int POLL_MILLIS = 10_000;
  private static final long RESPONSE_TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(100);
  private static final long RETRY_NANOS_PER_CLIENT = 500_000;
  private static final long MAX_RETRY_NANOS = SECONDS.toNanos(5);
  private static final long SILENCE_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private static final int MAX_REFUSAL_QUORUM = 16;

  /** All connected servers may be on the minority side of a partition. */
  private static final int REQUESTS_PER_NEW_SERVER = 8;

  private static final long UNKNOWN_JOB_GRACE_NANOS = MILLISECONDS.toNanos(500);

  private final ClusterConnection connection;
  private final EventLoop loop;
  private final ServerDirectory directory;
  private final String jobName;
  private final boolean isForProducers;
  private final OwnerMonitor ownerMonitor;

  private final Set<Runnable> listeners = new LinkedHashSet<>();
  private final Set<Peer> polledServers = new LinkedHashSet<>();
  private final Set<Peer> refusingServers = new HashSet<>();
  private final Map<String, EndpointSearch> searchesByName = new HashMap<>();
  private int nextServerIndex;
  private long retryNanos = RETRY_NANOS;
  private long minRetryNanos = RETRY_NANOS;
  private int recentClientCount;
  private long nextRefreshNanos;
  private long firstRefusalNanos;
  private long monitorEndNanos = Long.MIN_VALUE;
  private boolean isSilenceCheckScheduled;
  private boolean isRefreshPending;
  private boolean isStopped;
  private Set<Peer> ownerNodes = Set.of();
  private RouteVersion version = RouteVersion.NONE;
  private JobRoutes table = JobRoutes.EMPTY;
  private int relayCount;

  private @Nullable ProxySelector proxySelector;
  private @Nullable JobEndpoints endpoints;
  private @Nullable RequestException failure;

  public RouteWatcher(ClusterConnection connection, String jobName, boolean isForProducers) {
    this.isForProducers = isForProducers;
    this.connection = connection;
    directory = connection.getDirectory();
    this.jobName = jobName;

    loop = connection.getLoop();
    ownerMonitor = new OwnerMonitor(this, connection);
    loop.execute(this::startWatching);
  }

  /** Calls {@code listener} after every change of the routes, and after a failure. */
  public Cancellable addListener(Runnable listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  /** Returns false if the watcher has ended or its job may have been deleted. */
  public boolean isReusable() {
    return !isStopped && (endpoints == null || refusingServers.isEmpty());
  }

  /** Returns whether the first routes have arrived or the watcher has failed. */
  public boolean isResolved() {
    return endpoints != null || failure != null;
  }

  /** Like {@link #isResolved}, but false while newer routes might have this source or sink. */
  public boolean isEndpointResolved(String name) {
    if (endpoints == null || failure != null) {
      return isResolved();
    }
    return Stream.concat(endpoints.sources().stream(), endpoints.sinks().stream())
            .anyMatch(endpoint -> endpoint.name().equals(name))
        || searchesByName.computeIfAbsent(name, this::startSearch).isConclusive();
  }

  /** Returns a future that completes when {@link #isResolved} is true. */
  public CompletableFuture<RouteWatcher> whenResolved() {
    return whenSatisfied(this::isResolved);
  }

  /** Returns a future that completes when {@link #isEndpointResolved} is true. */
  public CompletableFuture<RouteWatcher> whenEndpointResolved(String name) {
    return whenSatisfied(() -> isEndpointResolved(name));
  }

  /** Returns a future that completes when {@code condition} holds after a change of the routes. */
  public CompletableFuture<RouteWatcher> whenSatisfied(BooleanSupplier condition) {
    if (condition.getAsBoolean()) {
      return CompletableFuture.completedFuture(this);
    }
    CompletableFuture<RouteWatcher> resolved = new CompletableFuture<>();
    Cancellable subscription =
        addListener(
            () -> {
              if (condition.getAsBoolean()) {
                resolved.complete(this);
              }
            });
    resolved.whenComplete((routes, cause) -> subscription.cancel());
    return resolved;
  }

  public ClusterConnection getConnection() {
    return connection;
  }

  /** Returns how many nodes run tasks of the job. */
  public int getNodeCount() {
    return ownerNodes.size();
  }

  /**
   * Returns the least time between repeated requests. It grows with the number of clients, so that
   * together they cannot keep an overloaded node from recovering.
   */
  public long getRetryNanos() {
    return retryNanos;
  }

  /** Returns about how many clients wait for routes at one server. */
  public int getClientCount() {
    return recentClientCount;
  }

  public long getClusterId() {
    return version.clusterId();
  }

  public long getJobId() {
    return version.jobId();
  }

  /** Returns a source of the resolved job, or throws the reason why there is none. */
  public JobEndpoints.Endpoint getSource(String name) {
    return new EndpointLookup(jobName, getEndpoints()).getSource(name);
  }

  /** Returns a sink of the resolved job, or throws the reason why there is none. */
  public JobEndpoints.Endpoint getSink(String name) {
    return new EndpointLookup(jobName, getEndpoints()).getSink(name);
  }

  /** Producers' timers call this, so it returns false instead of throwing after a failure. */
  public boolean hasIdleTimers() {
    return failure == null && getEndpoints().hasIdleTimers();
  }

  /** Returns the job's latency target, or 0 if it has none or is unknown. */
  public long getLatencyMillis() {
    return endpoints == null ? 0 : endpoints.latencyMillis();
  }

  public List<JobEndpoints.SchemaChange> listSchemaChanges(String sinkName) {
    return getEndpoints().schemaChanges().stream()
        .filter(change -> change.sinkName().equals(sinkName))
        .toList();
  }

  /** Returns the generations of {@code source} whose tasks have its producers' positions. */
  public List<JobEndpoints.Generation> listProducerGenerations(JobEndpoints.Endpoint source) {
    return getEndpoints().listProducerGenerations(source);
  }

  /** Returns the jobs from whose backups the resolved job descends, oldest first. */
  public List<JobOrigin> getOrigins() {
    return getEndpoints().origins();
  }

  /** Returns the origin that a position names. {@code clusterId} is 0 in an early format. */
  public Optional<JobOrigin> findOrigin(long clusterId, long jobId) {
    return getOrigins().stream()
        .filter(origin -> origin.jobId() == jobId)
        .filter(origin -> clusterId == 0 ? jobId != getJobId() : origin.clusterId() == clusterId)
        .findFirst();
  }

  /** See {@link JobRoutes#listTasks}. */
  public List<TaskId> listTasks(int groupId) {
    return table.listTasks(groupId);
  }

  /** Returns the hash ranges of one generation of a source or sink. */
  public RangeMap getRangeMap(int groupId) {
    return getLayout(groupId).map();
  }

  /** See {@link JobRoutes#collectReadableRanges}. */
  public NavigableMap<TaskId, HashRange> collectReadableRanges(int groupId) {
    return table.collectReadableRanges(groupId);
  }

  /** Returns whether the task has finished, and its logs are deleted. */
  public boolean isDeleted(TaskId task) {
    return hasLayout(task.groupId()) && getLayout(task.groupId()).isDeleted(task.partition());
  }

  /** Returns whether the group is a generation of a source or sink in the present routes. */
  public boolean hasLayout(int groupId) {
    return table.layouts().containsKey(groupId);
  }

  public RangeLayout getLayout(int groupId) {
    return requireNonNull(
        table.layouts().get(groupId), "the routes have no layout of this groupId");
  }

  /** Returns the size of a range map, or 0 if the routes lack the group. */
  public int countTasks(int groupId) {
    return hasLayout(groupId) ? getRangeMap(groupId).entries().size() : 0;
  }

  public int getRelayCount() {
    return relayCount;
  }

  /** See {@link JobRoutes#findOwner}. */
  public JobRoutes.@Nullable Owner findOwner(TaskId task) {
    return table.findOwner(task);
  }

  /** Limits this client's requests to one server, because it is one of {@code producerCount}. */
  public void useProxy(int producerCount) {
    // The servers' own counts start at 0 after a restart, when retries do the most harm.
    minRetryNanos =
        Math.max(
            RETRY_NANOS,
            Math.min(
                Math.max(recentClientCount, producerCount / directory.getServers().size())
                    * RETRY_NANOS_PER_CLIENT,
                MAX_RETRY_NANOS));
    if (proxySelector == null) {
      proxySelector =
          new ProxySelector(
              this,
              polledServers.stream().findAny().orElseGet(this::selectServer),
              this::startPolls);
    }
  }

  public @Nullable Peer findProxy() {
    return proxySelector == null ? null : proxySelector.getProxy();
  }

  /** Returns a number that rises whenever frames to or from the proxy may have been lost. */
  public int getProxySelectionCount() {
    return proxySelector == null ? 0 : proxySelector.getSelectionCount();
  }

  /** Asks further nodes, at a limited rate, until one answers. For when an owner is silent. */
  public void refreshRoutes() {
    // The request that waits at a responsive proxy brings any change.
    if (proxySelector != null
        && (proxySelector.isSearching() || !isSilent(proxySelector.getProxy()))) {
      return;
    }
    if (!isStopped && loop.nowNanos() >= nextRefreshNanos && !directory.getServers().isEmpty()) {
      nextRefreshNanos = loop.nowNanos() + retryNanos;
      isRefreshPending = true;
      requestRoutes(selectContact(), 0).thenRun(() -> isRefreshPending = false);
      loop.schedule(
          retryNanos,
          () -> {
            if (isRefreshPending) {
              refreshRoutes();
            }
          });
    }
  }

  /** Looks for the successor of a silent owner, and reports the owner if it stays unreachable. */
  public void suspectOwner(Peer owner) {
    refreshRoutes();
    ownerMonitor.suspectOwner(owner);
  }

  /**
   * Until {@code endNanos}, refreshes the routes whenever the polled servers are silent. They may
   * be lost together with an owner, whose silence during a long poll raises no suspicion.
   */
  void monitorPolledServersUntil(long endNanos) {
    monitorEndNanos = Math.max(monitorEndNanos, endNanos);
    scheduleSilenceCheck();
  }

  int getRefusalQuorum() {
    return Math.min(directory.getServers().size() / 2 + 1, MAX_REFUSAL_QUORUM);
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Ends a watcher that has no listeners, and returns whether it has ended. */
  boolean stopIfUnused() {
    isStopped |= listeners.isEmpty();
    return isStopped;
  }

  /** Thousands of clients see a failure at the same time, and must not retry together. */
  long drawRetryDelayNanos() {
    return retryNanos / 2 + connection.getRandom().nextLong(retryNanos / 2);
  }

  boolean isNeededOwner(Peer node) {
    return !isStopped && !listeners.isEmpty() && ownerNodes.contains(node);
  }

  @Nullable RequestException getFailure() {
    return failure;
  }

  public JobEndpoints getEndpoints() {
    if (failure != null) {
      throw failure;
    }
    return requireNonNull(endpoints, "the routes are not resolved");
  }

  private void scheduleSilenceCheck() {
    if (!isSilenceCheckScheduled && !isStopped && loop.nowNanos() < monitorEndNanos) {
      isSilenceCheckScheduled = true;
      loop.schedule(SILENCE_TIMEOUT_NANOS, this::refreshIfSilent);
    }
  }

  private void refreshIfSilent() {
    isSilenceCheckScheduled = false;
    long oldestNanos = loop.nowNanos() - SILENCE_TIMEOUT_NANOS;
    if (polledServers.stream()
        .allMatch(server -> connection.getMessenger().getLastReceiveNanos(server) < oldestNanos)) {
      refreshRoutes();
    }
    scheduleSilenceCheck();
  }

  private void startWatching() {
    if (directory.getServers().isEmpty()) {
      directory
          .findCluster()
          .whenComplete((unused, cause) -> loop.execute(() -> handleSearchResult(cause)));
      return;
    }
    nextServerIndex = connection.getRandom().nextInt(directory.getServers().size());
    startPolls();
    loop.schedule(3 * RETRY_NANOS, this::refreshUntilResolved);
  }

  private void handleSearchResult(@Nullable Throwable cause) {
    if (cause != null && !RequestException.from(cause).isTransient()) {
      fail(RequestException.from(cause));
    } else if (!directory.getServers().isEmpty()) {
      startWatching();
    } else if (listeners.isEmpty()) {
      isStopped = true;
    } else {
      loop.schedule(3 * RETRY_NANOS, this::startWatching);
    }
  }

  private void refreshUntilResolved() {
    if (!isResolved() && !isStopped) {
      refreshRoutes();
      loop.schedule(3 * RETRY_NANOS, this::refreshUntilResolved);
    }
  }

  private void startPolls() {
    if (proxySelector != null) {
      if (!proxySelector.isSearching()) {
        startPoll(proxySelector.getProxy());
      }
      return;
    }
    while (!isStopped
        && polledServers.size() < Math.min(POLL_COUNT, directory.getServers().size())) {
      startPoll(selectServer());
    }
  }

  private void startPoll(Peer server) {
    if (!isStopped && polledServers.add(server)) {
      requestRoutes(server, POLL_MILLIS)
          .whenComplete(
              (response, cause) ->
                  loop.schedule(
                      computePollDelayNanos(cause == null ? response : null),
                      () -> renewPoll(server)));
    }
  }

  private boolean isSilent(Peer server) {
    return connection.getMessenger().getLastReceiveNanos(server)
        < loop.nowNanos() - SILENCE_TIMEOUT_NANOS - retryNanos;
  }

  private Peer selectContact() {
    return proxySelector == null ? selectServer() : proxySelector.getProxy();
  }

  /** Changes come in series, and thousands of clients should not fetch each of them. */
  private long computePollDelayNanos(RouteRequest.@Nullable Response response) {
    if (response == null) {
      return retryNanos;
    }
    return response.routes().isPresent() ? retryNanos - RETRY_NANOS : 0;
  }

  private void renewPoll(Peer previousServer) {
    polledServers.remove(previousServer);
    stopIfUnused();
    startPolls();
  }

  Peer selectServer() {
    List<Peer> servers = directory.getServers();
    nextServerIndex = (nextServerIndex + 1) % servers.size();
    long oldestNanos = loop.nowNanos() - SILENCE_TIMEOUT_NANOS;
    List<Peer> responsiveServers =
        servers.stream()
            .filter(server -> connection.getMessenger().getLastReceiveNanos(server) > oldestNanos)
            .toList();
    // While enough connected servers answer, new routes need not wait for a new connection.
    List<Peer> candidates =
        responsiveServers.size() >= MAX_REFUSAL_QUORUM
                && refusingServers.isEmpty()
                && nextServerIndex % REQUESTS_PER_NEW_SERVER != 0
            ? responsiveServers
            : servers;
    return candidates.get(nextServerIndex % candidates.size());
  }

  CompletableFuture<RouteRequest.Response> requestRoutes(Peer server, int waitMillis) {
    CompletableFuture<RouteRequest.Response> call =
        connection
            .getMessenger()
            .call(
                server,
                new RouteRequest(jobName, version, waitMillis, isForProducers),
                RouteRequest.Response.class,
                MILLISECONDS.toNanos(waitMillis) + RESPONSE_TIMEOUT_NANOS);
    // A future would swallow a listener's exception.
    return call.whenComplete(
        (response, cause) ->
            loop.execute(
                () -> {
                  if (cause == null) {
                    // An empty response at once does not show that the server has caught up.
                    if (waitMillis > 0 || response.routes().isPresent()) {
                      refusingServers.remove(server);
                    }

                    recordClientCount(response.clientCount());
                    response.routes().ifPresent(this::adoptRoutes);
                  } else {
                    handleFailure(server, RequestException.from(cause));
                  }
                }));
  }

  /** One low count proves little, because a change of the routes empties the node's list. */
  private void recordClientCount(int clientCount) {
    recentClientCount = Math.max(clientCount, recentClientCount / 8 * 7);
    long scaledNanos = Math.max(clientCount * RETRY_NANOS_PER_CLIENT, retryNanos * 3 / 4);
    retryNanos = Math.max(minRetryNanos, Math.min(scaledNanos, MAX_RETRY_NANOS));
  }

  private void adoptRoutes(JobRoutes routes) {
    if (isStopped || !routes.version().isNewerThan(version)) {
      return;
    }
    if (endpoints != null && !routes.version().isSameJob(version)) {
      fail(
          new RequestException(
              RouteRequest.UNKNOWN_JOB, "job \"" + jobName + "\" was deleted and deployed again"));
      return;
    }
    version = routes.version();
    table = routes;
    relayCount = listTasks(JobDefinition.RELAY_GROUP_ID).size();
    ownerNodes =
        table.owners().values().stream().map(JobRoutes.Owner::address).collect(Collectors.toSet());
    endpoints = WireFormat.of(JobEndpoints.class).decode(routes.endpoints(), FormatLevel.CURRENT);
    refusingServers.clear();
    notifyListeners();
  }

  /** A minority's metadata may lag without bound, so a refusal needs a majority of servers. */
  private void handleFailure(Peer server, RequestException cause) {
    if (!isStopped) {
      directory.findPermanentFailure().ifPresent(this::fail);
    }
    if (proxySelector != null && !isStopped) {
      if (!cause.getCode().equals(RequestException.TIMEOUT)) {
        proxySelector.recordFailure(server, cause);
      } else if (server.equals(proxySelector.getProxy()) && isSilent(server)) {
        proxySelector.recordSilence();
      }
    }
    if (isStopped || cause.isTransient()) {
      return;
    }
    if (refusingServers.isEmpty()) {
      firstRefusalNanos = loop.nowNanos();
    }
    refusingServers.add(server);
    if (refusingServers.size() >= getRefusalQuorum()
        && loop.nowNanos() - firstRefusalNanos >= UNKNOWN_JOB_GRACE_NANOS) {
      fail(cause);
    }
  }

  /** Only the present listeners get the result, because an upgrade may add the name later. */
  private EndpointSearch startSearch(String name) {
    return new EndpointSearch(
        this,
        () -> {
          notifyListeners();
          searchesByName.remove(name);
        });
  }

  private void fail(RequestException cause) {
    failure = cause;
    isStopped = true;
    notifyListeners();
  }

  private void notifyListeners() {
    for (Runnable listener : List.copyOf(listeners)) {
      if (listeners.contains(listener)) {
        listener.run();
      }
    }
  }
}
