package dev.gtflow.simulation;

import static dev.gtflow.api.Guarantee.orderedBy;
import static dev.gtflow.simulation.DeployedJob.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.ExactlyOnce;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyOrdered;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.BinaryFormat;
import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.library.Windows;
import dev.gtflow.api.operator.AsyncOptions;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncStateReader;
import dev.gtflow.client.KeyState;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.client.admin.StateDirectory;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.ReplaceState;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code mapAsync} stage on a cluster, with a service that is slow or down. */
class AsyncCallTest {
  private record Event(String key, long value) {}

  private record ExtendedEvent(Optional<Long> note, String key, long value) {}

  private static final Key<String> KEY = Key.ofString("key");
  private static final Codec<Event> EVENTS = Codecs.ofRecord(Event.class);
  private static final int MAX_IN_FLIGHT = 50;
  private static final int MAX_PENDING = 1024;
  private static final AsyncOptions OPTIONS = AsyncOptions.of(MAX_IN_FLIGHT, Duration.ofSeconds(1));
  private static final Codec<Event> EXTENDED_EVENTS =
      Codecs.ofConverted(
          Codecs.ofRecord(ExtendedEvent.class),
          event -> new Event(event.key, event.value),
          event -> new ExtendedEvent(Optional.empty(), event.key, event.value));
  private static final WindowAggregate<String, Event, Long, Event> COUNT =
      WindowAggregate.ofCount(EVENTS, (key, window, count) -> new Event(key, count));

  private final Simulator simulator = new Simulator(1);
  private final Map<Event, Set<String>> idempotencyKeysByEvent = new HashMap<>();
  private final List<CompletableFuture<Event>> openCalls = new ArrayList<>();
  private boolean isServiceDown;
  private int peakOpenCount;

  @Test
  void anOutageBoundsTheQueueAndIsNamedInTheStatus() {
    DeployedJob job = deployJob(this::defineCopy, /* isFused= */ true);
    isServiceDown = true;
    AsyncProducer producer = job.openProducer("in");
    appendEvents(producer, 0, 5000);
    simulator.runFor(Duration.ofSeconds(30));

    assertThat(job.getSummary().stallCause())
        .contains("stage \"call\" waits for its calls", "TimeoutException")
        .containsPattern(MAX_IN_FLIGHT + " of 10[2-8][0-9] are in flight");
    assertThat(idempotencyKeysByEvent).hasSize(MAX_IN_FLIGHT);

    isServiceDown = false;
    simulator.await(producer.flush(), TIMEOUT);
    job.flushChannels();
    assertEachEventOnce(job, 5000);
    assertThat(peakOpenCount).isEqualTo(MAX_IN_FLIGHT);
    assertThat(job.getSummary().stallCause()).isNull();
  }

