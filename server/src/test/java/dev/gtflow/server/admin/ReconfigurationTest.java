package dev.gtflow.server.admin;

import static dev.gtflow.server.admin.AdminCluster.JOB;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades and repartitionings while records wait in the channel between "parse" and "bill". */
class ReconfigurationTest {
  private static final int LINE_COUNT = 2_000;

  record Charge(String key, long sequence, long parseVersion, long billVersion) {}

  private AdminCluster cluster = createCluster(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upgradeLetsNoChannelRecordCrossVersions(boolean isStopped) {
    deployAndSend(Map.of("delayMillis", "2"));
    if (isStopped) {
      changeJob(ChangeJob.Action.STOP);
    }
    cluster.awaitResult(cluster.upgradeJob(Map.of("version", "2")));

    assertThat(cluster.getJob().state()).isEqualTo(isStopped ? "stopped" : "running");
    changeJob(ChangeJob.Action.RESUME);
    sendLines(LINE_COUNT);
    assertThat(readCharges(2 * LINE_COUNT))
        .allMatch(
            charge ->
                charge.parseVersion() == charge.billVersion()
                    && charge.billVersion() == 1 + charge.sequence() / LINE_COUNT);
  }

  @Test
  void upgradeBehindASuspendedTaskNeedsMixedVersionsAndReroutesByTheNewKey() {
    deployAndSend(Map.of("failingSequence", "7"));
    UpgradeOptions fix =
        new UpgradeOptions(Map.of("failingSequence", "-1", "keySuffix", "-new"), Map.of(), false);

    assertThatThrownBy(() -> cluster.awaitResult(cluster.admin.upgradeJob(JOB, fix)))
        .hasMessageFindingMatch("[1-9][0-9]+ records wait.*suspended")
        .hasMessageContaining("--allow-mixed-versions");
    cluster.awaitResult(cluster.admin.upgradeJob(JOB, fix.withMixedVersions().withRegrouping()));

    sendLines(LINE_COUNT);
    readCharges(2 * LINE_COUNT);
  }

  @Test
  void upgradeWhoseOperatorCannotStartRollsBack() {
    deployAndSend(Map.of());

    assertThatThrownBy(() -> cluster.awaitResult(cluster.upgradeJob(Map.of("version", "0"))))
        .hasMessageContaining("continues with its old code");

    sendLines(LINE_COUNT);
    assertThat(readCharges(2 * LINE_COUNT)).allMatch(charge -> charge.billVersion() == 1);
  }

  /** The backlog would take 100 s to drain. With 2 partitions, its channel becomes fused. */
  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void repartitioningCarriesABacklogInOrder(int partitionCount) {
    deployAndSend(Map.of("delayMillis", "150", "isShuffled", "false"));

    for (int count : List.of(partitionCount, 4)) {
      cluster.simulator.await(repartitionJob(count), Duration.ofSeconds(5));
      cluster.restartNode("b");
      cluster.simulator.runFor(Duration.ofSeconds(3));
    }
    sendLines(LINE_COUNT);

    readCharges(2 * LINE_COUNT);
  }

  /** The backlog would take 100 s to drain. */
  @Test
  void repartitioningCarriesABacklogBesideStateThatFillsTheCache() {
    deployAndSend(Map.of("delayMillis", "150", "isShuffled", "false", "stateBytes", "700000"));
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(
            Stream.of("a", "b", "c").map(id -> cluster.getNode(id).getTaskHost().getStateMemory()))
        .anyMatch(memory -> memory.getUsedBytes() > memory.getLimitBytes() / 4 * 3);

    cluster.simulator.await(repartitionJob(2), Duration.ofSeconds(10));

    readCharges(LINE_COUNT);
  }

  @Test
  void repartitionsIntoATaskWhoseStateExceedsTheMemory() {
    deployAndSend(Map.of("stateBytes", "400000"));
    readCharges(LINE_COUNT);
    cluster.awaitResult(repartitionJob(1));

    sendLines(LINE_COUNT);
    readCharges(2 * LINE_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"QUIESCING, true", "IMPORTING, true", "QUIESCING, false", "IMPORTING, false"})
  void abortRestoresTheOldJob(JobState state, boolean isUpgrade) {
    // Only a repartitioning that fuses the stages has these states.
    deployAndSend(Map.of("delayMillis", "2", "startMillis", "500", "isShuffled", "" + isUpgrade));
    CompletableFuture<Void> change =
        isUpgrade ? cluster.upgradeJob(Map.of("version", "2")) : repartitionJob(2);
    assertThat(
            cluster.simulator.runUntil(() -> cluster.getJobState() == state, AdminCluster.TIMEOUT))
        .isTrue();

    changeJob(ChangeJob.Action.ABORT);

    assertThatThrownBy(() -> cluster.awaitResult(change)).hasMessageContaining("aborted");
    sendLines(LINE_COUNT);
    assertThat(readCharges(2 * LINE_COUNT)).allMatch(charge -> charge.billVersion() == 1);
    assertThat(cluster.getJob().tasks()).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abortCancelsAnUpgradeWhoseJarIsBeingChecked(boolean hasEarlierFailure) {
    deployAndSend(Map.of());
    if (hasEarlierFailure) {
      cluster.awaitResult(cluster.upgradeJob(Map.of("version", "0")).exceptionally(cause -> null));
    }
    CompletableFuture<Void> upgrade =
        cluster.upgradeJob(Map.of("version", "2", "defineMillis", "5000"));
    cluster.simulator.runFor(Duration.ofSeconds(2));

    CompletableFuture<Void> abort = cluster.admin.changeJob(JOB, ChangeJob.Action.ABORT);

    assertThatThrownBy(() -> cluster.awaitResult(upgrade)).hasMessageContaining("aborted");
    assertThat(abort).isCompleted();
    sendLines(LINE_COUNT);
    assertThat(readCharges(2 * LINE_COUNT)).allMatch(charge -> charge.billVersion() == 1);
  }

  @Test
  void abortCancelsAnUpgradeAtTheStartOfItsCheck() {
    deployAndSend(Map.of());
    CompletableFuture<Void> upgrade =
        cluster.upgradeJob(Map.of("version", "2", "defineMillis", "900"));
    cluster.simulator.runFor(Duration.ofMillis(300));

    changeJob(ChangeJob.Action.ABORT);

    assertThatThrownBy(() -> cluster.awaitResult(upgrade)).hasMessageContaining("aborted");
  }

  @Test
  void upgradeToTheDeployedSettingsCancelsAnUpgradeThatIsBeingChecked() {
    deployAndSend(Map.of("version", "1"));
    CompletableFuture<Void> upgrade =
        cluster.upgradeJob(Map.of("version", "2", "defineMillis", "900"));
    cluster.simulator.runFor(Duration.ofMillis(300));

    upgradeToVersion1();

    assertThatThrownBy(() -> cluster.awaitResult(upgrade)).hasMessageContaining("another request");
    sendLines(LINE_COUNT);
    assertThat(readCharges(2 * LINE_COUNT)).allMatch(charge -> charge.billVersion() == 1);
  }

  @Test
  void upgradeToTheDeployedSettingsIsRefusedDuringAnotherChange() {
    deployAndSend(Map.of("version", "1"));
    CompletableFuture<Void> upgrade =
        cluster.upgradeJob(Map.of("version", "2", "defineMillis", "900"));
    assertThat(
            cluster.simulator.runUntil(
                () -> cluster.getJobState().isReconfiguring(), AdminCluster.TIMEOUT))
        .isTrue();

    assertThatThrownBy(this::upgradeToVersion1).hasMessageContaining("another request is changing");

    cluster.awaitResult(upgrade);
  }

  @Test
  void abortFailsAfterARetentionChangeThatFollowsAFailedUpgrade() {
    deployAndSend(Map.of());
    assertThatThrownBy(() -> cluster.awaitResult(cluster.upgradeJob(Map.of("version", "0"))))
        .hasMessageContaining("continues with its old code");
    cluster.awaitResult(
        cluster.admin.upgradeJob(
            JOB, new UpgradeOptions(Map.of(), Map.of("out", 60_000L), false).withDataLoss()));

    assertThatThrownBy(() -> changeJob(ChangeJob.Action.ABORT))
        .hasMessageContaining("has no unfinished upgrade");
  }

  private void upgradeToVersion1() {
    cluster.awaitResult(
        cluster.admin.upgradeJob(JOB, new UpgradeOptions(Map.of("version", "1"), Map.of(), false)));
  }

  @Test
  void shorterRetentionNeedsConsentAndRestartsNoTask() {
    deployAndSend(Map.of());
    readCharges(LINE_COUNT);
    UpgradeOptions shorter = new UpgradeOptions(Map.of(), Map.of("out", 30_000L), false);

    assertThatThrownBy(() -> cluster.awaitResult(cluster.admin.upgradeJob(JOB, shorter)))
        .hasMessageContainingAll("from unlimited to 30s", "2000 written", "--allow-data-loss");
    cluster.awaitResult(cluster.admin.upgradeJob(JOB, shorter.withDataLoss()));
    cluster.awaitResult(
        cluster.admin.upgradeJob(
            JOB, AdminCluster.JAR, new UpgradeOptions(Map.of(), Map.of("out", 60_000L), false)));
    cluster.awaitResult(
        cluster.admin.upgradeJob(
            JOB,
            new UpgradeOptions(
                Map.of("version", "2"),
                Map.of(),
                false,
                false,
                false,
                /* isDryRun= */ true,
                Map.of(),
                Map.of())));

    assertThat(cluster.getJob().tasks()).extracting(TaskSummary::epoch).containsOnly(1L);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void backlogSurvivesRandomChangesAbortsAndFaults(long seed) {
    cluster = createCluster(seed);
    RandomGenerator random = cluster.simulator.createRandom();
    deployAndSend(Map.of("delayMillis", "10", "isShuffled", "" + random.nextBoolean()));
    int roundCount = 5;
    for (int round = 1; round < roundCount; round++) {
      CompletableFuture<Void> change =
          random.nextInt(3) == 0
              ? cluster.upgradeJob(Map.of("version", "" + (1 + round % 2)))
              : repartitionJob(random.nextInt(1, 6));
      List<CompletableFuture<Void>> requests = new ArrayList<>(List.of(change));
      for (int faultIndex = 0; faultIndex < 2; faultIndex++) {
        cluster.simulator.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(4, 11))));
        String nodeId = List.of("a", "b", "c").get(random.nextInt(3));
        switch (random.nextInt(4)) {
          case 0 -> requests.add(cluster.admin.changeJob(JOB, ChangeJob.Action.ABORT));
          case 1 -> {
            cluster.getProcess(nodeId).pause();
            cluster.simulator.runFor(Duration.ofMillis(random.nextInt(6_000)));
            cluster.getProcess(nodeId).resume();
          }
          default -> cluster.restartNode(nodeId);
        }
      }
      requests.forEach(request -> cluster.awaitResult(request.exceptionally(refusal -> null)));
      assertThat(change.isCompletedExceptionally() && requests.size() == 1)
          .as("%s", change)
          .isFalse();
      sendLines(round * LINE_COUNT);
    }
    assertThat(readCharges(roundCount * LINE_COUNT))
        .allMatch(charge -> charge.parseVersion() == charge.billVersion());
  }

