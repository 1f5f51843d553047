package dev.gtflow.runtime.query;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.query.ReadKeys;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.run.read.BackgroundReads;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.DurableReader;
import dev.gtflow.runtime.state.KeyedStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/** Answers the queries of one task in short turns. It exists only while the task is queried. */
final class QueryExecutor {
  private static final long TURN_NANOS = MICROSECONDS.toNanos(500);

  /** Also the number of pages that one load may have to keep in memory. */
  private static final int KEYS_PER_STEP = 32;

  /** Also ends a turn where time stands still, as in a simulation. */
  private static final int MAX_STEPS_PER_TURN = 32;

  /** A collection of more pages than the cache of recent ones would never be complete. */
  private static final int MAX_BACKGROUND_ATTEMPT_COUNT = 8;

  /** A load does not end if a merge replaces its run. */
  private static final long LOAD_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

  private static final long MAX_QUEUE_NANOS = SECONDS.toNanos(1);
  private static final long MAX_NODE_IMAGE_BYTES = 16 << 20;
  private static final int MAX_READER_COUNT = 64;

  private record Subject(String stageName, List<String> stateNames) {}

  /** Some keys of a query, and the action that supplies the pages that they have missed. */
  private record Step(
      PendingQuery query,
      StageReader reader,
      List<Integer> keyIndexes,
      int attemptCount,
      Runnable addPages) {}

  private final TaskSpec spec;
  private final EventLoop loop;
  private final JobGraph graph;
  private final KeyedStore store;
  private final DurableReader durableReader;
  private final Map<Subject, StageReader> readers = new HashMap<>();
  private final Set<PendingQuery> queries = new LinkedHashSet<>();
  private final Deque<Step> steps = new ArrayDeque<>();

  /** Other threads add the steps whose pages have arrived. */
  private final Queue<Step> loadedSteps = new ConcurrentLinkedQueue<>();

  private long checkedSectionCount;

  QueryExecutor(TaskSpec spec, EventLoop loop, JobGraph graph, KeyedStore store) {
    this.spec = spec;
    this.loop = loop;
    this.graph = graph;
    this.store = store;
    durableReader = new DurableReader(store);
  }

  /** Fails the unanswered queries with {@code cause}, and stops saving earlier versions. */
  void close(RequestException cause) {
    durableReader.close();
    queries.forEach(query -> query.response.completeExceptionally(cause));
  }

  boolean hasQueries() {
    return !queries.isEmpty();
  }

  boolean hasReadySteps() {
    return !steps.isEmpty() || !loadedSteps.isEmpty();
  }

  void addQuery(PendingQuery query) {
    StageReader reader;
    try {
      reader = getReader(query.request);
      checkKeys(query.request);
    } catch (RequestException e) {
      query.response.completeExceptionally(e);
      return;
    }
    queries.add(query);
    List<Integer> indexes = IntStream.range(0, query.request.keys().size()).boxed().toList();
    for (int start = 0; start < indexes.size(); start += KEYS_PER_STEP) {
      int end = Math.min(indexes.size(), start + KEYS_PER_STEP);
      steps.add(new Step(query, reader, indexes.subList(start, end), 0, () -> {}));
    }
  }

  void runTurn() {
    long durableCount = store.getLog().getDurableSectionCount();
    if (durableCount > checkedSectionCount) {
      checkedSectionCount = durableCount;
      queries.removeIf(query -> query.hasAllResults() && query.tryComplete(durableCount));
    }
    long endNanos = loop.nowNanos() + TURN_NANOS;
    for (int count = 0; count < MAX_STEPS_PER_TURN && hasReadySteps(); count++) {
      runStep(loadedSteps.isEmpty() ? steps.remove() : loadedSteps.remove(), endNanos);
      if (loop.nowNanos() >= endNanos) {
        break;
      }
    }
  }

  private void runStep(Step step, long endNanos) {
    PendingQuery query = step.query;
    if (query.response.isDone() || tryRefuseQuery(step)) {
      queries.remove(query);
      return;
    }
    BackgroundReads reads = store.getBackgroundReads();
    // The pages that records have missed belong to their own batch.
    reads.startReads();
    step.addPages.run();
    List<Integer> missedIndexes = new ArrayList<>();
    int doneCount = 0;
    do {
      int keyIndex = step.keyIndexes.get(doneCount++);
      if (!tryAnswerKey(step, keyIndex)) {
        missedIndexes.add(keyIndex);
      }
    } while (doneCount < step.keyIndexes.size()
        && (step.attemptCount > 0 || loop.nowNanos() < endNanos));
    if (doneCount < step.keyIndexes.size()) {
      List<Integer> rest = step.keyIndexes.subList(doneCount, step.keyIndexes.size());
      steps.addFirst(new Step(query, step.reader, rest, 0, () -> {}));
    }
    if (!missedIndexes.isEmpty()) {
      retryAfterLoad(step, missedIndexes, reads.loadMissedPages());
    } else if (query.hasAllResults()
        && query.tryComplete(store.getLog().getDurableSectionCount())) {
      queries.remove(query);
    }
  }

