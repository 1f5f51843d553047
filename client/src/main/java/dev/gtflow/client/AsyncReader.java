package dev.gtflow.client;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.EncodedChunk;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The non-blocking reader. It fetches all partitions of a sink in parallel, at most one response
 * ahead in each, so a consumer that stops costs the cluster nothing. Parents are read before their
 * children, and generations one after another, which keeps each key's records in order. Main loop
 * only.
 */
public final class AsyncReader {

  private final EventLoop loop;
  private final RouteWatcher routes;
  private final String sinkName;

  private final Runnable lagListener;
  private final Cancellable subscription;
  private final CompletableFuture<Void> opened = new CompletableFuture<>();

  private final Set<PartitionFetch> unfinishedPartitions = new LinkedHashSet<>();
  private final Deque<PartitionFetch> readyPartitions = new ArrayDeque<>();

  /** The generation's partitions that have ended for good, and were read to that end. */
  private final Set<TaskId> finishedTasks = new HashSet<>();

  /** Those that a reader that does not follow has read to an end that was not final. */
  private final Map<TaskId, HashRange> abandonedRanges = new HashMap<>();

  final FetchBudget budget = new FetchBudget();
  ReadHooks hooks = ReadHooks.NONE;

  /** The partitions whose first chunk the gate has refused. */
  private final Set<PartitionFetch> heldPartitions = new LinkedHashSet<>();

  private final FirstOffsets firstOffsets;

  JobEndpoints.@Nullable Endpoint sink;
  private PartitionSelection selection = PartitionSelection.ALL;
  private ReadGate gate = ReadGate.OPEN;
  private ReaderOptions options;
  private ReadPositions positions;
  ReadHistory history;
  private CompletableFuture<?> cursorLookup = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> offsetLookup = CompletableFuture.completedFuture(null);
  @Nullable SinkConversion conversion;
  int generationIndex;
  private long scannedRevision;
  private boolean mayFirstRequestWait = true;
  private boolean hasReturnedRecords;
  private boolean mayCompact;
  private @Nullable CompletableFuture<Void> waiter;
  private @Nullable RequestException failure;

  public AsyncReader(
      ClusterConnection connection, String jobName, String sinkName, ReaderOptions options) {
    this(connection, jobName, sinkName, options, () -> {});
    budget.allowBulkFetches();
  }

  /**
   * Creates a reader that fetches only small responses until {@link #allowBulkFetches}.
   *
   * @param lagListener runs whenever those do not suffice
   */
  public AsyncReader(
      ClusterConnection connection,
      String jobName,
      String sinkName,
      ReaderOptions options,
      Runnable lagListener) {
    this.lagListener = lagListener;
    this.sinkName = sinkName;
    this.options = options;
    history = new ReadHistory(options.cursor());
    loop = connection.getLoop();
    routes = connection.watchRoutes(jobName);
    positions = new ReadPositions(routes, sinkName, options.cursor());
    firstOffsets = new FirstOffsets(routes, sinkName);
    subscription = routes.addListener(this::followRoutes);
    loop.execute(this::followRoutes);
  }

  /** Returns a future that completes when the sink has been found. */
  public CompletableFuture<Void> whenOpen() {
    return opened;
  }

  /** Returns the next batch, or empty at the end. Call it again only after it has completed. */
  public CompletableFuture<Optional<SinkBatch>> readNext() {
    compactPositions();
    return whenReadable().thenApply(unused -> pollBatch());
  }

  /** Returns a future that completes when there is a batch, the end or a failure to report. */
  public CompletableFuture<Void> whenReadable() {
    if (isReadable()) {
      return CompletableFuture.completedFuture(null);
    }
    if (waiter == null || waiter.isDone()) {
      waiter = new CompletableFuture<>();
    }
    return waiter;
  }