  private static AdminCluster createCluster(long seed) {
    return new AdminCluster(
        seed, TaskSettings.DEFAULT.limitToHeap(32 << 20), ReconfigurationTest::createJob);
  }

  private static Job createJob(Simulator simulator) {
    return (pipeline, parameters) -> {
      simulator.chargeTime(MILLISECONDS.toNanos(parameters.getLong("defineMillis", 0)));
      long version = parameters.getLong("version", 1);
      long delayMillis = parameters.getLong("delayMillis", 0);
      long startMillis = parameters.getLong("startMillis", 0);
      long failingSequence = parameters.getLong("failingSequence", -1);
      String state = "x".repeat((int) parameters.getLong("stateBytes", 1));
      String keySuffix = parameters.getString("keySuffix", "");
      boolean isShuffled = parameters.getBoolean("isShuffled", true);
      Key<String> sourceKey = Key.ofString("key");
      Key<String> key = isShuffled ? Key.ofString("customer") : sourceKey;
      var type = Guarantee.orderedBy(key).exactlyOnce();
      Output<Charge> output = new Output<>("charges", Codecs.ofRecord(Charge.class));
      AtomicBoolean isDefined = new AtomicBoolean();
      var keyed =
          pipeline
              .readLines("lines", sourceKey, ',', 0)
              .map(
                  "parse",
                  output.codec(),
                  line -> {
                    String[] fields = line.toString().split(",", -1);
                    return new Charge(fields[0], Long.parseLong(fields[1]), version, 0);
                  })
              .keyBy(key, charge -> charge.key() + keySuffix);
      (isShuffled ? keyed.commitArrivalOrder("merge") : keyed)
          .process(
              "bill",
              type,
              context -> {
                if (isDefined.get()) {
                  Objects.checkIndex(version - 1, 2);
                  simulator.chargeTime(MILLISECONDS.toNanos(startMillis));
                }
                ValueState<String> value = context.getValueState("value", Codecs.STRING);
                Emitter<Charge> emitter = context.getEmitter(output);
                return charge -> {
                  if (charge.sequence() == failingSequence) {
                    throw new IllegalArgumentException("invalid charge");
                  }
                  simulator.chargeTime(MILLISECONDS.toNanos(delayMillis));
                  if (charge.sequence() < 50) {
                    value.set(state);
                  }
                  emitter.emit(
                      new Charge(charge.key(), charge.sequence(), charge.parseVersion(), version));
                };
              },
              output)
          .get(output)
          .writeTo("out", type);
      isDefined.set(true);
    };
  }

