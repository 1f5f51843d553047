import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Output;
import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkReader;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.protocol.admin.ChangeJob;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Two jobs: "up" numbers each key's lines, and "down" reads them and fails unless each number is
 * the next. Both write a sample of the records to the sink "samples". See bench/chained-jobs.
 */
public final class ChainedBench implements Job {
  record Reading(String key, long number, long sentNanos, String payload) {}

  private enum Field {
    COUNT
  }

  private static final Key<String> KEY = Key.ofString("key");
  private static final Codec<Reading> READINGS = Codecs.ofRecord(Reading.class);
  private static final Output<Reading> ALL = new Output<>("all", READINGS);
  private static final Output<Reading> SAMPLES = new Output<>("samples", READINGS);

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    boolean isConsumer = parameters.getBoolean("consumer", false);
    var byKey = Guarantee.orderedBy(KEY).exactlyOnce();
    var readings =
        isConsumer
            ? pipeline.readSink("up", "out", READINGS, KEY, Reading::key)
            : pipeline
                .readLines("in", KEY, ',', 0)
                .map("parse", READINGS, line -> parseLine(line.toString()))
                .keyBy(KEY, Reading::key);
    var outputs =
        readings.process(
            "count",
            byKey,
            context -> {
              var row = context.getRowState("row", Field.class);
              var all = context.getEmitter(ALL);
              var samples = context.getEmitter(SAMPLES);
              return reading -> {
                long number = row.add(Field.COUNT, 1);
                if (!isConsumer) {
                  all.emit(new Reading(reading.key, number, reading.sentNanos, reading.payload));
                } else if (number != reading.number) {
                  throw new IllegalStateException("expected number " + number + " in " + reading);
                }
                if (reading.sentNanos != 0) {
                  samples.emit(reading);
                }
              };
            },
            ALL,
            SAMPLES);
    outputs.get(SAMPLES).writeTo("samples", byKey);
    if (!isConsumer) {
      outputs.get(ALL).writeTo("out", byKey);
    }
  }

  private static Reading parseLine(String line) {
    int first = line.indexOf(',');
    int second = line.indexOf(',', first + 1);
    return new Reading(
        line.substring(0, first),
        0,
        Long.parseLong(line, first + 1, second, 10),
        line.substring(second + 1));
  }

  /** Sends the input, and prints the figures of one mode. */
  public static final class Load {
    private static final int KEY_COUNT = Integer.getInteger("keys", 10_000);
    private static final int RATE = Integer.getInteger("rate", 100_000);
    private static final int SECONDS = Integer.getInteger("seconds", 10);
    private static final int SAMPLE_PERIOD = 997;
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private final String directory;
    private final GtflowClient client;
    private final AdminClient admin;
    private final Producer producer;
    private long sentCount;
    private int sampleCount;

    private Load(String directory, GtflowClient client, Producer producer) {
      this.directory = directory;
      this.client = client;
      this.producer = producer;
      admin = client.createAdminClient();
    }

    /** Takes the data directory, and modes: "steady", or the number of records of a backlog. */
    public static void main(String[] arguments) throws Exception {
      try (GtflowClient client =
              GtflowClient.connect(ClientConfig.load(Path.of(arguments[0], "client.properties")));
          Producer producer = client.openProducer("up", "in", ProducerOptions.DEFAULT)) {
        Load load = new Load(arguments[0], client, producer);
        for (String mode : List.of(arguments).subList(1, arguments.length)) {
          if (mode.equals("steady")) {
            load.timeSteadyLoad();
          } else {
            load.timeBacklog(Long.parseLong(mode));
          }
        }
      }
    }

    private void timeSteadyLoad() throws Exception {
      long count = (long) RATE * SECONDS;
      int endCount = sampleCount + (int) ((count + SAMPLE_PERIOD - 1) / SAMPLE_PERIOD);
      long startNanos = System.nanoTime();
      List<CompletableFuture<String>> latencies = new ArrayList<>();
      for (String job : List.of("up", "down")) {
        latencies.add(
            CompletableFuture.supplyAsync(
                () -> readLatencies(job, startNanos, endCount),
                action -> new Thread(action).start()));
      }
      long startCpuNanos = sumCpuNanos();
      sendLines(count, RATE);
      System.out.printf(
          "%d records/s: up %s; down %s; %d ns of CPU for each record in both jobs%n",
          RATE,
          latencies.get(0).get(),
          latencies.get(1).get(),
          (sumCpuNanos() - startCpuNanos) / count);
    }

    private void timeBacklog(long count) throws Exception {
      admin.changeJob("down", ChangeJob.Action.STOP).join();
      long startCpuNanos = sumCpuNanos();
      sendLines(count, Integer.MAX_VALUE);
      producer.flush();
      long upstreamCpuNanos = sumCpuNanos() - startCpuNanos;
      startCpuNanos = sumCpuNanos();
      long startNanos = System.nanoTime();
      admin.changeJob("down", ChangeJob.Action.RESUME).join();
      admin.flushJob("down", TIMEOUT).join();
      long elapsedNanos = System.nanoTime() - startNanos;
      long cpuNanos = sumCpuNanos() - startCpuNanos;
      System.out.printf(
          "backlog of %d: resumed and flushed in %d ms, %d records/s; ns of CPU for each record: down %d, up %d%n",
          count,
          elapsedNanos / 1_000_000,
          count * 1_000_000_000 / elapsedNanos,
          cpuNanos / count,
          upstreamCpuNanos / count);
      long readCount = 0;
      try (SinkReader reader = client.openReader("down", "samples", ReaderOptions.TO_END)) {
        while (!reader.isAtEnd()) {
          readCount += reader.poll(TIMEOUT).map(batch -> batch.recordCount()).orElse(0);
        }
      }
      if (readCount != sampleCount) {
        throw new IllegalStateException(
            "the consumer has " + readCount + " of " + sampleCount + " samples");
      }
    }

    private void sendLines(long count, int rate) throws InterruptedException {
      long startNanos = System.nanoTime();
      for (long index = 0; index < count; index++, sentCount++) {
        if (index % 100 == 0 && rate != Integer.MAX_VALUE) {
          TimeUnit.NANOSECONDS.sleep(startNanos + index * 1_000_000_000 / rate - System.nanoTime());
        }
        boolean isSample = index % SAMPLE_PERIOD == 0;
        sampleCount += isSample ? 1 : 0;
        producer.sendLine(
            "truck-"
                + sentCount * 7919 % KEY_COUNT
                + ","
                + (isSample ? System.nanoTime() : 0)
                + ",position "
                + sentCount * 2654435761L
                + " speed "
                + index % 120);
      }
    }

    private String readLatencies(String job, long startNanos, int endCount) {
      List<Long> millis = new ArrayList<>();
      try (SinkReader reader = client.openReader(job, "samples", ReaderOptions.FOLLOW)) {
        for (int count = 0; count < endCount; ) {
          for (Reading reading : reader.poll(TIMEOUT).orElseThrow().decode(READINGS)) {
            count++;
            if (reading.sentNanos >= startNanos) {
              millis.add((System.nanoTime() - reading.sentNanos) / 1_000_000);
            }
          }
        }
      }
      millis.sort(null);
      return "p50 %d ms, p99 %d ms"
          .formatted(millis.get(millis.size() / 2), millis.get(millis.size() * 99 / 100));
    }

    private long sumCpuNanos() {
      return ProcessHandle.allProcesses()
          .filter(process -> !process.equals(ProcessHandle.current()))
          .map(ProcessHandle::info)
          .filter(info -> info.commandLine().orElse("").contains(directory + "/"))
          .mapToLong(info -> info.totalCpuDuration().orElse(Duration.ZERO).toNanos())
          .sum();
    }
  }
}
