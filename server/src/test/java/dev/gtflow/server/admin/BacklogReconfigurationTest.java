package dev.gtflow.server.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.runtime.state.memory.StateMemory;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reconfigurations must account for every record that waits for the slow stage "bill". */
class BacklogReconfigurationTest {
  private static final int LINE_COUNT = 1_500;
  private static final Key<String> KEY = Key.ofString("key");
  private static final Output<Charge> CHARGES = Output.of("charges", Charge.class);

  record Charge(String key, long sequence) {}

  private final AtomicBoolean isFactoryBroken = new AtomicBoolean();
  private final AtomicBoolean isSlow = new AtomicBoolean(true);
  private final AdminCluster cluster = new AdminCluster(1, TaskSettings.DEFAULT, this::createJob);

  /** "K" is a key that differs from the source's, and "!" one whose selector throws. */
  @ParameterizedTest
  @CsvSource({"!, 6", "K, 6", "K, 2", "K, 1"})
  void repartitioningKeepsDeadLetters(String keyPrefix, int partitionCount) {
    deployJob(Map.of("delayMillis", "20"));
    IntFunction<String> createKey = index -> (index % 10 == 0 ? keyPrefix : "k") + index % 97;
    sendLines(createKey);
    int chargeCount = readCharges().size();
    assertThat(chargeCount).isLessThan(LINE_COUNT);

    sendLines(createKey);
    repartitionJob(partitionCount);

    assertThat(readCharges().size()).isEqualTo(2 * chargeCount);
    assertThat(cluster.readSink("errors", DeadLetter.class).size())
        .isEqualTo(2 * (LINE_COUNT - chargeCount));
  }

  @Test
  void failedFactoryLeavesNoStoreRegistered() {
    deployJob(Map.of());
    cluster.awaitResult(cluster.admin.changeJob(AdminCluster.JOB, ChangeJob.Action.STOP));
    isFactoryBroken.set(true);

    for (int round = 0; round < 15; round++) {
      assertThatThrownBy(
              () ->
                  cluster.awaitResult(
                      cluster.admin.changeJob(AdminCluster.JOB, ChangeJob.Action.RESUME)))
          .hasMessageContaining("the factory fails");
      cluster.awaitResult(cluster.admin.changeJob(AdminCluster.JOB, ChangeJob.Action.STOP));
    }

    // Each registered store lowers the reserve of all others.
    StateMemory memory = cluster.getNode("a").getTaskHost().getStateMemory();
    assertThat(memory.getInputReserveBytes())
        .isEqualTo(new StateMemory(memory.getLimitBytes()).getInputReserveBytes());
  }

  @Test
  void upgradeCountsTheBacklogOfATaskWhoseFactoryFailed() {
    deployJob(Map.of("delayMillis", "50"));
    sendLines(index -> "k" + index % 97);
    storeBacklog();
    cluster.awaitResult(cluster.admin.changeJob(AdminCluster.JOB, ChangeJob.Action.STOP));
    isFactoryBroken.set(true);

    assertThatThrownBy(() -> cluster.awaitResult(cluster.upgradeJob(Map.of("isFixed", "true"))))
        .hasMessageFindingMatch("[1-9][0-9]+ records wait.*suspended");

    isFactoryBroken.set(false);
    cluster.awaitResult(cluster.admin.changeJob(AdminCluster.JOB, ChangeJob.Action.RESUME));
    assertThat(readCharges()).hasSize(LINE_COUNT).doesNotHaveDuplicates();
  }

