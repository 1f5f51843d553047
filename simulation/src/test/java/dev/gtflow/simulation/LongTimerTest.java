package dev.gtflow.simulation;

import static dev.gtflow.api.Guarantee.unordered;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.IdleTimer;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.KeyedTimer;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers of several minutes, through outages and steps of the clock. */
class LongTimerTest {
  private static final Key<Text> KEY = Key.ofText("key");
  private static final Output<String> EVENTS = new Output<>("events", Codecs.STRING);
  private static final Duration TIMEOUT = Duration.ofSeconds(200);

  private final Simulator simulator = new Simulator(1);
  private boolean isFailing;
  private boolean readsClock;
  private Optional<Long> fixedDeadlineMillis = Optional.empty();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInterruptionIsNoIdleTime(boolean suspendsSender) {
    DeployedJob job = deployJob(/* isFused= */ !suspendsSender);
    AsyncProducer producer = job.openProducer("in");
    producer.append(List.of(Bytes.encodeUtf8("a")));
    simulator.runFor(Duration.ofSeconds(110));

    if (suspendsSender) {
      isFailing = true;
      producer.append(List.of(Bytes.encodeUtf8("ignored")));
    } else {
      job.getCluster().getNodes().forEach(node -> node.getProcess().losePower());
    }
    simulator.runFor(Duration.ofSeconds(100));
    isFailing = false;
    job.getCluster().getNodes().forEach(SimulatedNode::ensureRunning);
    simulator.await(job.startChange(ChangeJob.Action.RESUME), DeployedJob.TIMEOUT);
    simulator.runFor(Duration.ofSeconds(40));
    simulator.await(job.startRepartition(Optional.of(3), Map.of()), DeployedJob.TIMEOUT);
    simulator.runFor(Duration.ofSeconds(40));
    assertThat(job.readSink("out", Codecs.STRING)).containsExactly("timer");

    // The idle time before the interruptions still counts.
    simulator.runFor(Duration.ofSeconds(80));
    assertThat(job.readSink("out", Codecs.STRING)).containsExactly("timer", "idle");
  }

  @Test
  void theCorrectionOfOneSlowClockFiresNoTimerEarly() {
    DeployedJob job = deployJob(/* isFused= */ true);
    setTimersBeforeClockStep(job);
    simulator.runFor(TIMEOUT.minusSeconds(20));
    assertThat(job.readSink("out", Codecs.STRING)).isEmpty();

    simulator.runFor(Duration.ofSeconds(40));
    assertThat(job.readSink("out", Codecs.STRING)).containsExactly("timer", "idle");
  }

  @Test
  void theCorrectionOfOneSlowClockKeepsATimeOfDay() {
    DeployedJob job = deployJob(/* isFused= */ true);
    fixedDeadlineMillis =
        Optional.of(simulator.getWallClockMillis() + Duration.ofMinutes(32).toMillis());
    setTimersBeforeClockStep(job);
    simulator.runFor(Duration.ofSeconds(70));
    assertThat(job.readSink("out", Codecs.STRING)).isEmpty();

    simulator.runFor(Duration.ofSeconds(20));
    assertThat(job.readSink("out", Codecs.STRING)).containsExactly("timer");
  }

  @Test
  @KnownIssue(
      title = "A time-of-day timer can be late after a clock step",
      failurePattern = "(?s)could not find.*timer")
  void theCorrectionOfOneSlowClockKeepsATimeOfDayInCodeThatReadsTheClock() {
    readsClock = true;
    theCorrectionOfOneSlowClockKeepsATimeOfDay();
  }

  /** Takes 40 s, in which the cluster follows a clock that is 30 minutes slow. */
  private void setTimersBeforeClockStep(DeployedJob job) {
    List<SimulatedNode> nodes = job.getCluster().getNodes();
    nodes.forEach(node -> node.getProcess().losePower());
    nodes.stream().skip(1).forEach(node -> node.setClockOffset(Duration.ofMinutes(30)));
    nodes.stream().limit(2).forEach(SimulatedNode::ensureRunning);
    simulator.runFor(Duration.ofSeconds(30));
    job.openProducer("in").append(List.of(Bytes.encodeUtf8("a")));
    simulator.runFor(Duration.ofSeconds(10));

    nodes.forEach(SimulatedNode::ensureRunning);
  }

  private DeployedJob deployJob(boolean isFused) {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("in", KEY, ',', 0)
                .filter("check", this::isKeyLine)
                .keyBy(KEY, line -> line)
                .process(
                    "remind", Guarantee.orderedBy(KEY).exactlyOnce(), this::createReminder, EVENTS)
                .get(EVENTS)
                .writeTo("out", unordered().exactlyOnce());
    return new DeployedJob(
        simulator, job, new DeployOptions(Map.of(), Optional.of(2), Map.of(), isFused, Map.of()));
  }

  private boolean isKeyLine(Text line) {
    if (isFailing) {
      throw new IllegalStateException("the job is set to fail");
    }
    return line.getLength() == 1;
  }

  private OneInputOperator<Text> createReminder(KeyedContext<Text> context) {
    Emitter<String> events = context.getEmitter(EVENTS);
    KeyedTimer timer = context.getTimer("reminder", deadline -> events.emit("timer"));
    IdleTimer idleTimer = context.getIdleTimer("idle", TIMEOUT, () -> events.emit("idle"));
    return line -> {
      if (readsClock) {
        assertThat(context.getCurrentTimeMillis()).isPositive();
      }
      timer.set(
          fixedDeadlineMillis.orElseGet(() -> context.getCurrentTimeMillis() + TIMEOUT.toMillis()));
      idleTimer.restart();
    };
  }
}