  /** Returns a fetched batch and moves the cursor past it, or throws the reader's failure. */
  public Optional<SinkBatch> pollBatch() {
    return pollChunk(
        (partition, chunk) ->
            requireNonNull(conversion)
                .createBatch(partition.task, chunk.decode())
                .withInitialPartition(partition.initialPartition)
                .removeRecords(partition.foreignRecords)
                .withLegacyEndOffset(history.findLegacyEndOffset(partition.task)));
  }

  /** Calls {@code converter} while the cursor is just after the chunk. */
  <T> Optional<T> pollChunk(BiFunction<PartitionFetch, EncodedChunk, T> converter) {
    if (failure != null) {
      throw failure;
    }
    PartitionFetch partition = readyPartitions.poll();
    if (partition == null) {
      return Optional.empty();
    }
    T result = converter.apply(partition, takeChunk(partition));
    continuePartition(partition);
    return Optional.of(result);
  }

  private EncodedChunk takeChunk(PartitionFetch partition) {
    EncodedChunk chunk = partition.chunks.remove();
    positions.offsets.put(partition.task, chunk.getEndOffset());
    if (!hasReturnedRecords) {
      hasReturnedRecords = true;
      firstOffsets.applyOffsets(positions, partition.task.groupId());
    }
    return chunk;
  }

  public void setGate(ReadGate newGate) {
    gate = newGate;
  }

  /** Asks the gate again about the records that it has refused. */
  public void retryHeldRecords() {
    for (PartitionFetch partition : List.copyOf(heldPartitions)) {
      if (heldPartitions.remove(partition)) {
        continuePartition(partition);
      }
    }
    wakeWaiter();
  }

