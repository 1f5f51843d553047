package dev.gtflow.bench.load;

import dev.gtflow.bench.check.OutputChecker;
import dev.gtflow.bench.check.Sink;
import dev.gtflow.bench.check.Violations;
import dev.gtflow.bench.measure.LatencyRecorder;
import dev.gtflow.bench.workload.Source;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.LoadTestClients;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A load in progress against a deployed fleet job: gateways, live readers and the checker. */
public final class LoadRun implements AutoCloseable {
  private static final long START_DELAY_MILLIS = 300;
  private static final int OPENING_THREAD_COUNT = 64;
  private static final Duration FINISH_TIMEOUT = Duration.ofMinutes(2);

  private final JobHandle job;
  private final boolean hasAllInput;
  private final Duration retirementTimeout;
  private final OutputChecker checker;
  private final Violations violations;
  private final LatencyRecorder latencies;
  private final List<GtflowClient> clients = new ArrayList<>();
  private final List<Gateway> gateways = new ArrayList<>();
  private final Map<String, SinkFollower> followers = new LinkedHashMap<>();
  private final LoadThreads generatorThreads;
  private final LoadThreads senderThreads;
  private final LoadThreads readerThreads;
  private final LoadClock clock;

  /** Opens producers and readers, and starts a load that ends after {@code duration} at most. */
  public LoadRun(JobHandle job, LoadOptions options, Duration duration, LatencyRecorder latencies)
      throws IOException {
    this.job = job;
    this.latencies = latencies;
    hasAllInput = options.processCount == 1;
    retirementTimeout = FINISH_TIMEOUT.plusMillis(options.workload.retireMillis);
    checker =
        new OutputChecker(
            options.getJobSettings(),
            options.hasArchive,
            hasAllInput,
            () -> getClock().getElapsedNanos());
    violations = checker.getViolations();
    generatorThreads = new LoadThreads(violations);
    senderThreads = new LoadThreads(violations);
    readerThreads = new LoadThreads(violations);
    for (int gatewayIndex : options.listOwnGateways()) {
      addGateway(options, gatewayIndex, duration);
    }
    for (Sink sink : checker.listSinks()) {
      addFollower(sink.getName(), createBatchConsumer(sink));
    }
    if (options.hasArchive) {
      addFollower("archive", this::checkArchiveBatch);
    }
    clock =
        LoadClock.startAt(
            Math.max(
                options.startUnixSeconds * 1000, System.currentTimeMillis() + START_DELAY_MILLIS));
    followers.forEach(
        (name, follower) -> readerThreads.startThread("read-" + name, follower::followSink));
    for (int index = 0; index < gateways.size(); index++) {
      Gateway gateway = gateways.get(index);
      generatorThreads.startThread("generate-" + index, gateway::generateBatches);
      senderThreads.startThread("send-" + index, () -> gateway.sendBatches(clock));
    }
  }

  public LoadClock getClock() {
    return clock;
  }

  public OutputChecker getChecker() {
    return checker;
  }

  public LatencyRecorder getLatencies() {
    return latencies;
  }

  public long getAcknowledgedEventCount() {
    return gateways.stream().mapToLong(Gateway::getAcknowledgedEventCount).sum();
  }

  /** Returns the CPU time spent on generating lines and computing their expected output. */
  public long getGeneratorCpuNanos() {
    return generatorThreads.getCpuNanos();
  }

  /** Returns the mean time for which a gateway has had no generated lines to send. */
  public long getGeneratorWaitNanos() {
    return (long) gateways.stream().mapToLong(Gateway::getGeneratorWaitNanos).average().orElse(0);
  }

  public boolean isSending() {
    return senderThreads.isRunning();
  }

  /** Returns the number of records read from all sinks; valid after {@link #finishLoad}. */
  public long getReadRecordCount() {
    return followers.values().stream().mapToLong(SinkFollower::getRecordCount).sum();
  }

  /** Ends the load, flushes the job, reads every sink to its end and checks that none is short. */
  public void finishLoad() throws InterruptedException {
    gateways.forEach(Gateway::requestEnd);
    if (senderThreads.joinThreads(FINISH_TIMEOUT)) {
      try {
        job.flushJob(FINISH_TIMEOUT);
      } catch (CompletionException e) {
        violations.add("flush failed: " + e.getCause());
      }
      waitForRetirements();
      followers.values().forEach(SinkFollower::requestEnd);
      readerThreads.joinThreads(FINISH_TIMEOUT);
    }
    checker.checkCompleteness();
  }

