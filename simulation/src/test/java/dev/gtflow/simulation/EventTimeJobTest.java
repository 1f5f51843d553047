package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.EventTimeProgress;
import dev.gtflow.protocol.admin.RecordCount;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulation.jobs.CallService;
import dev.gtflow.simulation.jobs.EventTimeInput;
import dev.gtflow.simulation.jobs.EventTimeJob;
import dev.gtflow.simulation.jobs.EventTimeJob.Line;
import dev.gtflow.simulation.jobs.KeyDistribution;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.testkit.JobTester;
import dev.gtflow.testsupport.KnownIssue;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares generated event-time jobs with their batch computation. */
class EventTimeJobTest {
  private static final int ROUND_COUNT = 6;
  private static final long SEED_COUNT = Long.getLong("gtflow.generatedJobCount", 3);
  private static final KeyDistribution DEVICES = new KeyDistribution(5);
  private static final Duration TIMEOUT = DeployedJob.TIMEOUT;

  static LongStream listClusterSeeds() {
    return LongStream.range(0, SEED_COUNT);
  }

  static LongStream listTesterSeeds() {
    return LongStream.range(0, 8 * SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listTesterSeeds")
  void matchesTheBatchInTheTester(long seed) {
    EventTimeJob job = new EventTimeJob(seed, 1, CallService.IMMEDIATE);
    RandomGenerator random = new SplittableRandom(~seed);
    EventTimeInput input = new EventTimeInput(random, DEVICES);
    JobTester tester = new JobTester(job, job.createParameters(), seed);
    boolean isBackfill = random.nextBoolean();
    BiConsumer<String, List<String>> sender =
        (source, lines) -> tester.sendLines(source, lines.toArray(String[]::new));
    for (int round = 0; round < ROUND_COUNT; round++) {
      EventTimeJob.SOURCES.forEach(source -> sender.accept(source, input.drawLines(source)));
      if (!isBackfill) {
        tester.flush();
      }
    }

    completeAndVerify(
        job, input, sender, tester::flush, sink -> tester.readSink(sink, EventTimeJob.ITEMS));
    assertThat(tester.readSink("stated-late", Line.class))
        .containsExactlyInAnyOrderElementsOf(input.getLateLines("stated"));
    assertThat(tester.readSink("derived-late", Line.class)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listClusterSeeds")
  void matchesTheBatchThroughCrashesAndReconfigurations(long seed) {
    Simulator simulator = new Simulator(seed);
    RandomGenerator random = simulator.createRandom();
    EventTimeJob job = new EventTimeJob(random.nextLong(), 1, new SimulatedService(simulator));
    EventTimeInput input = new EventTimeInput(random, DEVICES);
    DeployedJob deployment =
        new DeployedJob(
            simulator,
            job,
            new DeployOptions(
                job.createParameters(),
                Optional.of(random.nextInt(1, 4)),
                Map.of(),
                random.nextInt(4) > 0,
                Map.of()));
    Map<String, AsyncProducer> producers = new TreeMap<>();
    BiConsumer<String, List<String>> sender =
        (source, lines) -> {
          AsyncProducer producer = producers.computeIfAbsent(source, deployment::openProducer);
          assertThat(simulator.runUntil(producer::hasCapacity, TIMEOUT)).isTrue();
          producer.append(lines.stream().map(Bytes::encodeUtf8).toList());
          simulator.runFor(Duration.ofMillis(random.nextInt(400)));
        };
    for (int round = 0; round < ROUND_COUNT; round++) {
      EventTimeJob.SOURCES.forEach(source -> sender.accept(source, input.drawLines(source)));
      disturbJob(simulator, deployment, random);
    }

    Runnable flush =
        () -> {
          disturbJob(simulator, deployment, random);
          producers.values().forEach(producer -> simulator.await(producer.flush(), TIMEOUT));
          deployment.flushChannels();
        };
    completeAndVerify(
        job, input, sender, flush, sink -> deployment.readSink(sink, EventTimeJob.ITEMS));
    assertThat(deployment.readSink("stated-late", Codecs.ofRecord(Line.class)))
        .containsExactlyInAnyOrderElementsOf(input.getLateLines("stated"));
  }

  /** A split gives the whole count to one child, and each child subtracts what it releases. */
  @Test
  @KnownIssue(
      title = "status can show a negative count of waiting records",
      failurePattern = "-\\d+ waiting records")
  void reportsNoNegativeCountWhileAChildOfASplitIsSilent() {
    Simulator simulator = new Simulator(1);
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readEvents(
                    "in",
                    RecordFormat.ofJson(Line.class),
                    "gateway",
                    Completeness.of(Line::time, List.of("g0")))
                .keyBy(Key.ofString("device"), Line::device)
                .sortByTime("sort")
                .writeTo("out", Guarantee.unordered().exactlyOnce());
    DeployedJob deployment =
        new DeployedJob(
            simulator, job, new DeployOptions(Map.of(), Optional.of(1), Map.of(), false, Map.of()));
    AsyncProducer producer = deployment.openProducer("in");
    Consumer<Stream<String>> sender =
        lines -> {
          producer.append(lines.map(Bytes::encodeUtf8).toList());
          simulator.await(producer.flush(), TIMEOUT);
          deployment.flushChannels();
        };
    sender.accept(
        LongStream.range(0, 100)
            .mapToObj(index -> new Line("g0", "d" + index, Instant.EPOCH, index))
            .map(EventTimeInput::formatLine));
    simulator.await(deployment.startRepartition(Optional.of(3), Map.of()), TIMEOUT);
    sender.accept(Stream.of(EventTimeInput.formatMark("g0", "infinity")));

    for (SimulatedNode server : deployment.getCluster().getServers()) {
      simulator.runFor(Duration.ofSeconds(10));
      server.getProcess().pause();
      for (int poll = 0; poll < 10; poll++) {
        assertThat(deployment.getSummary().recordCounts()).allMatch(each -> each.count() > 0);
        simulator.runFor(Duration.ofMillis(200));
      }
      server.getProcess().resume();
    }
  }

  @Test
  void namesTheSilentProducerAndAddsOneByAnUpgrade() {
    Simulator simulator = new Simulator(1);
    Job job =
        (pipeline, parameters) -> {
          var events =
              pipeline.readEvents(
                  "in",
                  RecordFormat.ofJson(Line.class),
                  "gateway",
                  Completeness.of(
                      Line::time, List.of(parameters.getString("gateways", "g0,g1").split(","))));
          events.writeTo("live", Guarantee.unordered().exactlyOnce());
          events
              .keyBy(Key.ofString("device"), Line::device)
              .aggregateWindows(
                  "count",
                  EventWindows.ofTumbling(Duration.ofDays(1)),
                  WindowAggregate.ofCount(Codecs.LONG, (key, window, count) -> count))
              .writeTo("counts", Guarantee.unordered().exactlyOnce());
        };
    DeployedJob deployment =
        new DeployedJob(
            simulator, job, new DeployOptions(Map.of(), Optional.of(5), Map.of(), true, Map.of()));
    AsyncProducer producer = deployment.openProducer("in");
    BiConsumer<String, Integer> sendDay =
        (gateway, day) -> {
          Instant start = Instant.EPOCH.plus(Duration.ofDays(day));
          producer.append(
              Stream.of(
                      EventTimeInput.formatLine(new Line(gateway, "d", start, 1)),
                      EventTimeInput.formatMark(gateway, start.plus(Duration.ofDays(1)).toString()))
                  .map(Bytes::encodeUtf8)
                  .toList());
          simulator.await(producer.flush(), TIMEOUT);
          deployment.flushChannels();
          simulator.runFor(Duration.ofSeconds(3));
        };

    sendDay.accept("g0", 0);
    long dayMillis = Duration.ofDays(1).toMillis();
    assertThat(deployment.getSummary().eventTimeProgress())
        .containsExactly(
            new EventTimeProgress(
                "in-progress",
                "g1",
                Long.MIN_VALUE,
                List.of(new EventTimeProgress.OpenWindow("count", dayMillis, dayMillis))));
    assertThat(deployment.readSink("live", Codecs.ofRecord(Line.class))).hasSize(1);
    assertThat(deployment.readSink("counts", Codecs.LONG)).isEmpty();

    sendDay.accept("g1", 0);
    simulator.await(
        deployment.startUpgrade(Map.of("gateways", "g0,g2 from 1970-01-02T00:00:00Z")), TIMEOUT);
    sendDay.accept("g2", 0);
    sendDay.accept("g0", 1);
    assertThat(deployment.readSink("counts", Codecs.LONG)).containsExactly(2L);

    sendDay.accept("g2", 1);
    assertThat(deployment.readSink("counts", Codecs.LONG)).containsExactly(2L, 2L);
    assertThat(deployment.getSummary().recordCounts())
        .containsExactly(new RecordCount("in-progress", "late", 1));
  }

  @Test
  void namesTheMarkThatAWindowBehindAnIntervalJoinNeeds() {
    Simulator simulator = new Simulator(1);
    Key<String> device = Key.ofString("device");
    Job job =
        (pipeline, parameters) -> {
          var events =
              pipeline
                  .readEvents(
                      "in",
                      RecordFormat.ofJson(Line.class),
                      "gateway",
                      Completeness.of(Line::time, List.of("g0")))
                  .keyBy(device, Line::device);
          events
              .joinInterval(
                  "join",
                  events,
                  Duration.ZERO,
                  Duration.ofMinutes(10),
                  Codecs.STRING,
                  (left, right) -> left.device())
              .keyBy(device, name -> name)
              .aggregateWindows(
                  "count",
                  EventWindows.ofTumbling(Duration.ofDays(1)),
                  WindowAggregate.ofCount(Codecs.LONG, (key, window, count) -> count))
              .writeTo("counts", Guarantee.unordered().exactlyOnce());
        };
    DeployedJob deployment =
        new DeployedJob(
            simulator, job, new DeployOptions(Map.of(), Optional.of(3), Map.of(), true, Map.of()));
    AsyncProducer producer = deployment.openProducer("in");
    Consumer<String> sendLine =
        line -> {
          producer.append(List.of(Bytes.encodeUtf8(line)));
          simulator.await(producer.flush(), TIMEOUT);
          deployment.flushChannels();
          simulator.runFor(Duration.ofSeconds(3));
        };

    sendLine.accept(EventTimeInput.formatLine(new Line("g0", "d", Instant.EPOCH, 1)));
    sendLine.accept(EventTimeInput.formatMark("g0", "1970-01-02T00:09:59.999Z"));
    assertThat(deployment.readSink("counts", Codecs.LONG)).isEmpty();
    assertThat(deployment.getSummary().eventTimeProgress())
        .singleElement()
        .asString()
        .endsWith("\"count\" that ends at 1970-01-02T00:00:00Z needs 1970-01-02T00:10:00Z");

    sendLine.accept(EventTimeInput.formatMark("g0", "1970-01-02T00:10:00Z"));
    assertThat(deployment.readSink("counts", Codecs.LONG)).containsExactly(1L);
    assertThat(deployment.getSummary().eventTimeProgress().get(0).windows()).isEmpty();
  }

  private static void completeAndVerify(
      EventTimeJob job,
      EventTimeInput input,
      BiConsumer<String, List<String>> sender,
      Runnable flush,
      Function<String, List<EventTimeJob.Item>> sinkReader) {
    EventTimeJob.SOURCES.forEach(source -> sender.accept(source, input.completeSource(source)));
    flush.run();
    verifySinks(job, input, input.getCompleteMillis(), sinkReader);
    EventTimeJob.SOURCES.forEach(source -> sender.accept(source, EventTimeInput.listFinalMarks()));
    flush.run();
    verifySinks(job, input, Long.MAX_VALUE, sinkReader);
  }

  /** Requires every result before {@code completeMillis}, and nothing that the batch lacks. */
  private static void verifySinks(
      EventTimeJob job,
      EventTimeInput input,
      long completeMillis,
      Function<String, List<EventTimeJob.Item>> sinkReader) {
    job.computeResults(input.getAcceptedLines())
        .forEach(
            (sink, expected) -> {
              List<EventTimeJob.Item> items = sinkReader.apply(sink);
              assertThat(expected.findWrongResult(items)).isEmpty();
              assertThat(expected.findMissingResult(items, completeMillis)).isEmpty();
            });
  }

  private static void disturbJob(
      Simulator simulator, DeployedJob deployment, RandomGenerator random) {
    CompletableFuture<Void> command =
        switch (random.nextInt(4)) {
          case 0 ->
              deployment
                  .startChange(ChangeJob.Action.STOP)
                  .thenCompose(stopped -> deployment.startChange(ChangeJob.Action.RESUME));
          case 1 -> deployment.startUpgrade(Map.of("version", Long.toString(random.nextLong())));
          case 2 ->
              deployment.startRepartition(
                  Optional.of(random.nextInt(1, 5)),
                  Map.of("step" + random.nextInt(7), random.nextInt(1, 5)));
          default -> CompletableFuture.completedFuture(null);
        };
    simulator.runFor(Duration.ofMillis(random.nextInt(600)));
    List<SimulatedNode> nodes =
        deployment.getCluster().getNodes().stream().filter(node -> random.nextInt(3) == 0).toList();
    nodes.forEach(node -> node.getProcess().losePower());
    simulator.runFor(Duration.ofMillis(random.nextInt(3000)));
    nodes.forEach(SimulatedNode::ensureRunning);
    simulator.await(command, TIMEOUT);
    simulator.await(deployment.getCluster().waitUntilServersConnected(), TIMEOUT);
  }
}
