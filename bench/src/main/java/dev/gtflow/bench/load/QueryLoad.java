package dev.gtflow.bench.load;

import dev.gtflow.bench.workload.WorkloadOptions;
import dev.gtflow.client.KeyState;
import dev.gtflow.client.StateReader;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Open-loop queries of uniformly chosen trucks. In stage {@code window}, an answer that is older
 * than one that preceded its query is a violation.
 */
public final class QueryLoad implements AutoCloseable {
  private static final int MAX_HTTP_CONNECTION_COUNT = 256;

  /** The options of the queries. */
  public static final class Options {
    @Option(names = "--query-rate", description = "Trucks whose state is queried each second.")
    int keysPerSecond;

    @Option(names = "--query-batch", description = "Trucks in each query.")
    int batchSize = 1;

    @Option(names = "--query-stage", description = "The queried stage, whose key is the truck.")
    String stageName = "window";

    @Option(names = "--query-http", description = "Query over HTTP, not with the Java client.")
    boolean usesHttp;
  }

  private final Options options;
  private final WorkloadOptions workload;
  private final LoadRun run;
  private final long startNanos;
  private final long endNanos;
  private final AtomicLongArray sequencesByTruck;
  private final Histogram latencyMicros = new Histogram(3);
  private final Map<String, Long> failureCountsByCode = new TreeMap<>();
  private final ExecutorService checker = Executors.newSingleThreadExecutor();
  private final Thread sender;
  private long emptyCount;

  /** Queries until {@code endNanos} of the run's clock, and measures from {@code startNanos}. */
  public QueryLoad(
      JobHandle job,
      Options options,
      WorkloadOptions workload,
      LoadRun run,
      long startNanos,
      long endNanos) {
    this.options = options;
    this.workload = workload;
    this.run = run;
    this.startNanos = startNanos;
    this.endNanos = endNanos;
    sequencesByTruck = new AtomicLongArray(options.keysPerSecond > 0 ? workload.truckCount : 0);
    sender =
        new Thread(
            () -> sendQueries(options.usesHttp ? createHttpQuery(job) : createJavaQuery(job)),
            "queries");
    if (options.keysPerSecond > 0) {
      sender.start();
    }
  }

  /** Returns the lines for the report. */
  public synchronized List<String> describeResults() {
    if (options.keysPerSecond <= 0) {
      return List.of();
    }
    return List.of(
        String.format(
            Locale.ROOT,
            "queries: %.0f keys/s answered, %d without a segment; p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms,"
                + " max %.1f ms; failures %s",
            1e9
                * latencyMicros.getTotalCount()
                * options.batchSize
                / (double) (endNanos - startNanos),
            emptyCount,
            latencyMicros.getValueAtPercentile(50) / 1e3,
            latencyMicros.getValueAtPercentile(99) / 1e3,
            latencyMicros.getValueAtPercentile(99.9) / 1e3,
            latencyMicros.getMaxValue() / 1e3,
            failureCountsByCode));
  }

  @Override
  public void close() {
    sender.interrupt();
    checker.shutdownNow();
  }

  private Function<List<String>, CompletableFuture<List<String>>> createJavaQuery(JobHandle job) {
    StateReader reader = job.getClient().createStateReader(job.getName(), options.stageName);
    return keys ->
        (keys.size() == 1
                ? reader.readStateAsync(keys.get(0)).thenApply(List::of)
                : reader.readStatesAsync(keys))
            .thenApplyAsync(states -> states.stream().map(KeyState::toJson).toList(), checker);
  }