  private void deployAndSend(Map<String, String> parameters) {
    cluster.awaitResult(
        cluster.admin.deployJob(
            JOB,
            AdminCluster.JAR,
            new DeployOptions(parameters, Optional.of(2), Map.of("bill", 3), true, Map.of())));
    sendLines(0);
  }

  private void sendLines(int firstSequence) {
    cluster.awaitResult(
        cluster.sendLines(
            IntStream.range(firstSequence, firstSequence + LINE_COUNT)
                .mapToObj(sequence -> "k" + sequence % 50 + "," + sequence)
                .toArray(String[]::new)));
  }

  private CompletableFuture<Void> repartitionJob(int partitionCount) {
    return cluster.admin.repartitionJob(JOB, Optional.empty(), Map.of("bill", partitionCount));
  }

  private void changeJob(ChangeJob.Action action) {
    cluster.awaitResult(cluster.admin.changeJob(JOB, action));
  }

  /** Also requires each record once, and each key's records in order. */
  private List<Charge> readCharges(int expectedCount) {
    cluster.awaitResult(cluster.admin.flushJob(JOB, AdminCluster.TIMEOUT));
    List<Charge> charges = cluster.readSink("out", Charge.class);
    assertThat(charges).extracting(Charge::sequence).hasSize(expectedCount).doesNotHaveDuplicates();
    assertThat(charges.stream().collect(Collectors.groupingBy(Charge::key)).values())
        .allSatisfy(ofKey -> assertThat(ofKey).extracting(Charge::sequence).isSorted());
    return charges;
  }
}