  /** After {@link #finishLoad}, reads every sink again and checks that no record has changed. */
  public void verifyHistory() throws InterruptedException {
    followers.forEach(
        (name, follower) ->
            readerThreads.startThread("reread-" + name, () -> follower.verifyHistory(hasAllInput)));
    readerThreads.joinThreads(FINISH_TIMEOUT.plusNanos(clock.getElapsedNanos()));
  }

  @Override
  public void close() {
    List.of(generatorThreads, senderThreads, readerThreads).forEach(LoadThreads::interruptThreads);
    clients.forEach(GtflowClient::close);
  }

  /** After a timeout, the completeness check reports the missing records. */
  private void waitForRetirements() throws InterruptedException {
    long deadlineNanos = clock.getElapsedNanos() + retirementTimeout.toNanos();
    while (checker.hasParkedTrucks()
        && violations.getDescriptions().isEmpty()
        && clock.getElapsedNanos() < deadlineNanos) {
      TimeUnit.MILLISECONDS.sleep(500);
    }
  }

  private void addGateway(LoadOptions options, int gatewayIndex, Duration duration)
      throws IOException {
    GtflowClient client = GtflowClient.connect(job.getConfig());
    clients.add(client);
    gateways.add(
        new Gateway(
            options.workload.openStream(gatewayIndex, duration, checker::isRetired),
            options.syntax,
            checker.createInput(),
            trackProducer(createOpener(client, Source.PLANS, /* hasOwnConnections= */ false)),
            () -> openTelemetryProducers(client, options)));
  }

  /** Each opening waits for a checkpoint, which concurrent ones share. */
  private List<TrackedProducer> openTelemetryProducers(GtflowClient client, LoadOptions options) {
    ExecutorService executor = Executors.newFixedThreadPool(OPENING_THREAD_COUNT);
    try {
      Function<LongConsumer, LineSender> senderOpener =
          options.usesKafka
              ? createKafkaOpener(options)
              : createOpener(client, Source.TELEMETRY, options.hasSeparateClients);
      Supplier<TrackedProducer> opener = () -> trackProducer(senderOpener);
      List<CompletableFuture<TrackedProducer>> openings =
          Stream.generate(() -> CompletableFuture.supplyAsync(opener, executor))
              .limit(options.producersPerGateway)
              .toList();
      return openings.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      throw RequestException.from(e);
    } finally {
      executor.shutdownNow();
    }
  }

  private Function<LongConsumer, LineSender> createKafkaOpener(LoadOptions options) {
    Map<String, Object> settings = KafkaSender.createSettings(job, options.kafkaSettings);
    String topic = job.getName() + "." + Source.TELEMETRY.getName();
    return listener -> new KafkaSender(settings, topic, options.syntax, listener, violations);
  }

  private Function<LongConsumer, LineSender> createOpener(
      GtflowClient client, Source source, boolean hasOwnConnections) {
    return listener -> {
      ProducerOptions options = ProducerOptions.DEFAULT.withAcknowledgmentListener(listener);
      try {
        return LineSender.wrap(
            hasOwnConnections
                ? LoadTestClients.openProducer(client, job.getName(), source.getName(), options)
                : client.openProducer(job.getName(), source.getName(), options));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }

  private TrackedProducer trackProducer(Function<LongConsumer, LineSender> opener) {
    return new TrackedProducer(
        opener,
        scheduledNanos -> latencies.recordAcknowledgment(scheduledNanos, clock.getElapsedNanos()),
        violations);
  }

  private void addFollower(String sinkName, Consumer<SinkBatch> consumer) {
    followers.put(sinkName, new SinkFollower(job, sinkName, violations, consumer));
  }

  private Consumer<SinkBatch> createBatchConsumer(Sink sink) {
    BatchChecker batchChecker = new BatchChecker(checker, sink);
    return batch -> {
      long receiveNanos = clock.getElapsedNanos();
      latencies.recordOutputs(sink, batchChecker.checkBatch(batch), receiveNanos);
    };
  }

  private void checkArchiveBatch(SinkBatch batch) {
    for (WireReader reader = new WireReader(batch.records()); reader.hasRemaining(); ) {
      Bytes line = reader.readBytes();
      checker.addArchivedLine(line.array(), line.offset(), line.length());
    }
  }
}