  private Function<List<String>, CompletableFuture<List<String>>> createHttpQuery(JobHandle job) {
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    Semaphore connections = new Semaphore(MAX_HTTP_CONNECTION_COUNT);
    List<String> urls =
        job.fetchStatus().nodes().stream()
            .filter(node -> !node.httpUrl().isEmpty())
            .map(
                node ->
                    "%s/v1/jobs/%s/stages/%s/state"
                        .formatted(node.httpUrl(), job.getName(), options.stageName))
            .toList();
    SplittableRandom random = new SplittableRandom(workload.seed);
    return keys -> {
      String url = urls.get(random.nextInt(urls.size()));
      HttpRequest.Builder request =
          keys.size() == 1
              ? HttpRequest.newBuilder(URI.create(url + "/" + keys.get(0)))
              : HttpRequest.newBuilder(URI.create(url))
                  .POST(
                      HttpRequest.BodyPublishers.ofString(
                          keys.stream().collect(Collectors.joining("\",\"", "[\"", "\"]"))));
      request.header("Authorization", "Bearer " + job.getConfig().token());
      connections.acquireUninterruptibly();
      return client
          .sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
          .whenComplete((response, cause) -> connections.release())
          .thenApplyAsync(QueryLoad::splitStates, checker);
    };
  }

  private static List<String> splitStates(HttpResponse<String> response) {
    if (response.statusCode() != 200) {
      throw new RequestException("http_" + response.statusCode(), response.body());
    }
    return List.of(response.body().split(",\\{\"version\":", -1));
  }

  private void sendQueries(Function<List<String>, CompletableFuture<List<String>>> query) {
    SplittableRandom random = new SplittableRandom(workload.seed);
    double intervalNanos = 1e9 * options.batchSize / options.keysPerSecond;
    try {
      for (long index = 0; (double) index * intervalNanos < (double) endNanos; index++) {
        long scheduledNanos = (long) ((double) index * intervalNanos);
        if (run.getClock().getElapsedNanos() < scheduledNanos) {
          run.getClock().sleepUntil(scheduledNanos);
        }
        int[] trucks = random.ints(options.batchSize, 0, workload.truckCount).toArray();
        long[] minSequences = Arrays.stream(trucks).mapToLong(sequencesByTruck::get).toArray();
        Futures.onCompletion(
            query.apply(Arrays.stream(trucks).mapToObj(workload.keyStyle::formatTruckId).toList()),
            (states, cause) -> recordAnswer(scheduledNanos, trucks, minSequences, states, cause));
      }
    } catch (InterruptedException e) {
      // The run has ended early.
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void recordAnswer(
      long scheduledNanos,
      int[] trucks,
      long[] minSequences,
      List<String> states,
      @Nullable Throwable cause) {
    boolean isMeasured = scheduledNanos >= startNanos;
    if (cause != null) {
      if (isMeasured) {
        failureCountsByCode.merge(RequestException.from(cause).getCode(), 1L, Long::sum);
      }
      return;
    }
    if (isMeasured) {
      latencyMicros.recordValue(
          TimeUnit.NANOSECONDS.toMicros(run.getClock().getElapsedNanos() - scheduledNanos));
    }
    for (int index = 0; index < trucks.length; index++) {
      long sequence = parseSequence(states.get(index));
      emptyCount += isMeasured && sequence == 0 ? 1 : 0;
      sequencesByTruck.accumulateAndGet(trucks[index], sequence, Math::max);
      // A retirement deletes the truck's state.
      if (sequence < minSequences[index] && workload.retireMillis == 0) {
        run.getChecker()
            .getViolations()
            .add(
                "a query of truck %d returned %s after position %x"
                    .formatted(trucks[index], states.get(index), minSequences[index]));
      }
    }
  }

  /** Returns a number that grows with each event of a truck, or 0 if it has had no segment. */
  private static long parseSequence(String json) {
    // A closed segment has the count 0, which thus follows all others.
    long eventIndex = (parseField(json, "\"EVENT_COUNT\":") - 1) & 0xFFFF_FFFFL;
    long segmentNumber = parseField(json, "\"SEGMENT_NO\":");
    return segmentNumber == 0 ? 0 : (segmentNumber << Integer.SIZE) + eventIndex;
  }

  /** Returns the digits after {@code prefix}, or 0 if it is absent. */
  private static long parseField(String json, String prefix) {
    int start = json.indexOf(prefix);
    long value = 0;
    for (int index = start + prefix.length();
        start >= 0 && Character.isDigit(json.charAt(index));
        index++) {
      value = 10 * value + json.charAt(index) - '0';
    }
    return value;
  }
}