  private boolean tryRefuseQuery(Step step) {
    PendingQuery query = step.query;
    boolean isLate =
        step.attemptCount == 0 && loop.nowNanos() - query.arrivalNanos > MAX_QUEUE_NANOS;
    if (!isLate && query.getNodeImageBytes() <= MAX_NODE_IMAGE_BYTES) {
      return false;
    }
    String cause =
        isLate
            ? "has not started a query within 1 s"
            : "is on a node with over " + MAX_NODE_IMAGE_BYTES + " bytes of unsent state";
    query.response.completeExceptionally(
        new RequestException(ReadKeys.OVERLOADED, "task " + spec.id() + " " + cause));
    return true;
  }

  /** Returns false if the key needs pages that are not in memory. */
  private boolean tryAnswerKey(Step step, int keyIndex) {
    PendingQuery query = step.query;
    if (!spec.isCheckpointed()) {
      query.setAnswer(keyIndex, step.reader.createEmptyAnswer());
      return true;
    } else if (query.isFull()) {
      query.setAnswer(keyIndex, new StageReader.Answer(StageReader.DEFERRED, 0));
      return true;
    }
    Bytes key = query.request.keys().get(keyIndex);
    boolean mayWait = query.request.mayWait();
    List<StageReader.Answer> answers = new ArrayList<>(1);
    Runnable read = () -> answers.add(step.reader.readKey(key, mayWait));
    if (step.attemptCount >= MAX_BACKGROUND_ATTEMPT_COUNT) {
      read.run();
    } else if (!store.getBackgroundReads().tryRun(read)) {
      return false;
    }
    boolean needsExposure = mayWait && answers.get(0).result().equals(StageReader.DEFERRED);
    query.setAnswer(keyIndex, needsExposure ? step.reader.exposeAndReadKey(key) : answers.get(0));
    return true;
  }

  private void retryAfterLoad(Step step, List<Integer> indexes, CompletableFuture<Runnable> load) {
    CompletableFuture<Runnable> ended = new CompletableFuture<>();
    Cancellable timeout = loop.schedule(LOAD_TIMEOUT_NANOS, () -> ended.complete(() -> {}));
    Futures.onCompletion(
        load, (addPages, cause) -> ended.complete(cause == null ? addPages : () -> {}));
    Futures.reportFailure(
        ended.thenAccept(
            addPages -> {
              loadedSteps.add(
                  new Step(step.query, step.reader, indexes, step.attemptCount + 1, addPages));
              loop.execute(timeout::cancel);
            }));
  }

  private StageReader getReader(ReadKeys request) {
    Subject subject = new Subject(request.stageName(), request.stateNames());
    StageReader reader = readers.get(subject);
    if (reader == null) {
      if (readers.size() == MAX_READER_COUNT) {
        readers.clear();
      }
      reader = createReader(request);
      readers.put(subject, reader);
    }
    if (reader.getSchemaChecksum() != request.schemaChecksum()) {
      throw createChangedStageError(request);
    }
    return reader;
  }

  private StageReader createReader(ReadKeys request) {
    if (!spec.plan().getChain(spec.group().id()).getStageNames().contains(request.stageName())) {
      throw createChangedStageError(request);
    }
    try {
      return new StageReader(
          store, durableReader, graph.getStage(request.stageName()), request.stateNames());
    } catch (IllegalArgumentException e) {
      throw createChangedStageError(request);
    }
  }

  private RequestException createChangedStageError(ReadKeys request) {
    return TaskErrors.createUnavailableError(
        spec.id(), "has another version of stage \"" + request.stageName() + "\"");
  }

  private void checkKeys(ReadKeys request) {
    for (Bytes key : request.keys()) {
      int hash = Partitioner.computeRoutingHash(key.array(), key.offset(), key.length());
      if (!spec.getHashRange().containsHash(hash)) {
        throw new RequestException(
            AdminErrors.INVALID_REQUEST, "task " + spec.id() + " does not own a requested key");
      }
    }
  }
}
