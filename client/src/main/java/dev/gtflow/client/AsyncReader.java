package dev.gtflow.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.EncodedChunk;
import dev.gtflow.protocol.read.FindOffset;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.read.SinkChunk;
import dev.gtflow.protocol.route.JobRoutes;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The non-blocking reader. It fetches all partitions of a sink in parallel, at most one response
 * ahead in each, so a consumer that stops costs the cluster nothing. Generations are read one after
 * another, which keeps each key's records in order across a repartitioning. Main loop only.
 */
public final class AsyncReader {
  private static final int POLL_MILLIS = 5_000;
  private static final int PREFETCH_BYTES = 8 << 20;

  /** Each response doubles it, so a reader of one page does not fetch much more than that. */
  private static final int INITIAL_FETCH_BYTES = 256 << 10;

  private static final int SMALL_PREFETCH_BYTES = 192 << 10;
  private static final int MAX_BULK_FETCH_COUNT = 8;
  private static final long POLL_PERIOD_NANOS_PER_NODE = 250_000;
  private static final long MAX_POLL_PERIOD_NANOS = MILLISECONDS.toNanos(150);
  private static final long UNKNOWN_END = Long.MAX_VALUE;

  private static final class Partition {
    final TaskId task;
    final Deque<EncodedChunk> chunks = new ArrayDeque<>();
    long endOffset = UNKNOWN_END;
    long committedOffset;
    boolean hasResponded;
    int fetchBytes = INITIAL_FETCH_BYTES;
    CompletableFuture<?> call = CompletableFuture.completedFuture(null);

    Partition(TaskId task) {
      this.task = task;
    }
  }

  private final EventLoop loop;
  private final RouteWatcher routes;
  private final String sinkName;

  private final Runnable lagListener;
  private final Cancellable subscription;
  private final CompletableFuture<Void> opened = new CompletableFuture<>();
  private final Map<TaskId, Long> offsets = new HashMap<>();

  private final Set<Partition> unfinishedPartitions = new LinkedHashSet<>();
  private final Deque<Partition> readyPartitions = new ArrayDeque<>();

  // Partitions that lag take turns to fetch whole blocks, which bounds memory.
  private final Set<Partition> bulkPartitions = new HashSet<>();
  private final Deque<Partition> laggingPartitions = new ArrayDeque<>();

  /**
   * Where the later partitions at {@link ReadRequest#EARLIEST} began before the first batch was
   * read.
   */
  private final Map<TaskId, Long> firstStoredOffsets = new HashMap<>();

  private JobEndpoints.@Nullable Endpoint sink;
  private PartitionSelection selection = PartitionSelection.ALL;
  private ReaderOptions options;
  private ReadHistory history;
  private CompletableFuture<?> cursorLookup = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> offsetLookup = CompletableFuture.completedFuture(null);
  private @Nullable SinkConversion conversion;
  private int generationIndex;
  private boolean isBulkAllowed;
  private boolean mayFirstRequestWait = true;
  private boolean hasReturnedRecords;
  private @Nullable CompletableFuture<Void> waiter;
  private @Nullable RequestException failure;

  public AsyncReader(
      ClusterConnection connection, String jobName, String sinkName, ReaderOptions options) {
    this(connection, jobName, sinkName, options, () -> {});
    isBulkAllowed = true;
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
    options.cursor().ifPresent(cursor -> offsets.putAll(cursor.offsets()));

    loop = connection.getLoop();
    routes = connection.watchRoutes(jobName);
    subscription = routes.addListener(this::followRoutes);
    loop.execute(this::followRoutes);
  }

  /** Returns a future that completes when the sink has been found. */
  public CompletableFuture<Void> whenOpen() {
    return opened;
  }

  /** Returns the next batch, or empty at the end. Call it again only after it has completed. */
  public CompletableFuture<Optional<SinkBatch>> readNext() {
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
    if (failure != null) {
      throw failure;
    }
    Partition partition = readyPartitions.poll();
    if (partition == null) {
      return Optional.empty();
    }
    SinkChunk chunk = partition.chunks.remove().decode();
    offsets.put(partition.task, chunk.getEndOffset());
    if (!hasReturnedRecords) {
      hasReturnedRecords = true;
      // These keys continue in later generations, where deleted records would now be a gap.
      listUnstartedSuccessors(partition)
          .forEach(task -> offsets.put(task, firstStoredOffsets.getOrDefault(task, 0L)));
    }
    continuePartition(partition);
    return Optional.of(
        requireNonNull(conversion)
            .createBatch(partition.task, chunk)
            .withLegacyEndOffset(history.findLegacyEndOffset(partition.task)));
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
    Map<TaskId, Long> positions = new HashMap<>(offsets);
    for (SinkBatch batch : batches) {
      positions.merge(
          new TaskId(routes.getJobId(), batch.groupId(), batch.partition()),
          batch.firstOffset(),
          Math::min);
    }
    Map<TaskId, Integer> historyIds = history.collectHistoryIds(positions);
    // An id would mark a later generation as begun.
    int firstGroupId =
        batches.stream().mapToInt(SinkBatch::groupId).min().orElse(Integer.MAX_VALUE);
    historyIds.keySet().removeIf(task -> task.groupId() > firstGroupId);
    Cursor current =
        new Cursor(
            routes.getClusterId(),
            routes.getJobId(),
            sinkName,
            positions,
            historyIds,
            selection.startGroupId(),
            selection.rangeGroupId(),
            selection.firstGroupId());
    return sink == null ? options.cursor().orElse(current) : current;
  }

