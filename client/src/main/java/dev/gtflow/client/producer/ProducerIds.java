package dev.gtflow.client.producer;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.backup.BookmarkRequest;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.FindUnlistedProducers;
import dev.gtflow.protocol.ingest.InheritedPositions;
import dev.gtflow.protocol.ingest.ListProducersRequest;
import dev.gtflow.protocol.ingest.ListProducersRequest.Item;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.ProducerSummary;
import dev.gtflow.protocol.ingest.RetireProducerRequest;
import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Lists, retires and reserves the producer ids of one source. Main loop only. */
public record ProducerIds(RouteWatcher routes, JobEndpoints.Endpoint source) {
  /** Returns the relay task that numbers the records of an HTTP producer. */
  public TaskId selectRelay(String producerId) {
    int partition = Math.floorMod(producerId.hashCode(), routes.getRelayCount());
    return new TaskId(routes.getJobId(), JobDefinition.RELAY_GROUP_ID, partition);
  }

  /** Returns the ids that start with {@code idPrefix} and are neither retired nor archived. */
  public CompletableFuture<List<ProducerSummary>> listProducers(String idPrefix) {
    return repeatAfterRepartition(ids -> ids.listInCurrentGeneration(idPrefix));
  }

  private CompletableFuture<List<ProducerSummary>> listInCurrentGeneration(String idPrefix) {
    Map<String, Item> summaries = new TreeMap<>();
    Set<String> currentIds = new HashSet<>();
    BiConsumer<TaskId, Item> collector =
        (task, part) -> {
          summaries.merge(part.summary().id(), part, Item::merge);
          if (!isRetired(task)) {
            currentIds.add(part.summary().id());
          }
        };
    // An anonymous id leaves no trace when it is released. An archived HTTP id leaves only its
    // reservation in an earlier generation.
    Predicate<ProducerSummary> isListed =
        summary ->
            currentIds.contains(summary.id())
                || !(summary.id().startsWith(ProducerRequest.ANONYMOUS_ID_PREFIX)
                    || (summary.usesHttp() && summary.recordCount() == 0));
    CompletableFuture<Void> listing = CompletableFuture.completedFuture(null);
    for (JobEndpoints.Generation generation : routes.listProducerGenerations(source)) {
      List<TaskId> tasks = routes.listTasks(generation.groupId());
      if (!tasks.isEmpty()) {
        listing =
            listing
                .thenCompose(
                    unused ->
                        carryOverSummaries(
                            summaries, List.copyOf(summaries.keySet()), tasks.get(0)))
                .thenCompose(unused -> listSummaries(tasks, idPrefix, collector));
      }
    }
    return listing
        .thenCompose(
            unused ->
                listSummaries(routes.listTasks(JobDefinition.RELAY_GROUP_ID), idPrefix, collector))
        .thenApply(
            unused -> summaries.values().stream().map(Item::toSummary).filter(isListed).toList());
  }

  public CompletableFuture<?> retireProducers(List<String> producerIds) {
    return repeatAfterRepartition(ids -> ids.retireInCurrentGeneration(producerIds));
  }

  /**
   * Runs {@code action}, and again whenever the source gets other tasks before it has ended, since
   * replaced tasks refuse changes for good. Cancelling the result cancels the action.
   */
  public <T> CompletableFuture<T> repeatAfterRepartition(
      Function<ProducerIds, CompletableFuture<T>> action) {
    CompletableFuture<T> result = new CompletableFuture<>();
    startAttempt(action, result);
    return result;
  }

  private <T> void startAttempt(
      Function<ProducerIds, CompletableFuture<T>> action, CompletableFuture<T> result) {
    CompletableFuture<T> attempt = action.apply(this);
    long mapVersion = getRangeMapVersion();
    CompletableFuture<?> replacement =
        routes.whenSatisfied(() -> isGenerationReplaced() || getRangeMapVersion() != mapVersion);
    Futures.onCompletion(
        CompletableFuture.anyOf(attempt, replacement, result),
        (unused, cause) -> {
          boolean isFinished = attempt.isDone() || result.isDone();
          attempt.cancel(false);
          replacement.cancel(false);
          if (cause != null) {
            result.completeExceptionally(cause);
          } else if (isFinished) {
            Futures.onCompletion(attempt, (value, failure) -> result.complete(value));
          } else {
            new ProducerIds(routes, routes.getSource(source.name())).startAttempt(action, result);
          }
        });
  }

  private long getRangeMapVersion() {
    return routes.getRangeMap(source.getCurrentGeneration().groupId()).version();
  }

  private boolean isGenerationReplaced() {
    try {
      return !routes.getSource(source.name()).generations().equals(source.generations());
    } catch (RequestException e) {
      // The job or the source is gone, which the calls report.
      return false;
    }
  }

  private CompletableFuture<?> retireInCurrentGeneration(List<String> producerIds) {
    Map<TaskId, List<String>> idsByTask =
        new TreeMap<>(producerIds.stream().collect(Collectors.groupingBy(this::selectRelay)));
    routes
        .listTasks(source.getCurrentGeneration().groupId())
        .forEach(task -> idsByTask.put(task, producerIds));
    return TaskCall.startAll(
        routes,
        List.copyOf(idsByTask.keySet()),
        task -> new RetireProducerRequest(getPartition(task), requireNonNull(idsByTask.get(task))),
        RetireProducerRequest.Response.class);
  }