  @Test
  void repartitioningAndPowerLossCarryTheCallsOfAnOutage() {
    DeployedJob job = deployJob(this::defineCopy, /* isFused= */ true);
    isServiceDown = true;
    AsyncProducer producer = job.openProducer("in");
    appendEvents(producer, 0, MAX_PENDING / 2);
    simulator.await(producer.flush(), TIMEOUT);

    simulator.await(job.startRepartition(Optional.of(3), Map.of()), TIMEOUT);
    simulator.runFor(Duration.ofSeconds(2));
    job.getCluster().getNodes().forEach(node -> node.getProcess().losePower());
    job.getCluster().getNodes().forEach(SimulatedNode::ensureRunning);
    isServiceDown = false;

    job.flushChannels();
    assertEachEventOnce(job, MAX_PENDING / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMigrationARepartitioningASplitAndAMergeCarryCallsThatHoldAMark(boolean isFused) {
    Job definition =
        (pipeline, parameters) -> {
          Codec<Event> codec =
              parameters.getBoolean("isExtended", false) ? EXTENDED_EVENTS : EVENTS;
          pipeline
              .readEvents(
                  "in",
                  BinaryFormat.of(codec, (key, value) -> EVENTS.decode(value, 0, value.length)),
                  Completeness.<Event>ofPartitions(event -> Instant.ofEpochMilli(event.value), "1"))
              .keyBy(KEY, Event::key)
              .sortByTime("sort")
              .mapAsync("call", EVENTS, OPTIONS, this::startCall)
              .keyBy(KEY, Event::key)
              .aggregateWindows("count", EventWindows.ofTumbling(Duration.ofMillis(100)), COUNT)
              .writeTo("out", orderedBy(KEY).exactlyOnce());
        };
    DeployedJob job =
        new DeployedJob(
            simulator,
            definition,
            new DeployOptions(Map.of(), Optional.of(2), Map.of(), isFused, Map.of()));
    isServiceDown = true;
    AsyncProducer producer = job.openProducer("in");
    producer.append(
        createEvents(0, 300).stream()
            .map(event -> encodeRecord("", EVENTS.encode(event)))
            .toList());
    producer.append(List.of(encodeRecord(BinaryRecord.MARK_KEY, Codecs.STRING.encode("infinity"))));
    simulator.runFor(Duration.ofSeconds(3));

    simulator.await(job.startUpgrade(Map.of("isExtended", "true")), TIMEOUT);
    simulator.await(job.startRepartition(Optional.of(3), Map.of()), TIMEOUT);
    changeRanges(
        job, ranges -> RangeStep.Begin.createSplit(ranges.get(0), ranges.get(0).range().end() / 2));
    changeRanges(job, ranges -> RangeStep.Begin.createMerge(ranges.get(1), ranges.get(2)));
    simulator.runFor(Duration.ofSeconds(3));
    assertThat(job.readSink("out", EVENTS)).isEmpty();

    isServiceDown = false;
    job.flushChannels();
    assertThat(job.readSink("out", EVENTS)).hasSize(30).allMatch(count -> count.value == 10);
    assertThat(idempotencyKeysByEvent.values()).hasSize(300).allMatch(keys -> keys.size() == 1);
  }

  @Test
  void anAdministratorRemovesAPendingCall() {
    DeployedJob job = deployJob(this::defineCopy, /* isFused= */ true);
    isServiceDown = true;
    AsyncProducer producer = job.openProducer("in");
    appendEvents(producer, 0, 20);
    simulator.await(producer.flush(), TIMEOUT);
    AdminClient admin = job.getCluster().startAdminClient();
    StateDirectory directory = admin.getStateDirectory();
    CompletableFuture<KeyState> state =
        CompletableFuture.completedFuture(new AsyncStateReader(directory, "job", "call", List.of()))
            .thenComposeAsync(reader -> reader.readState("k0"), directory.loop());
    String json = simulator.await(state, TIMEOUT).toJson();

    String edited = json.replaceFirst("(?s)\\{\\s*\"idempotencyKey\".*?}\\s*},", "");
    simulator.await(admin.replaceState(new ReplaceState("job", "call", "k0", edited)), TIMEOUT);
    isServiceDown = false;
    job.flushChannels();

    assertThat(job.readSink("out", EVENTS))
        .as(json)
        .containsExactlyInAnyOrderElementsOf(createEvents(1, 20));
  }

  @Test
  void anUpgradeWaitsForTheCallsOfAWorkingService() {
    DeployedJob job = deployJob(this::defineCopy, /* isFused= */ true);
    AsyncProducer producer = job.openProducer("in");
    appendEvents(producer, 0, MAX_PENDING);
    simulator.await(producer.flush(), TIMEOUT);

    simulator.await(job.startUpgrade(Map.of("version", "1")), TIMEOUT);

    assertEachEventOnce(job, MAX_PENDING);
  }

  @Test
  void aFlushDoesNotWaitForLaterCalls() {
    DeployedJob job = deployJob(this::defineCopy, /* isFused= */ true);
    AsyncProducer producer = job.openProducer("in");
    appendEvents(producer, 0, 100);
    simulator.await(producer.flush(), TIMEOUT);
    appendEventsForever(producer, 100);

    job.flushChannels();

    assertThat(job.readSink("out", EVENTS)).containsAll(createEvents(0, 100));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anIdleTimerWaitsForPendingCalls(boolean isFused) {
    DeployedJob job = deployJob(this::defineCount, isFused);
    AsyncProducer producer = job.openProducer("in");
    appendEvents(producer, 0, 10);
    simulator.runFor(Duration.ofSeconds(2));
    isServiceDown = true;
    appendEvents(producer, 10, 20);
    simulator.runFor(Duration.ofSeconds(30));
    assertThat(job.readSink("out", EVENTS)).isEmpty();

    isServiceDown = false;
    simulator.runFor(Duration.ofSeconds(30));
    assertThat(job.readSink("out", EVENTS)).hasSize(10).allMatch(count -> count.value == 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anIdleTimerFiresWhileOtherKeysHaveCalls(boolean isFused) {
    DeployedJob job = deployJob(this::defineCount, isFused);
    AsyncProducer producer = job.openProducer("in");
    producer.append(List.of(Bytes.encodeUtf8("idle,0")));
    appendEventsForever(producer, 0);

    simulator.runFor(Duration.ofSeconds(15));

    assertThat(job.readSink("out", EVENTS)).containsExactly(new Event("idle", 1));
  }

  private void defineCopy(Pipeline pipeline) {
    addCalls(pipeline).writeTo("out", orderedBy(KEY).exactlyOnce());
  }

  private void defineCount(Pipeline pipeline) {
    addCalls(pipeline)
        .keyBy(KEY, Event::key)
        .aggregateWindows(
            "count",
            Windows.<Event>ofTumbling(event -> 0, Duration.ofDays(1), Duration.ofSeconds(5)),
            COUNT)
        .writeTo("out", orderedBy(KEY).exactlyOnce());
  }

  private Flow<Event, KeyOrdered, ExactlyOnce> addCalls(Pipeline pipeline) {
    return pipeline
        .readLines("in", KEY, ',', 0)
        .map(
            "parse",
            EVENTS,
            line -> {
              String[] fields = line.toString().split(",", -1);
              return new Event(fields[0], Long.parseLong(fields[1]));
            })
        .keyBy(KEY, Event::key)
        .mapAsync("call", EVENTS, OPTIONS, this::startCall);
  }

  private CompletableFuture<Event> startCall(Event event, String idempotencyKey) {
    idempotencyKeysByEvent.computeIfAbsent(event, first -> new HashSet<>()).add(idempotencyKey);
    CompletableFuture<Event> response = new CompletableFuture<>();
    openCalls.removeIf(CompletableFuture::isDone);
    openCalls.add(response);
    peakOpenCount = Math.max(peakOpenCount, openCalls.size());
    if (!isServiceDown) {
      // Later calls of a key often finish first.
      simulator.schedule(
          Duration.ofMillis(150 - event.value * 7 % 100).toNanos(), () -> response.complete(event));
    }
    return response;
  }

  private DeployedJob deployJob(Consumer<Pipeline> definition, boolean isFused) {
    Job job =
        (pipeline, parameters) -> {
          parameters.getLong("version", 0);
          definition.accept(pipeline);
        };
    return new DeployedJob(
        simulator, job, new DeployOptions(Map.of(), Optional.of(1), Map.of(), isFused, Map.of()));
  }

  private void changeRanges(
      DeployedJob job, Function<List<RangeMap.Entry>, RangeStep.Begin> stepFactory) {
    int groupId = job.getPlan().getChainOf("call").groupId();
    ClusterView view =
        job.getCluster().findController().orElseThrow().getNode().getControl().getClusterView();
    RangeStep.Begin step =
        stepFactory.apply(view.findJob("job").orElseThrow().getRangeMap(groupId).entries());
    simulator.await(job.getCluster().startAdminClient().changeRange("job", "call", step), TIMEOUT);
  }

  private void assertEachEventOnce(DeployedJob job, int eventCount) {
    List<Event> results = new ArrayList<>(job.readSink("out", EVENTS));
    List<Event> expected = new ArrayList<>(createEvents(0, eventCount));
    // The sort is stable, so it keeps each key's order.
    results.sort(Comparator.comparing(Event::key));
    expected.sort(Comparator.comparing(Event::key));
    assertThat(results).isEqualTo(expected);
    assertThat(idempotencyKeysByEvent.values())
        .allMatch(keys -> keys.size() == 1)
        .doesNotHaveDuplicates();
  }

  private void appendEventsForever(AsyncProducer producer, int index) {
    appendEvents(producer, index, index + 1);
    simulator.schedule(
        Duration.ofMillis(20).toNanos(), () -> appendEventsForever(producer, index + 1));
  }

  private static void appendEvents(AsyncProducer producer, int fromIndex, int toIndex) {
    producer.append(
        createEvents(fromIndex, toIndex).stream()
            .map(event -> Bytes.encodeUtf8(event.key + "," + event.value))
            .toList());
  }

  private static Bytes encodeRecord(String key, byte[] value) {
    return Bytes.wrap(
        BinaryRecord.CODEC.encode(
            new BinaryRecord(0, Optional.of(Codecs.STRING.encode(key)), 0, Optional.of(value))));
  }

  private static List<Event> createEvents(int fromIndex, int toIndex) {
    return IntStream.range(fromIndex, toIndex)
        .mapToObj(index -> new Event("k" + index % 10, index))
        .toList();
  }
}
