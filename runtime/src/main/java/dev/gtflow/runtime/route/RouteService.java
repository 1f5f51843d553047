package dev.gtflow.runtime.route;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.route.JobRoutes;
import dev.gtflow.protocol.route.RouteRequest;
import dev.gtflow.protocol.route.RouteVersion;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Tells clients where a job's tasks run. Clients keep a request waiting here, so they learn of a
 * reassignment as soon as this node does. Main loop only.
 */
public final class RouteService {
  private static final int MAX_WAIT_MILLIS = 60_000;
  private static final long VIEW_CHECK_NANOS = SECONDS.toNanos(1);
  private static final int MAX_VIEW_LAG_MILLIS = 5_000;
  private static final int MAX_WAITER_COUNT = 100_000;

  /** The time that a new client has to find a node with a controller. */
  private static final long STALE_ROUTES_DELAY_NANOS = SECONDS.toNanos(2);

  private static final class Waiter {
    final RouteRequest request;
    final long staleRoutesAllowedNanos;
    final CompletableFuture<RouteRequest.Response> response = new CompletableFuture<>();
    Cancellable timeout = Cancellable.NONE;

    Waiter(RouteRequest request, long staleRoutesAllowedNanos) {
      this.staleRoutesAllowedNanos = staleRoutesAllowedNanos;
      this.request = request;
    }
  }

  private record RoutesKey(long jobId, boolean isForProducers) {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final ClusterView cluster;
  private final BooleanSupplier isViewCurrent;
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private final Map<RoutesKey, JobRoutes> cachedRoutes = new HashMap<>();

  private final Map<Peer, Set<Long>> jobIdsByClient = new HashMap<>();
  private boolean isCheckScheduled;

  /** The most other waiters since the last view check; their requests tend to end together. */
  private int clientCount;

  /** Creates the service. {@code isViewCurrent} is false while the node has no controller. */
  public RouteService(
      EventLoop loop, Messenger messenger, ClusterView cluster, BooleanSupplier isViewCurrent) {
    this.isViewCurrent = isViewCurrent;
    this.loop = loop;
    this.messenger = messenger;
    this.cluster = cluster;
  }

  /** Returns the sources and sinks in a job's definition. */
  public static JobEndpoints describeEndpoints(JobInfo job) {
    return JobEndpoints.describe(JobDefinitions.decodeDefinition(job));
  }

  public void start() {
    messenger.serve(
        RouteRequest.class,
        Permission.ANY,
        (sender, request) -> {
          recordClientJob(sender, request.jobName());
          return handleRequest(sender, request);
        });
    messenger.addDisconnectListener((peer, cause, detail) -> jobIdsByClient.remove(peer));
    cluster.addListener(
        () -> {
          cachedRoutes.clear();
          List.copyOf(waiters).forEach(this::respondIfChanged);
        });
  }

  /** Returns the jobs whose routes {@code client} has requested on its connection to this node. */
  public List<Long> listClientJobs(Peer client) {
    return List.copyOf(jobIdsByClient.getOrDefault(client, Set.of()));
  }

  private void recordClientJob(Peer sender, String jobName) {
    if (sender.isClient()) {
      Set<Long> jobIds = jobIdsByClient.computeIfAbsent(sender, client -> new TreeSet<>());
      jobIds.removeIf(jobId -> cluster.findJob(jobId).isEmpty());
      cluster.findJob(jobName).ifPresent(job -> jobIds.add(job.id()));
    }
  }

  private CompletableFuture<RouteRequest.Response> handleRequest(
      Peer sender, RouteRequest request) {
    if (waiters.size() >= MAX_WAITER_COUNT) {
      throw createUnavailableError("has " + MAX_WAITER_COUNT + " clients waiting");
    }
    // A node without a controller ends its HTTP requests sooner than this delay.
    long delayNanos = sender.isClient() ? STALE_ROUTES_DELAY_NANOS : 0;
    Waiter waiter = new Waiter(request, loop.nowNanos() + delayNanos);
    respondIfChanged(waiter);
    if (!waiter.response.isDone()) {
      clientCount = Math.max(clientCount, waiters.size());
      waiters.add(waiter);
      scheduleViewCheck();
      long waitMillis = Math.max(0, Math.min(request.waitMillis(), MAX_WAIT_MILLIS));
      waiter.timeout = loop.schedule(MILLISECONDS.toNanos(waitMillis), () -> expireWaiter(waiter));
    }
    return waiter.response;
  }

  /** A client with later routes than the cluster's would reject every owner's epoch for ever. */
  private void expireWaiter(Waiter waiter) {
    RouteVersion known = waiter.request.knownVersion();
    if (waiter.request.waitMillis() >= MAX_VIEW_LAG_MILLIS
        && isViewCurrent.getAsBoolean()
        && cluster
            .findJob(waiter.request.jobName())
            .map(job -> cachedRoutes.get(new RoutesKey(job.id(), waiter.request.isForProducers())))
            .filter(
                routes -> known.isSameJob(routes.version()) && known.isNewerThan(routes.version()))
            .isPresent()) {
      removeWaiter(waiter)
          .completeExceptionally(
              new RequestException(
                  RouteRequest.RESTORED_CLUSTER,
                  "this client has seen later metadata than the servers have, so they were restored from older copies; start the client again"));
    } else {
      removeWaiter(waiter).complete(new RouteRequest.Response(Optional.empty(), clientCount));
    }
  }