  /** See {@link BookmarkRequest}. */
  public CompletableFuture<Optional<String>> exchangeBookmark(
      String producerId, Optional<String> bookmark) {
    return repeatAfterRepartition(ids -> ids.callBookmarkTask(producerId, bookmark))
        .thenApply(BookmarkRequest.Response::bookmark);
  }

  /** The bookmarks are at hash 0 of the oldest generation that has producers' positions. */
  private CompletableFuture<BookmarkRequest.Response> callBookmarkTask(
      String producerId, Optional<String> bookmark) {
    TaskId task = routes.listTasks(routes.listProducerGenerations(source).get(0).groupId()).get(0);
    return TaskCall.start(
        routes,
        task,
        new BookmarkRequest(getPartition(task), producerId, bookmark),
        BookmarkRequest.Response.class,
        0);
  }

  /** Returns what the partitions of format level 3 or lower have stored of {@code producerId}. */
  public CompletableFuture<List<InheritedPositions.Counted>> fetchCountedPositions(
      String producerId) {
    return callTasks(listAllTasks(), producerId, ProducerRequest.Action.PROBE)
        .thenApply(
            probes ->
                probes.values().stream()
                    .flatMap(probe -> probe.inherited().counted().stream())
                    .distinct()
                    .toList());
  }

  /** Fails if any partition knows the id as retired or as that of a client library's producer. */
  public CompletableFuture<Map<TaskId, ProducerRequest.Response>> probeForHttp(String producerId) {
    return callTasks(listAllTasks(), producerId, ProducerRequest.Action.PROBE_FOR_HTTP);
  }

  /** Marks the id at one partition that is not suspended, which every claim's probe reaches. */
  public CompletableFuture<?> reserveForHttp(
      String producerId, Map<TaskId, ProducerRequest.Response> probes) {
    TaskId task =
        probes.entrySet().stream()
            .filter(probe -> !isRetired(probe.getKey()))
            .min(Comparator.comparing(probe -> probe.getValue().isSuspended()))
            .orElseThrow()
            .getKey();
    return callTasks(List.of(task), producerId, ProducerRequest.Action.RESERVE_FOR_HTTP);
  }

  private CompletableFuture<Map<TaskId, ProducerRequest.Response>> callTasks(
      List<TaskId> tasks, String producerId, ProducerRequest.Action action) {
    return TaskCall.startAll(
        routes,
        tasks,
        task -> new ProducerRequest(getPartition(task), producerId, action, 0, 0),
        ProducerRequest.Response.class);
  }

  private CompletableFuture<Void> listSummaries(
      List<TaskId> tasks, String idPrefix, BiConsumer<TaskId, Item> collector) {
    return CompletableFuture.allOf(
        tasks.stream()
            .map(
                task ->
                    listPages(
                        new ListProducersRequest(getPartition(task), idPrefix, ""),
                        part -> collector.accept(task, part)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /**
   * A generation of format level 3 keeps its frozen tables, so {@code successor} knows what became
   * of its ids.
   */
  private CompletableFuture<Void> carryOverSummaries(
      Map<String, Item> summaries, List<String> ids, TaskId successor) {
    if (ids.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    List<String> page = ids.subList(0, Math.min(ids.size(), ListProducersRequest.PAGE_SIZE));
    return TaskCall.start(
            routes,
            successor,
            new FindUnlistedProducers(getPartition(successor), page),
            FindUnlistedProducers.Response.class,
            0)
        .thenCompose(
            response -> {
              response.producerIds().forEach(summaries::remove);
              for (String id : page) {
                summaries.computeIfPresent(
                    id, (key, summary) -> summary.addIdleMinutes(response.uptimeMinutes()));
              }
              return carryOverSummaries(summaries, ids.subList(page.size(), ids.size()), successor);
            });
  }

  private CompletableFuture<Void> listPages(ListProducersRequest request, Consumer<Item> consumer) {
    return TaskCall.start(
            routes, request.partition().task(), request, ListProducersRequest.Response.class, 0)
        .thenCompose(
            response -> {
              List<Item> page = response.producers();
              page.forEach(consumer);
              return page.size() < ListProducersRequest.PAGE_SIZE
                  ? CompletableFuture.completedFuture(null)
                  : listPages(
                      new ListProducersRequest(
                          request.partition(),
                          request.idPrefix(),
                          page.get(page.size() - 1).summary().id()),
                      consumer);
            });
  }

  List<TaskId> listAllTasks() {
    return routes.listProducerGenerations(source).stream()
        .flatMap(generation -> routes.listTasks(generation.groupId()).stream())
        .toList();
  }

  private boolean isRetired(TaskId task) {
    return source.hasGroup(task.groupId())
        && task.groupId() != source.getCurrentGeneration().groupId();
  }

  private SourcePartition getPartition(TaskId task) {
    return new SourcePartition(task, source.name());
  }
}
