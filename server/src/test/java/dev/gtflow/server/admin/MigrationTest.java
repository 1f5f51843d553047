package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.client.Cursor;
import dev.gtflow.protocol.admin.ReplaceState;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.server.admin.EvolvingJob.V1;
import dev.gtflow.server.admin.EvolvingJob.V2;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MigrationTest {
  private static final UpgradeOptions WITHOUT_RULES =
      new UpgradeOptions(Map.of("version", "2"), Map.of(), false);
  private static final UpgradeOptions UPGRADE =
      WITHOUT_RULES.withRules(
          Map.of("number", "ledger", "number/last", "latest", "Line.number", "position"),
          Map.of("Entry.currency", "EUR"));
  private static final String[] KEYS = {"a", "b", "c", "a key that does not fit into a row"};

  @Test
  void convertsEveryKindOfStateAndOldSinkRecordsThroughAKill() {
    AdminCluster cluster = deployEvolvingJob();
    sendRound(cluster);
    Cursor cursor = cluster.readPage("out", V1.Line.class, Optional.empty()).cursor();
    sendRound(cluster);

    CompletableFuture<Void> upgrade = cluster.admin.upgradeJob(AdminCluster.JOB, UPGRADE);
    while (cluster.getJobState() != JobState.IMPORTING && !upgrade.isDone()) {
      cluster.simulator.runFor(Duration.ofMillis(1));
    }
    cluster.restartNode("b");
    cluster.awaitResult(upgrade);
    sendRound(cluster);

    assertThat(cluster.readPage("out", V2.Entry.class, Optional.of(cursor)).records())
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(KEYS)
                .flatMap(
                    key ->
                        Stream.of(2, 3)
                            .map(
                                position ->
                                    new V2.Entry(
                                        V2.Status.OPEN, key, position, Optional.empty(), "EUR")))
                .toList());
    record Line(String key, long number, V1.Status status) {}
    assertThat(cluster.readSink("out", Line.class))
        .hasSize(3 * KEYS.length)
        .contains(new Line("a", 3, V1.Status.OPEN));
  }

  @Test
  void namesWhatAnUpgradeMustDeclare() {
    AdminCluster cluster = deployEvolvingJob();
    assertThatThrownBy(() -> upgradeJob(cluster, WITHOUT_RULES))
        .hasMessageContaining("--default Entry.currency=VALUE");
    assertThatThrownBy(
            () ->
                upgradeJob(
                    cluster,
                    UPGRADE.withRules(Map.of("Line.number", "position"), UPGRADE.defaults())))
        .hasMessageContainingAll("all data of stage \"number\"", "--allow-data-loss");
    assertThatThrownBy(
            () ->
                upgradeJob(
                    cluster,
                    UPGRADE
                        .withRules(
                            Map.of("Line.number", "position", "numbr", "ledger"),
                            UPGRADE.defaults())
                        .withDataLoss()))
        .hasMessageContaining("numbr=ledger matches no change");
    upgradeJob(cluster, UPGRADE);
    assertThatThrownBy(
            () ->
                upgradeJob(
                    cluster,
                    new UpgradeOptions(Map.of(), Map.of(), true)
                        .withRules(Map.of("Entry.position", "number"), Map.of())))
        .hasMessageContainingAll("from long to int", "lacks the constant DISPUTED");
  }

  @Test
  void rollsBackAnAddedStageAndSinkWhichThenStartEmpty() {
    AdminCluster cluster = new AdminCluster(1);
    cluster.awaitResult(cluster.deployJob(Map.of()));
    for (long round = 1; round <= 2; round++) {
      cluster.awaitResult(cluster.upgradeJob(Map.of("hasGrandTotal", "true")));
      cluster.awaitResult(cluster.sendLines("a,1", "b,2"));
      assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("a", round, "b", 2 * round));
      assertThat(cluster.readSink("grand-totals", SumJob.Sum.class))
          .hasSize(2)
          .endsWith(new SumJob.Sum("all", 3));
      upgradeJob(cluster, new UpgradeOptions(Map.of(), Map.of(), true).withDataLoss());
    }
  }

  @Test
  void copiesReplacesAndDeletesAKeysStateDurably() {
    AdminCluster cluster = deployEvolvingJob();
    sendRound(cluster);
    String first = accessState(cluster, Optional.empty());
    String line = "{\"key\":\"a\",\"number\":1,\"status\":\"OPEN\"}";
    assertThat(first)
        .endsWith(
            "\"state\":{\"row\":{\"COUNT\":1},\"last\":%1$s,\"list\":[%1$s],\"map\":[[1,%1$s]]},\"timers\":{\"(default)\":null,\"due\":4000000000000}}"
                .formatted(line));
    sendRound(cluster);
    String second = accessState(cluster, Optional.empty());
    String unconditional = first.replaceFirst("\"version\":\"\\w+\",", "");
    assertThatThrownBy(() -> accessState(cluster, Optional.of(first)))
        .hasMessageContaining("has changed");
    assertThatThrownBy(
            () ->
                accessState(
                    cluster, Optional.of(unconditional.replace("[[1,", "[[1," + line + "],[1,"))))
        .hasMessageContaining("two entries");
    assertThatThrownBy(
            () -> accessState(cluster, Optional.of(unconditional.replace("list", "lsit"))))
        .hasMessageContaining("expected");
    assertThat(accessState(cluster, Optional.empty())).hasSameSizeAs(second);

    assertThat(accessState(cluster, Optional.of(unconditional))).isEqualTo(first);
    Stream.of("a", "b", "c").forEach(cluster::restartNode);
    sendRound(cluster);
    accessState(cluster, Optional.of("{}"));
    sendRound(cluster);
    assertThat(cluster.readSink("out", V1.Line.class))
        .filteredOn(record -> record.key().equals("a"))
        .extracting(V1.Line::number)
        .containsExactly(1, 2, 2, 1);
  }

  private static String accessState(AdminCluster cluster, Optional<String> replacement) {
    if (replacement.isEmpty()) {
      return cluster.awaitResult(cluster.readState("number", "a")).toJson();
    }
    return cluster
        .awaitResult(
            cluster.admin.replaceState(
                new ReplaceState(AdminCluster.JOB, "number", "a", replacement.get())))
        .json();
  }

  private static AdminCluster deployEvolvingJob() {
    AdminCluster cluster = new AdminCluster(1, TaskSettings.DEFAULT, unused -> new EvolvingJob());
    cluster.awaitResult(cluster.deployJob(Map.of()));
    return cluster;
  }

  private static void upgradeJob(AdminCluster cluster, UpgradeOptions options) {
    cluster.awaitResult(cluster.admin.upgradeJob(AdminCluster.JOB, options));
  }

  private static void sendRound(AdminCluster cluster) {
    cluster.awaitResult(cluster.sendLines(KEYS));
    cluster.awaitResult(cluster.admin.flushJob(AdminCluster.JOB, AdminCluster.TIMEOUT));
  }
}