  private void scheduleViewCheck() {
    if (isCheckScheduled || waiters.isEmpty()) {
      return;
    }
    isCheckScheduled = true;
    loop.schedule(
        VIEW_CHECK_NANOS,
        () -> {
          isCheckScheduled = false;
          clientCount = Math.max(0, waiters.size() - 1);
          if (!isViewCurrent.getAsBoolean()) {
            List.copyOf(waiters).forEach(this::respondIfChanged);
          }
          scheduleViewCheck();
        });
  }

  private void respondIfChanged(Waiter waiter) {
    String jobName = waiter.request.jobName();
    JobInfo job = cluster.findJob(jobName).orElse(null);
    JobRoutes routes =
        (job == null || job.state() == JobState.DEPLOYING)
            ? null
            : cachedRoutes.computeIfAbsent(
                new RoutesKey(job.id(), waiter.request.isForProducers()),
                key -> createRoutes(key.isForProducers() ? retainMaps(job) : job));
    if (routes != null && routes.version().isNewerThan(waiter.request.knownVersion())) {
      sendRoutes(waiter, routes);
    } else if (!isViewCurrent.getAsBoolean()) {
      // A node in a minority would otherwise hide the majority's reassignments from the client.
      refuseWithoutController(waiter);
    } else if (job == null) {
      removeWaiter(waiter)
          .completeExceptionally(
              new RequestException(
                  RouteRequest.UNKNOWN_JOB, "there is no job \"" + jobName + "\""));
    }
  }

  /**
   * A client checks its schemas and cursors against its first routes, so current ones must arrive
   * first. Others are still sent, since tasks serve clients while no node has a controller.
   */
  private void sendRoutes(Waiter waiter, JobRoutes routes) {
    if (isViewCurrent.getAsBoolean()
        || waiter.request.knownVersion().isSameJob(routes.version())
        || loop.nowNanos() - waiter.staleRoutesAllowedNanos >= 0) {
      removeWaiter(waiter).complete(new RouteRequest.Response(Optional.of(routes), clientCount));
    } else if (waiter.request.waitMillis() <= 0) {
      refuseWithoutController(waiter);
    }
  }

  private void refuseWithoutController(Waiter waiter) {
    removeWaiter(waiter)
        .completeExceptionally(createUnavailableError("has no contact with the controller"));
  }

  private RequestException createUnavailableError(String reason) {
    return new RequestException(
        RequestException.UNAVAILABLE, "node " + cluster.getLocalNodeId() + " " + reason);
  }

  private CompletableFuture<RouteRequest.Response> removeWaiter(Waiter waiter) {
    waiters.remove(waiter);
    waiter.timeout.cancel();
    return waiter.response;
  }

  private static JobInfo retainMaps(JobInfo job) {
    List<TaskGroup> groups =
        job.groups().stream()
            .filter(group -> group.kind() != TaskGroup.Kind.SEALED_LOGS)
            .map(
                group ->
                    group
                        .changedLayout()
                        .map(RangeLayout::retainMap)
                        .map(group::withLayout)
                        .orElse(group))
            .toList();
    return job.withContent(job.state(), groups, job.definition());
  }

  private JobRoutes createRoutes(JobInfo job) {
    Map<TaskId, JobRoutes.Owner> owners = new LinkedHashMap<>();
    long epochSum = 0;
    for (TaskId task : job.listTasks()) {
      long epoch = cluster.findAssignment(task).map(TaskAssignment::epoch).orElse(0L);
      epochSum += epoch;
      // Clients partition by this table, so it lists every task. This node refuses for a missing
      // owner.
      Peer address = cluster.findOwnerAddress(task).orElseGet(messenger::getLocalPeer);
      owners.put(task, new JobRoutes.Owner(address, epoch));
    }
    JobEndpoints endpoints = describeEndpoints(job);
    Map<Integer, RangeLayout> layouts = new TreeMap<>();
    Stream.concat(endpoints.sources().stream(), endpoints.sinks().stream())
        .flatMap(endpoint -> endpoint.generations().stream())
        .forEach(
            generation ->
                layouts.computeIfAbsent(generation.groupId(), id -> job.getGroup(id).getLayout()));
    RouteVersion version =
        new RouteVersion(
            cluster.getClusterId(), job.id(), job.version(), job.sumLayoutRevisions(), epochSum);
    return new JobRoutes(
        version,
        WireFormat.of(JobEndpoints.class).encode(endpoints, FormatLevel.CURRENT),
        owners,
        layouts);
  }
}
