package dev.gtflow.server.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.admin.StageLoad;
import dev.gtflow.protocol.admin.StageSeries;
import dev.gtflow.protocol.admin.StageSeries.Point;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.node.NodeServices;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps the last 15 minutes of this node's stages, and adds up those of all nodes on request. It
 * sends nothing unless it is asked, so a node's part is lost with its process. Main loop only.
 */
final class StageSeriesService {
  static final long INTERVAL_MILLIS = 5_000;
  private static final long RETENTION_MILLIS = MINUTES.toMillis(15);
  private static final long NODE_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long RELAY_TIMEOUT_NANOS = 2 * NODE_TIMEOUT_NANOS;

  /** Asks for the sum of these nodes' series. */
  @MessageType(id = 538)
  record GetSeries(List<String> nodeIds) implements Message {}

  record SeriesList(List<StageSeries> stages) {}

  /** A job that is deleted and deployed again has another id, and starts with empty series. */
  private record StageId(long jobId, String stageName) {}

  private final NodeServices services;
  private final ClusterView cluster;
  private final StatusCollector collector;
  private final Supplier<List<TaskStatus>> localTasks;
  private final Map<StageId, NavigableMap<Long, Point>> pointsByStage = new LinkedHashMap<>();
  private CompletableFuture<List<StageSeries>> latest =
      CompletableFuture.completedFuture(List.of());

  StageSeriesService(
      NodeServices services, StatusCollector collector, Supplier<List<TaskStatus>> localTasks) {
    this.services = services;
    this.collector = collector;
    this.localTasks = localTasks;
    cluster = services.cluster();
    services
        .messenger()
        .serve(GetSeries.class, Permission.NODE, (peer, request) -> handleRequest(request));
    services.getMainLoop().schedule(MILLISECONDS.toNanos(INTERVAL_MILLIS), this::scheduleSample);
  }

  /** Concurrent callers share one round of requests. Omits the nodes that do not answer. */
  CompletableFuture<List<StageSeries>> collectSeries() {
    if (latest.isDone()) {
      latest =
          sumSeries(
                  collector.listRelayGroups(cluster.getNodes()).stream()
                      .map(group -> callRelay(group, collector.listRelays(group)))
                      .toList())
              .thenApply(SeriesList::stages);
    }
    return latest;
  }

  /** Tries a second relay only after the first, since equal replies must not be added. */
  private CompletableFuture<SeriesList> callRelay(List<NodeInfo> group, List<Peer> relays) {
    return callNode(relays.get(0), group, RELAY_TIMEOUT_NANOS)
        .exceptionallyCompose(
            failure -> callNode(relays.get(1 % relays.size()), group, RELAY_TIMEOUT_NANOS));
  }

  private CompletableFuture<SeriesList> callNode(
      Peer peer, List<NodeInfo> nodes, long timeoutNanos) {
    GetSeries request = new GetSeries(nodes.stream().map(NodeInfo::id).toList());
    return services.messenger().call(peer, request, SeriesList.class, timeoutNanos);
  }

  private CompletableFuture<SeriesList> handleRequest(GetSeries request) {
    if (request.nodeIds().equals(List.of(cluster.getLocalNodeId()))) {
      return CompletableFuture.completedFuture(getLocalSeries());
    }
    // A single other node's request came to a wrong address, and forwarding it could loop.
    return sumSeries(
        request.nodeIds().stream()
            .filter(nodeId -> request.nodeIds().size() > 1)
            .flatMap(nodeId -> cluster.findNode(nodeId).stream())
            .map(node -> callNode(node.address(), List.of(node), NODE_TIMEOUT_NANOS))
            .toList());
  }

  private SeriesList getLocalSeries() {
    List<StageSeries> stages = new ArrayList<>();
    pointsByStage.forEach(
        (id, points) ->
            cluster
                .findJob(id.jobId())
                .map(
                    job ->
                        new StageSeries(job.name(), id.stageName(), List.copyOf(points.values())))
                .ifPresent(stages::add));
    return new SeriesList(stages);
  }

  private static CompletableFuture<SeriesList> sumSeries(
      List<CompletableFuture<SeriesList>> parts) {
    Map<List<String>, NavigableMap<Long, Point>> sums = new LinkedHashMap<>();
    Consumer<StageSeries> addStage =
        stage -> {
          NavigableMap<Long, Point> points =
              sums.computeIfAbsent(List.of(stage.job(), stage.stage()), unused -> new TreeMap<>());
          stage.points().forEach(point -> points.merge(point.timeMillis(), point, Point::addPoint));
        };
    return CompletableFuture.allOf(
            parts.stream()
                .map(part -> part.thenAccept(series -> series.stages().forEach(addStage)))
                .toArray(CompletableFuture<?>[]::new))
        .handle(
            (done, failure) ->
                new SeriesList(
                    sums.entrySet().stream()
                        .map(
                            sum ->
                                new StageSeries(
                                    sum.getKey().get(0),
                                    sum.getKey().get(1),
                                    List.copyOf(sum.getValue().values())))
                        .toList()));
  }

  /** All nodes sample at the same cluster times, so a moving task is not counted twice. */
  private void scheduleSample() {
    long nowMillis = services.clock().getTimeMillis();
    long dueMillis =
        Math.floorDiv(nowMillis + INTERVAL_MILLIS / 2, INTERVAL_MILLIS) * INTERVAL_MILLIS
            + INTERVAL_MILLIS;
    services
        .getMainLoop()
        .schedule(
            MILLISECONDS.toNanos(dueMillis - nowMillis),
            () -> {
              recordSample(dueMillis);
              scheduleSample();
            });
  }

  private void recordSample(long timeMillis) {
    for (NavigableMap<Long, Point> points : pointsByStage.values()) {
      points.headMap(timeMillis - RETENTION_MILLIS).clear();
      // The cluster's time may have stepped back.
      points.tailMap(timeMillis).clear();
    }
    for (TaskStatus status : localTasks.get()) {
      TaskId task = status.task();
      int partitionCount =
          cluster.findJob(task.jobId()).stream()
              .flatMap(job -> job.groups().stream())
              .filter(group -> group.id() == task.groupId())
              .mapToInt(TaskGroup::partitionCount)
              .sum();
      for (StageLoad load : status.stageLoads()) {
        pointsByStage
            .computeIfAbsent(new StageId(task.jobId(), load.stage()), unused -> new TreeMap<>())
            .merge(
                timeMillis,
                new Point(timeMillis, partitionCount, status.computeTotals(load)),
                Point::addPoint);
      }
    }
    pointsByStage.values().removeIf(Map::isEmpty);
  }
}