  /** Returns whether stored records may lie ahead that the reader has not fetched yet. */
  public boolean isCatchingUp() {
    return sink == null
        || generationIndex < sink.generations().size() - 1
        || unfinishedPartitions.stream()
            .anyMatch(partition -> getOffset(partition) < partition.committedOffset);
  }

  /** Makes a partition without new records respond at once to a follower's first request. */
  public void disableFirstRequestWait() {
    mayFirstRequestWait = false;
  }

  public boolean haveAllPartitionsResponded() {
    return unfinishedPartitions.stream().allMatch(partition -> partition.hasResponded);
  }

  public void allowBulkFetches() {
    isBulkAllowed = true;
    startBulkFetches();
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
        history.checkPartitions(current);
        if (sink == null) {
          selection = PartitionSelection.create(options.partitions(), options.cursor(), current);
        }
        selection.checkNumbers(current);
        // End offsets that were confirmed before a repartitioning are not final.
        sink = current;
        conversion = new SinkConversion(current.schema(), routes.listSchemaChanges(sinkName));
        if (offsets.isEmpty()) {
          startAtOldestRecords(current);
        }
        startGeneration();
        opened.complete(null);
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
          offsets.clear();
          offsets.putAll(cursor.offsets());
          loop.execute(this::followRoutes);
        });
  }

  /** Partitions that are created later start at offset 0, so deleted records are reported. */
  private void startAtOldestRecords(JobEndpoints.Endpoint endpoint) {
    for (JobEndpoints.Generation generation : endpoint.generations()) {
      routes
          .listTasks(generation.groupId())
          .forEach(task -> offsets.put(task, ReadRequest.EARLIEST));
    }
  }

  private long getOffset(Partition partition) {
    return offsets.getOrDefault(partition.task, 0L);
  }

  private void startGeneration() {
    cancelFetches();
    if (!isAtEnd()) {
      try {
        List<TaskId> tasks = listSelectedTasks(getGeneration().groupId());
        selection.checkRanges(routes, requireNonNull(sink), tasks);
        tasks.forEach(task -> unfinishedPartitions.add(new Partition(task)));
      } catch (RequestException e) {
        stop(e);
        return;
      }
      if (unfinishedPartitions.isEmpty() && !isFollowingGeneration()) {
        generationIndex++;
        startGeneration();
        return;
      }
      unfinishedPartitions.forEach(this::fetchRecords);
    }
  }

  private List<TaskId> listSelectedTasks(int groupId) {
    return selection.listTasks(routes, requireNonNull(sink), groupId);
  }

  private JobEndpoints.Generation getGeneration() {
    return requireNonNull(sink).generations().get(generationIndex);
  }

  private boolean isFollowingGeneration() {
    return options.isFollowing()
        && getGeneration().equals(requireNonNull(sink).getCurrentGeneration());
  }

  private List<TaskId> listUnstartedSuccessors(Partition partition) {
    return offsets.entrySet().stream()
        .filter(entry -> entry.getValue() == ReadRequest.EARLIEST)
        .map(Map.Entry::getKey)
        .filter(task -> task.groupId() > partition.task.groupId())
        .sorted()
        .toList();
  }

  /**
   * Before the first batch, finds what later generations have deleted already, which is no gap. The
   * generation is then fetched again, since its records may have been deleted meanwhile.
   *
   * @return whether a lookup has begun
   */
  private boolean lookUpFirstOffsets(Partition partition) {
    List<TaskId> tasks =
        listUnstartedSuccessors(partition).stream()
            .filter(task -> !firstStoredOffsets.containsKey(task))
            .collect(Collectors.groupingBy(TaskId::groupId, TreeMap::new, Collectors.toSet()))
            .entrySet()
            .stream()
            .flatMap(
                group ->
                    listSelectedTasks(group.getKey()).stream().filter(group.getValue()::contains))
            .toList();
    if (tasks.isEmpty()) {
      return false;
    }
    cancelFetches();
    CompletableFuture<Map<TaskId, FindOffset.Response>> lookup =
        TaskCall.startAll(
            routes,
            tasks,
            task -> new FindOffset(task, sinkName, FindOffset.FIRST_STORED),
            FindOffset.Response.class);
    offsetLookup = lookup;
    Futures.onCompletion(
        lookup,
        (responses, cause) -> {
          if (cause == null) {
            responses.forEach(
                (task, response) -> firstStoredOffsets.put(task, Math.max(0, response.offset())));
            startGeneration();
          } else if (!lookup.isCancelled()) {
            stop(RequestException.from(cause));
          }
        });
    return true;
  }

  private void continuePartition(Partition partition) {
    if (!partition.chunks.isEmpty()) {
      readyPartitions.add(partition);
      return;
    }
    bulkPartitions.remove(partition);
    long offset = Math.max(0, getOffset(partition));
    if (offset >= partition.endOffset) {
      unfinishedPartitions.remove(partition);
    } else if (offset < partition.committedOffset) {
      laggingPartitions.add(partition);
    } else {
      scheduleFetch(partition);
    }
    if (unfinishedPartitions.isEmpty()) {
      generationIndex++;
      startGeneration();
    } else if (isBulkAllowed) {
      startBulkFetches();
    } else if (!laggingPartitions.isEmpty()) {
      lagListener.run();
    }
  }

  private void startBulkFetches() {
    while (!laggingPartitions.isEmpty() && bulkPartitions.size() < MAX_BULK_FETCH_COUNT) {
      bulkPartitions.add(laggingPartitions.element());
      fetchRecords(laggingPartitions.remove());
    }
  }

  /**
   * A partition that has caught up polls again at its node's next slot, which all readers of this
   * process share, so that their requests take one socket write. Slots are further apart in larger
   * clusters, and staggered among the nodes.
   */
  private void scheduleFetch(Partition partition) {
    JobRoutes.Owner owner = requireNonNull(routes.findOwner(partition.task));
    long periodNanos =
        Math.min(routes.getNodeCount() * POLL_PERIOD_NANOS_PER_NODE, MAX_POLL_PERIOD_NANOS);
    long phaseNanos = owner.address().hashCode() * POLL_PERIOD_NANOS_PER_NODE;
    loop.schedule(
        Math.floorMod(phaseNanos - loop.nowNanos(), periodNanos),
        () -> {
          if (unfinishedPartitions.contains(partition)) {
            fetchRecords(partition);
          }
        });
  }

  private void fetchRecords(Partition partition) {
    boolean isFollowing = isFollowingGeneration();
    int partitionCount = getGeneration().partitionCount();
    boolean isBulk =
        (isBulkAllowed && partitionCount <= MAX_BULK_FETCH_COUNT)
            || bulkPartitions.contains(partition);
    int shareCount = isBulk ? Math.min(partitionCount, MAX_BULK_FETCH_COUNT) : partitionCount;
    boolean mayWait =
        isFollowing
            && getOffset(partition) != ReadRequest.EARLIEST
            && (mayFirstRequestWait || partition.hasResponded);
    ReadRequest request =
        new ReadRequest(
            partition.task,
            sinkName,
            getOffset(partition),
            history.findHistoryId(partition.task, getOffset(partition)),
            Math.min(
                partition.fetchBytes,
                (isBulkAllowed ? PREFETCH_BYTES : SMALL_PREFETCH_BYTES) / shareCount),
            !isBulk,
            mayWait ? POLL_MILLIS : 0,
            !isFollowing && partition.endOffset == UNKNOWN_END);
    CompletableFuture<ReadRequest.Response> call =
        TaskCall.start(
            routes, partition.task, request, ReadRequest.Response.class, request.waitMillis());
    partition.call = call;
    call.whenComplete(
        (response, cause) ->
            loop.execute(() -> handleResponse(partition, request, response, cause)));
  }

  private void handleResponse(
      Partition partition,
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
      history.addResponse(partition.task, response);
    } catch (RequestException e) {
      stop(e);
      return;
    }
    if (!hasReturnedRecords && !response.chunks().isEmpty() && lookUpFirstOffsets(partition)) {
      return;
    }
    partition.hasResponded = true;
    partition.committedOffset = response.endOffset();
    if (request.confirmsEnd()) {
      partition.endOffset = response.endOffset();
    }
    partition.chunks.addAll(response.chunks());
    if (!partition.chunks.isEmpty()) {
      partition.fetchBytes = Math.min(2 * partition.fetchBytes, PREFETCH_BYTES);
      offsets.replace(
          partition.task, ReadRequest.EARLIEST, partition.chunks.element().firstOffset());
    } else if (!request.isSizeStrict() || response.endOffset() == 0) {
      offsets.replace(partition.task, ReadRequest.EARLIEST, response.endOffset());
    }
    continuePartition(partition);
    wakeWaiter();
  }

  private boolean isReadable() {
    return failure != null || !readyPartitions.isEmpty() || isAtEnd();
  }

  private void wakeWaiter() {
    if (waiter != null && isReadable()) {
      waiter.complete(null);
    }
  }

  private void cancelFetches() {
    offsetLookup.cancel(false);
    unfinishedPartitions.forEach(partition -> partition.call.cancel(false));
    unfinishedPartitions.clear();
    readyPartitions.clear();
    bulkPartitions.clear();
    laggingPartitions.clear();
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
