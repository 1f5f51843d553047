package dev.gtflow.simulation;

import static dev.gtflow.api.Guarantee.orderedBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.library.Windows;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.IdleTimer;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers and resumptions that become due together, after a stop or a repartitioning. */
class CallbackOrderTest {
  private record Event(Text key, long value) {}

  private static final Key<Text> KEY = Key.ofText("key");
  private static final Output<Event> EVENTS = Output.of("events", Event.class);
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(40);
  private static final int EVENT_COUNT = 3000;

  private final Simulator simulator = new Simulator(1);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anIdleTimerWaitsForEarlierUpstreamTimers(boolean isFused) {
    DeployedJob job =
        deployJob(
            (pipeline, parameters) ->
                pipeline
                    .readLines("in", KEY, ',', 0)
                    .map("parse", EVENTS.codec(), CallbackOrderTest::parseEvent)
                    .keyBy(KEY, Event::key)
                    .aggregateWindows(
                        "short",
                        Windows.ofTumbling(Event::value, Duration.ofMillis(1), SHORT_TIMEOUT),
                        createCount())
                    .keyBy(KEY, Event::key)
                    .aggregateWindows(
                        "long",
                        Windows.ofTumbling(event -> 0, Duration.ofDays(1), LONG_TIMEOUT),
                        createCount())
                    .writeTo("out", orderedBy(KEY).exactlyOnce()),
            Map.of(),
            isFused);
    sendLines(job, "a,1", "a,2", "a,3");

    stopBeyondTimeouts(job);

    assertThat(readValues(job)).containsExactly(3L);
  }

  @Test
  void idleTimersOfOneStageFireInDeadlineOrder() {
    DeployedJob job =
        deployJob(
            (pipeline, parameters) ->
                pipeline
                    .readLines("in", KEY, ',', 0)
                    .keyBy(KEY, line -> line)
                    .process(
                        "timers",
                        orderedBy(KEY).exactlyOnce(),
                        context -> {
                          List<IdleTimer> timers =
                              Stream.of(LONG_TIMEOUT, SHORT_TIMEOUT)
                                  .map(timeout -> createEmittingTimer(context, timeout))
                                  .toList();
                          return line -> timers.forEach(IdleTimer::restart);
                        },
                        EVENTS)
                    .get(EVENTS)
                    .writeTo("out", orderedBy(KEY).exactlyOnce()),
            Map.of(),
            /* isFused= */ true);
    sendLines(job, "a");

    stopBeyondTimeouts(job);

    assertThat(readValues(job))
        .containsExactly(SHORT_TIMEOUT.toSeconds(), LONG_TIMEOUT.toSeconds());
  }

  @Test
  void timersDoNotOvertakeTheBacklogOfAFusedChannel() {
    DeployedJob job =
        deployJob(
            (pipeline, parameters) ->
                pipeline
                    .readLines("in", KEY, ',', 0)
                    .keyBy(KEY, line -> line)
                    .process("expand", orderedBy(KEY).exactlyOnce(), Expander::new, EVENTS)
                    .get(EVENTS)
                    .keyBy(KEY, Event::key)
                    .process(
                        "slow",
                        orderedBy(KEY).exactlyOnce(),
                        context -> {
                          Emitter<Event> emitter = context.getEmitter(EVENTS);
                          return event -> {
                            simulator.chargeTime(Duration.ofMillis(5).toNanos());
                            emitter.emit(event);
                          };
                        },
                        EVENTS)
                    .get(EVENTS)
                    .writeTo("out", orderedBy(KEY).exactlyOnce()),
            Map.of("slow", 1),
            /* isFused= */ true);
    sendLines(job, "a");

    simulator.await(job.startRepartition(Optional.empty(), Map.of("slow", 2)), DeployedJob.TIMEOUT);
    job.flushChannels();

    assertThat(job.getPlan().getChainOf("slow")).isEqualTo(job.getPlan().getChainOf("expand"));
    assertThat(readValues(job)).hasSize(EVENT_COUNT + 1).doesNotHaveDuplicates().isSorted();
  }

  /** Emits the values below {@link #EVENT_COUNT} for a line, and that value 3 s later. */
  private record Expander(KeyedContext<Text> context, Emitter<Event> emitter)
      implements OneInputOperator<Text> {
    Expander(KeyedContext<Text> context) {
      this(context, context.getEmitter(EVENTS));
    }

    @Override
    public void process(Text line) {
      LongStream.range(0, EVENT_COUNT).forEach(value -> emitter.emit(new Event(line, value)));
      context.setTimer(context.getCurrentTimeMillis() + 3000);
    }

    @Override
    public void onTimer(long timeMillis) {
      emitter.emit(new Event(context.getKey(), EVENT_COUNT));
    }
  }

  private static IdleTimer createEmittingTimer(KeyedContext<Text> context, Duration timeout) {
    Emitter<Event> emitter = context.getEmitter(EVENTS);
    return context.getIdleTimer(
        "timer-" + timeout.toSeconds(),
        timeout,
        () -> emitter.emit(new Event(context.getKey(), timeout.toSeconds())));
  }

  private static WindowAggregate<Text, Event, Long, Event> createCount() {
    return WindowAggregate.ofCount(EVENTS.codec(), (key, window, count) -> new Event(key, count));
  }

  private static Event parseEvent(Text line) {
    String[] fields = line.toString().split(",", -1);
    return new Event(Text.of(fields[0]), Long.parseLong(fields[1]));
  }

  private DeployedJob deployJob(Job job, Map<String, Integer> stageCounts, boolean isFused) {
    return new DeployedJob(
        simulator,
        job,
        new DeployOptions(Map.of(), Optional.of(2), stageCounts, isFused, Map.of()));
  }

  private void sendLines(DeployedJob job, String... lines) {
    job.openProducer("in").append(Stream.of(lines).map(Bytes::encodeUtf8).toList());
    simulator.runFor(Duration.ofSeconds(1));
  }

  private void stopBeyondTimeouts(DeployedJob job) {
    simulator.await(job.startChange(ChangeJob.Action.STOP), DeployedJob.TIMEOUT);
    simulator.runFor(LONG_TIMEOUT);
    simulator.await(job.startChange(ChangeJob.Action.RESUME), DeployedJob.TIMEOUT);
    simulator.runFor(LONG_TIMEOUT.multipliedBy(2));
  }

  private static List<Long> readValues(DeployedJob job) {
    return job.readSink("out", EVENTS.codec()).stream().map(Event::value).toList();
  }
}