  @Test
  void upgradeCountsTheUncommittedBacklogOfASuspendedTask() {
    deployJob(Map.of("delayMillis", "3", "resumingSequence", "" + (LINE_COUNT - 1)));
    sendLines(index -> "k");
    storeBacklog();
    // Without a delay, no checkpoint separates the last records from the failure.
    isSlow.set(false);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    UpgradeOptions fix = new UpgradeOptions(Map.of("isFixed", "true"), Map.of(), false);

    assertThatThrownBy(() -> cluster.awaitResult(cluster.admin.upgradeJob(AdminCluster.JOB, fix)))
        .hasMessageFindingMatch("[1-9][0-9]* records wait.*suspended");

    cluster.awaitResult(cluster.admin.upgradeJob(AdminCluster.JOB, fix.withMixedVersions()));
    assertThat(readCharges()).hasSize(LINE_COUNT).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longDrainSurvivesTheLossOfTheLeader(boolean restartsAllNodes) {
    deployJob(Map.of("delayMillis", "100"));
    sendLines(index -> "k" + index % 97);
    CompletableFuture<Void> upgrade = cluster.upgradeJob(Map.of("isFixed", "true"));
    cluster.simulator.runFor(Duration.ofSeconds(27));
    assertThat(cluster.getJobState()).isEqualTo(JobState.QUIESCING);

    Stream.of("a", "b", "c")
        .filter(id -> restartsAllNodes || cluster.getNode(id).getControl().isLeader())
        .forEach(cluster::restartNode);

    cluster.awaitResult(upgrade);
    assertThat(readCharges()).hasSize(LINE_COUNT).doesNotHaveDuplicates();
  }

  private Job createJob(Simulator simulator) {
    return (pipeline, parameters) -> {
      long delayNanos = MILLISECONDS.toNanos(parameters.getLong("delayMillis", 0));
      long resumingSequence = parameters.getLong("resumingSequence", -1);
      boolean isFixed = parameters.getBoolean("isFixed", false);
      var type = Guarantee.orderedBy(KEY).exactlyOnce();
      var outputs =
          pipeline
              .readLines("lines", KEY, ',', 0)
              .map(
                  "parse",
                  CHARGES.codec(),
                  line -> {
                    String[] fields = line.toString().split(",", -1);
                    return new Charge(fields[0], Long.parseLong(fields[1]));
                  })
              .keyBy(KEY, BacklogReconfigurationTest::selectKey)
              .process(
                  "bill",
                  type,
                  context -> {
                    if (isFactoryBroken.get() && !isFixed) {
                      throw new IllegalStateException("the factory fails");
                    }
                    Emitter<Charge> emitter = context.getEmitter(CHARGES);
                    return new OneInputOperator<Charge>() {
                      @Override
                      public void process(Charge charge) {
                        simulator.chargeTime(isSlow.get() ? delayNanos : 0);
                        emitter.emit(charge);
                        if (charge.sequence() == resumingSequence) {
                          context.resumeLater();
                        }
                      }

                      @Override
                      public void onResume() {
                        if (!isFixed) {
                          // An exception would become a dead letter.
                          throw new AssertionError("onResume fails");
                        }
                      }
                    };
                  },
                  CHARGES,
                  DeadLetter.OUTPUT);
      outputs.get(CHARGES).writeTo("out", type);
      outputs.get(DeadLetter.OUTPUT).writeTo("errors", Guarantee.unordered().exactlyOnce());
    };
  }

  private static String selectKey(Charge charge) {
    if (charge.key().startsWith("!")) {
      throw new IllegalArgumentException("invalid key " + charge.key());
    }
    return charge.key().toLowerCase(Locale.ROOT);
  }

  private void deployJob(Map<String, String> parameters) {
    cluster.awaitResult(
        cluster.admin.deployJob(
            AdminCluster.JOB,
            AdminCluster.JAR,
            new DeployOptions(parameters, Optional.of(3), Map.of(), false, Map.of())));
  }

  private void sendLines(IntFunction<String> createKey) {
    cluster.awaitResult(
        cluster.sendLines(
            IntStream.range(0, LINE_COUNT)
                .mapToObj(index -> createKey.apply(index) + "," + index)
                .toArray(String[]::new)));
  }

  /** A merge of all tasks migrates this job, and the children of a split inherit the backlog. */
  private void storeBacklog() {
    repartitionJob(1);
    repartitionJob(4);
  }

  private void repartitionJob(int partitionCount) {
    cluster.simulator.await(
        cluster.admin.repartitionJob(AdminCluster.JOB, Optional.of(partitionCount), Map.of()),
        Duration.ofSeconds(4));
  }

  private List<Charge> readCharges() {
    cluster.awaitResult(cluster.admin.flushJob(AdminCluster.JOB, AdminCluster.TIMEOUT));
    return cluster.readSink("out", Charge.class);
  }
}
