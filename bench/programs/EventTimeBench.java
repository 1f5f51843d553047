import dev.gtflow.api.Completeness;
import dev.gtflow.api.EventFlow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.operator.AsyncOptions;
import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The job and the load of bench/event-time. */
public final class EventTimeBench implements Job {
  record Line(String gateway, String device, Instant time, long id) {}

  record Count(String device, long count) {}

  private static final int GATEWAY_COUNT = 300;
  private static final int HOP_COUNT = 4;
  private static final Duration WINDOW = Duration.ofSeconds(10);
  private static final Key<String> DEVICE = Key.ofString("device");
  private static final RecordFormat<Line> FORMAT = RecordFormat.ofJson(Line.class);
  private static final Codec<Count> COUNTS = Codecs.ofRecord(Count.class);
  private static final AsyncOptions CALL_OPTIONS = AsyncOptions.of(1024, Duration.ofSeconds(5));
  private static final long CALL_MILLIS = 50;

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    String operator = parameters.getString("operator", "tumbling");
    if (operator.equals("none")) {
      defineBaseline(pipeline);
      return;
    }
    List<String> gateways =
        IntStream.range(0, GATEWAY_COUNT).mapToObj(index -> "g" + index).toList();
    var lines =
        pipeline
            .readEvents("in", FORMAT, "gateway", Completeness.of(Line::time, gateways))
            .keyBy(DEVICE, Line::device);
    WindowAggregate<String, Line, Long, Count> count =
        WindowAggregate.ofCount(COUNTS, (device, window, total) -> new Count(device, total));
    var input =
        switch (operator) {
          case "sort" -> lines.sortByTime("sort");
          case "deduplicate" -> lines.deduplicate("unique", Codecs.LONG, Line::id, WINDOW);
          case "as-of", "broadcast" -> {
            var table =
                lines.filter("versions", line -> line.id % 1009 == 0).keyBy(DEVICE, Line::device);
            EventFlow<Line, ?> joined =
                operator.equals("as-of")
                    ? lines.joinAsOf("join", table, FORMAT.getCodec(), (line, version) -> line)
                    : lines.joinBroadcast(
                        "join", table, Line::device, FORMAT.getCodec(), (line, version) -> line);
            yield joined.keyBy(DEVICE, Line::device);
          }
          case "interval" -> {
            // Each record is a key and its own match, so the total stays that of the input.
            var byId = lines.unordered().keyBy(new Key<>("id", Codecs.LONG), Line::id);
            yield byId.joinInterval(
                    "join", byId, WINDOW, WINDOW, FORMAT.getCodec(), (line, match) -> line)
                .unordered()
                .keyBy(DEVICE, Line::device);
          }
          case "async" ->
              lines
                  .mapAsync("call", FORMAT.getCodec(), CALL_OPTIONS, EventTimeBench::startCall)
                  .keyBy(DEVICE, Line::device);
          case "tumbling", "hopping", "days", "sessions" -> lines;
          default -> throw new IllegalArgumentException("unknown operator " + operator);
        };
    var counts =
        switch (operator) {
          case "sessions" -> input.aggregateSessions("count", WINDOW, count);
          case "hopping" ->
              input.aggregateWindows(
                  "count", EventWindows.ofHopping(WINDOW.multipliedBy(HOP_COUNT), WINDOW), count);
          case "days" ->
              input.aggregateWindows(
                  "count", EventWindows.ofDays(ZoneId.of("Europe/Berlin")), count);
          default -> input.aggregateWindows("count", EventWindows.ofTumbling(WINDOW), count);
        };
    counts.writeTo("out", Guarantee.unordered().exactlyOnce());
  }

  /** Stands for a service with a fixed latency, so the time of a real client is not measured. */
  private static CompletableFuture<Line> startCall(Line line, String idempotencyKey) {
    return new CompletableFuture<Line>()
        .completeOnTimeout(line, CALL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Parses, shuffles and counts alike, but has no marks and closes nothing. */
  private static void defineBaseline(Pipeline pipeline) {
    pipeline
        .readRecords("in", FORMAT, Key.ofString("gateway"), "gateway")
        .unordered()
        .keyBy(DEVICE, Line::device)
        .process(
            "count",
            Guarantee.unordered().exactlyOnce(),
            context -> {
              var counts = context.getMapState("counts", Codecs.LONG, Codecs.LONG);
              return line -> {
                long window = line.time.toEpochMilli() / WINDOW.toMillis();
                counts.put(window, Objects.requireNonNullElse(counts.get(window), 0L) + 1);
              };
            });
  }

  /** Sends periods of 5 s, each followed by marks, and measures those after a warm-up. */
  public static final class Load {
    private static final int PERIOD_SECONDS = 5;
    private static final int WARMUP_COUNT = Integer.getInteger("warmup", 2);
    private static final int PERIOD_COUNT = WARMUP_COUNT + Integer.getInteger("periods", 2);
    private static final int RATE = Integer.getInteger("rate", 100_000);
    private static final int DEVICE_COUNT = Integer.getInteger("devices", 1000);
    private static final int WINDOW_COUNT = Integer.getInteger("windows", 1);
    private static final boolean IS_SHUFFLED = Boolean.getBoolean("shuffled");
    private static final long PERIOD_RECORD_COUNT = (long) RATE * PERIOD_SECONDS;

    private Load() {}

    public static void main(String[] arguments) throws Exception {
      String directory = arguments[0];
      String operator = arguments[1];
      try (GtflowClient client =
              GtflowClient.connect(ClientConfig.load(Path.of(directory, "client.properties")));
          Producer producer = client.openProducer(operator, "in", ProducerOptions.DEFAULT)) {
        CompletableFuture<List<Long>> closeNanos =
            CompletableFuture.supplyAsync(
                () -> operator.equals("none") ? List.of() : readCloseTimes(client, operator));
        List<Long> markNanos = new ArrayList<>();
        long startCpuNanos = 0;
        for (int period = 0; period < PERIOD_COUNT; period++) {
          startCpuNanos = period == WARMUP_COUNT ? sumCpuNanos(directory) : startCpuNanos;
          sendPeriod(producer, period);
          markNanos.add(System.nanoTime());
        }
        long cpuNanos = sumCpuNanos(directory) - startCpuNanos;
        List<Long> closes = closeNanos.get(60, TimeUnit.SECONDS);
        System.out.printf(
            "%s: %d ns of CPU for each record; periods closed after %s ms%n",
            operator,
            cpuNanos / ((PERIOD_COUNT - WARMUP_COUNT) * PERIOD_RECORD_COUNT),
            IntStream.range(WARMUP_COUNT, closes.size())
                .mapToObj(period -> (closes.get(period) - markNanos.get(period)) / 1_000_000)
                .toList());
      }
    }

    private static void sendPeriod(Producer producer, int period) throws InterruptedException {
      long spanMillis = WINDOW_COUNT * WINDOW.toMillis();
      long strideMillis = spanMillis + Duration.ofDays(2).toMillis();
      SplittableRandom random = new SplittableRandom(period);
      long startNanos = System.nanoTime();
      for (long index = 0; index < PERIOD_RECORD_COUNT; index++) {
        if (index % 1000 == 0) {
          TimeUnit.NANOSECONDS.sleep(startNanos + index * 1_000_000_000 / RATE - System.nanoTime());
        }
        long device = index % DEVICE_COUNT;
        long offsetMillis =
            IS_SHUFFLED ? random.nextLong(spanMillis) : index * spanMillis / PERIOD_RECORD_COUNT;
        producer.sendLine(
            "{\"gateway\":\"g"
                + device % GATEWAY_COUNT
                + "\",\"device\":\"d"
                + device
                + "\",\"time\":\""
                + Instant.ofEpochMilli(period * strideMillis + offsetMillis)
                + "\",\"id\":"
                + (period * PERIOD_RECORD_COUNT + index)
                + "}");
      }
      for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
        producer.sendLine(
            "{\"gateway\":\"g"
                + gateway
                + "\",\"completeBefore\":\""
                + Instant.ofEpochMilli((period + 1) * strideMillis)
                + "\"}");
      }
    }

    /** Returns when the results had counted all records of each period. */
    private static List<Long> readCloseTimes(GtflowClient client, String job) {
      List<Long> closeNanos = new ArrayList<>();
      long total = 0;
      long periodTotal = PERIOD_RECORD_COUNT * (job.equals("hopping") ? HOP_COUNT : 1);
      try (SinkReader reader = client.openReader(job, "out", ReaderOptions.FOLLOW)) {
        while (closeNanos.size() < PERIOD_COUNT) {
          total +=
              reader.poll(Duration.ofSeconds(1)).stream()
                  .flatMap(batch -> batch.decode(COUNTS).stream())
                  .mapToLong(Count::count)
                  .sum();
          while (total >= (closeNanos.size() + 1) * periodTotal) {
            closeNanos.add(System.nanoTime());
          }
        }
      }
      if (total != PERIOD_COUNT * periodTotal) {
        throw new IllegalStateException(
            "the results count " + total + " records, which is more than were sent");
      }
      return closeNanos;
    }

    private static long sumCpuNanos(String directory) {
      return ProcessHandle.allProcesses()
          .filter(process -> !process.equals(ProcessHandle.current()))
          .map(ProcessHandle::info)
          .filter(info -> info.commandLine().orElse("").contains(directory + "/"))
          .mapToLong(info -> info.totalCpuDuration().orElse(Duration.ZERO).toNanos())
          .sum();
    }
  }
}