  /** Forgets finished partitions. {@link #getCursorBefore} then takes only later batches. */
  void compactPositions() {
    if (mayCompact && failure == null) {
      mayCompact = false;
      positions =
          positions.compact(history.collectHistoryIds(positions.offsets)::containsKey, selection);
      history.retainTasks(positions.offsets.keySet());
    }
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Returns whether a reader that does not follow has returned its last batch. */
  public boolean isAtEnd() {
    return sink != null && generationIndex == sink.generations().size();
  }

  /** Returns the position after the batches returned so far. */
  public Cursor getCursor() {
    return getCursorBefore(List.of());
  }

  /** Returns the position before {@code batches}, which are the last ones returned. */
  public Cursor getCursorBefore(Collection<SinkBatch> batches) {
    if (sink == null && options.cursor().isPresent()) {
      return options.cursor().get();
    }
    // An id would mark a later generation as begun.
    int lastGroupId = batches.stream().mapToInt(SinkBatch::groupId).min().orElse(Integer.MAX_VALUE);
    return createCursor(positions.rewindTo(batches), lastGroupId, selection);
  }

  private Cursor createCursor(ReadPositions current, int lastGroupId, PartitionSelection selected) {
    Map<TaskId, Integer> historyIds = history.collectHistoryIds(current.offsets);
    historyIds.keySet().removeIf(task -> task.groupId() > lastGroupId);
    return current.compact(historyIds::containsKey, selected).toCursor(historyIds, selected);
  }

  /** Returns whether stored records may lie ahead that the reader has not fetched yet. */
  public boolean isCatchingUp() {
    return sink == null
        || generationIndex < sink.generations().size() - 1
        || isAwaitingRoutes()
        || unfinishedPartitions.stream()
            .anyMatch(
                partition ->
                    getOffset(partition) < partition.committedOffset || !isRouted(partition.task));
  }

  /** Makes a partition without new records respond at once to a follower's first request. */
  public void disableFirstRequestWait() {
    mayFirstRequestWait = false;
  }

  public boolean haveAllPartitionsResponded() {
    return unfinishedPartitions.stream().allMatch(partition -> partition.hasResponded);
  }

  public void allowBulkFetches() {
    budget.allowBulkFetches();
    budget.startTurns(this::fetchRecords);
  }

  public void close() {
    stop(new RequestException("reader_closed", "the reader is closed"));
  }

  private void followRoutes() {
    if (failure != null
        || !routes.isEndpointResolved(sinkName)
        || isAtEnd()
        || !cursorLookup.isDone()) {
      return;
    }
    try {
      JobEndpoints.Endpoint current = routes.getSink(sinkName);
      if (sink != null && !sink.generations().get(0).equals(current.generations().get(0))) {
        throw new RequestException(
            ReadRequest.UNKNOWN_SINK, "sink \"" + sinkName + "\" was removed and added again");
      }
      Optional<CompletableFuture<Cursor>> translation =
          options
              .cursor()
              .flatMap(cursor -> RestoredCursors.startTranslation(routes, sinkName, cursor));
      if (translation.isPresent()) {
        startAfterLookup(translation.get());
        return;
      }
      options
          .cursor()
          .filter(cursor -> !cursor.offsets().isEmpty())
          .ifPresent(
              cursor -> cursor.checkSink(routes.getClusterId(), routes.getJobId(), sinkName));
      if (!current.equals(sink)) {
        history.checkPartitions(routes, current);
        if (sink == null) {
          selection = PartitionSelection.create(routes, options, current);
        }
        selection.checkNumbers(routes, current);
        // End offsets that were confirmed before a repartitioning are not final.
        sink = current;
        conversion = new SinkConversion(current.schema(), routes.listSchemaChanges(sinkName));
        if (positions.offsets.isEmpty()) {
          positions.startAtOldestRecords(current);
        }
        startGeneration();
        opened.complete(null);
        wakeWaiter();
      } else if (offsetLookup.isDone()
          && routes.getLayout(getGeneration().groupId()).revision() != scannedRevision) {
        startReadyPartitions();
        wakeWaiter();
      }
    } catch (RequestException e) {
      stop(e);
    }
  }

  private void startAfterLookup(CompletableFuture<Cursor> lookup) {
    cursorLookup = lookup;
    lookup.whenComplete(
        (cursor, cause) -> {
          if (cause != null) {
            stop(RequestException.from(cause));
            return;
          }
          options = options.withCursor(cursor);
          history = new ReadHistory(options.cursor());
          positions = new ReadPositions(routes, sinkName, options.cursor());
          loop.execute(this::followRoutes);
        });
  }

  private long getOffset(PartitionFetch partition) {
    return positions.getOffset(partition.task);
  }

  private void startGeneration() {
    cancelFetches();
    finishedTasks.clear();
    abandonedRanges.clear();
    if (!isAtEnd()) {
      startReadyPartitions();
    }
  }

  /** Follows a change of the layout or the end of a partition. */
  private void startReadyPartitions() {
    int groupId = getGeneration().groupId();
    scannedRevision = routes.getLayout(groupId).revision();
    mayCompact = true;
    finishedTasks.removeIf(routes::isDeleted);
    Map<TaskId, HashRange> unfinishedRanges = new HashMap<>(abandonedRanges);
    for (PartitionFetch partition : List.copyOf(unfinishedPartitions)) {
      if (partition.chunks.isEmpty() && routes.isDeleted(partition.task)) {
        removePartition(partition);
      } else {
        unfinishedRanges.put(partition.task, partition.range);
      }
    }
    List<PartitionFetch> started = new ArrayList<>();
    try {
      KeySelection keys = selection.selectKeys(routes, requireNonNull(sink), groupId);
      GenerationScan scan = new GenerationScan(routes, positions, keys);
      scan.scanTasks(groupId, unfinishedRanges, finishedTasks);
      scan.readyRanges.forEach(
          (task, range) -> started.add(new PartitionFetch(routes, task, range, keys)));
    } catch (RequestException e) {
      stop(e);
      return;
    }
    unfinishedPartitions.addAll(started);
    if (unfinishedPartitions.isEmpty() && !isFollowingGeneration() && !isAwaitingRoutes()) {
      generationIndex++;
      startGeneration();
    } else {
      for (PartitionFetch partition : started) {
        if (!isPassed(partition)) {
          positions.beginTask(partition.task, partition.range);
        }
        fetchRecords(partition);
      }
      budget.startTurns(this::fetchRecords);
    }
  }

  private void removePartition(PartitionFetch partition) {
    partition.call.cancel(false);
    unfinishedPartitions.remove(partition);
    budget.removePartition(partition);
  }

  /** Returns whether the start cursor has finished the partition, which is only checked. */
  private boolean isPassed(PartitionFetch partition) {
    return positions.frontier.hasPassed(partition.task, partition.range);
  }

  private boolean isRouted(TaskId task) {
    return routes.getRangeMap(task.groupId()).findEntry(task.partition()).isPresent();
  }

  /** Returns whether a partition has ended, and the routes do not show its children yet. */
  private boolean isAwaitingRoutes() {
    return !isAtEnd() && isCurrentGeneration() && finishedTasks.stream().anyMatch(this::isRouted);
  }

  private JobEndpoints.Generation getGeneration() {
    return requireNonNull(sink).generations().get(generationIndex);
  }

  private boolean isFollowingGeneration() {
    return options.isFollowing() && isCurrentGeneration();
  }

  private boolean isCurrentGeneration() {
    return getGeneration().equals(requireNonNull(sink).getCurrentGeneration());
  }

  /**
   * Before the first batch, finds what later partitions have deleted already, which is no gap. The
   * generation is then fetched again, since its records may have been deleted meanwhile.
   *
   * @return whether a lookup has begun
   */
  private boolean lookUpFirstOffsets(PartitionFetch partition) {
    List<TaskId> tasks = firstOffsets.listUnknownTasks(positions, partition.task.groupId());
    if (tasks.isEmpty()) {
      return false;
    }
    cancelFetches();
    CompletableFuture<?> lookup = firstOffsets.lookUpOffsets(tasks);
    offsetLookup = lookup;
    Futures.onCompletion(
        lookup,
        (unused, cause) -> {
          if (cause == null) {
            startGeneration();
            wakeWaiter();
          } else if (!lookup.isCancelled()) {
            stop(RequestException.from(cause));
          }
        });
    return true;
  }

  private void continuePartition(PartitionFetch partition) {
    while (!partition.chunks.isEmpty()) {
      EncodedChunk chunk = partition.chunks.element();
      if (!mayPass(partition, chunk)) {
        budget.endTurn(partition);
        budget.startTurns(this::fetchRecords);
        return;
      }
      partition.foreignRecords =
          hooks.takesWholeChunks()
              ? new BitSet()
              : partition.keys.findForeignRecords(partition.range, chunk);
      if (partition.foreignRecords.cardinality() < chunk.recordCount()) {
        readyPartitions.add(partition);
        return;
      }
      takeChunk(partition);
    }
    budget.endTurn(partition);
    long offset = Math.max(0, getOffset(partition));
    if (offset >= partition.committedOffset) {
      hooks.onEndReached(partition);
    }
    if (offset >= partition.endOffset || routes.isDeleted(partition.task)) {
      finishPartition(partition);
    } else if (offset < partition.committedOffset) {
      budget.addLaggingPartition(partition);
    } else {
      scheduleFetch(partition);
    }
    budget.startTurns(this::fetchRecords);
    if (budget.isInsufficient()) {
      lagListener.run();
    }
  }

  /** Holds the partition or stops the reader, unless the chunk is in order. */
  private boolean mayPass(PartitionFetch partition, EncodedChunk chunk) {
    boolean isIndivisible = partition.keys.isIndivisible(partition.range, chunk);
    if (isIndivisible
        && !selection.acceptsDisorder()
        && partition.keys.isCreatedAfterStart(partition.task, partition.range)) {
      // The caller gets the batches that this reader has returned before it gets the error.
      Cursor cursor = createCursor(positions, Integer.MAX_VALUE, selection.acceptDisorder());
      stop(selection.createMixedKeysError(partition.task, cursor));
      return false;
    }
    if (!gate.mayPass(partition.task, partition.range, chunk.getEndOffset(), isIndivisible)) {
      heldPartitions.add(partition);
      return false;
    }
    return true;
  }

  /** The children of a partition whose confirmed end was not final had no records at that time. */
  private void finishPartition(PartitionFetch partition) {
    unfinishedPartitions.remove(partition);
    if (partition.isFinal || !isCurrentGeneration()) {
      finishedTasks.add(partition.task);
    } else if (!routes.isDeleted(partition.task)) {
      abandonedRanges.put(partition.task, partition.range);
    }
    if (!isRouted(partition.task) || unfinishedPartitions.isEmpty()) {
      startReadyPartitions();
    }
    if (partition.isFinal && failure == null && isAwaitingRoutes()) {
      routes.refreshRoutes();
    }
  }

  private void scheduleFetch(PartitionFetch partition) {
    loop.schedule(
        partition.computePollDelayNanos(routes, loop.nowNanos()),
        () -> {
          if (unfinishedPartitions.contains(partition)) {
            fetchRecords(partition);
          }
        });
  }

  private void fetchRecords(PartitionFetch partition) {
    ReadRequest probe =
        ReadRequest.createProbe(
            partition.task,
            sinkName,
            getOffset(partition),
            history.findHistoryId(partition.task, getOffset(partition)));
    ReadRequest request =
        hooks.adaptRequest(
            partition,
            isPassed(partition)
                ? probe
                : partition.createRequest(
                    probe, budget, routes, isFollowingGeneration(), mayFirstRequestWait));
    CompletableFuture<ReadRequest.Response> call =
        TaskCall.start(
            routes, partition.task, request, ReadRequest.Response.class, request.waitMillis());
    partition.call = call;
    call.whenComplete(
        (response, cause) ->
            loop.execute(() -> handleResponse(partition, request, response, cause)));
  }

  private void handleResponse(
      PartitionFetch partition,
      ReadRequest request,
      ReadRequest.Response response,
      @Nullable Throwable cause) {
    if (!unfinishedPartitions.contains(partition)) {
      return;
    }
    if (cause != null) {
      stop(RequestException.from(cause));
      return;
    }
    try {
      if (isPassed(partition)) {
        checkPassedPartition(partition, response);
        return;
      }
      history.addResponse(partition.task, response);
    } catch (RequestException e) {
      stop(e);
      return;
    }
    if (!hasReturnedRecords && !response.chunks().isEmpty() && lookUpFirstOffsets(partition)) {
      return;
    }
    partition.addResponse(request, response, positions.offsets, FetchBudget.PREFETCH_BYTES);
    continuePartition(partition);
    wakeWaiter();
  }

  private void checkPassedPartition(PartitionFetch partition, ReadRequest.Response response) {
    ReadHistory.requireEnded(
        response, positions.offsets.getOrDefault(partition.task, Long.MAX_VALUE));
    partition.isFinal = true;
    finishPartition(partition);
    wakeWaiter();
  }

  private boolean isReadable() {
    return failure != null || !readyPartitions.isEmpty() || isAtEnd();
  }

  private void wakeWaiter() {
    hooks.onProgress();
    if (waiter != null && isReadable()) {
      waiter.complete(null);
    }
  }

  private void cancelFetches() {
    offsetLookup.cancel(false);
    unfinishedPartitions.forEach(partition -> partition.call.cancel(false));
    unfinishedPartitions.clear();
    readyPartitions.clear();
    heldPartitions.clear();
    budget.clear();
  }

  private void stop(RequestException cause) {
    if (failure == null) {
      failure = cause;
      subscription.cancel();
      cancelFetches();
      opened.completeExceptionally(cause);
      wakeWaiter();
    }
  }
}
