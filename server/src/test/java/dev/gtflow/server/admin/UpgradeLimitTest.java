package dev.gtflow.server.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.simulator.Simulator;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

/** Upgrades of a job that numbers the lines of each key. */
class UpgradeLimitTest {
  private static final Key<String> KEY = Key.ofString("key");
  private static final Output<SumJob.Sum> COUNTS = Output.of("counts", SumJob.Sum.class);

  private final AdminCluster cluster =
      new AdminCluster(1, false, TaskSettings.DEFAULT, UpgradeLimitTest::createJob);

  @Test
  void refusesToDecodeAFusedBacklogWithAnotherSchema() {
    deployJob(Map.of("count", 1));
    cluster.awaitResult(cluster.sendLines(Collections.nCopies(200, "a,b").toArray(String[]::new)));
    cluster.awaitResult(cluster.sendLines("a,invalid"));
    repartitionJob(3);
    UpgradeOptions options =
        new UpgradeOptions(Map.of("isReordered", "true"), Map.of(), false).withMixedVersions();

    assertThatThrownBy(
            () -> cluster.awaitResult(cluster.admin.upgradeJob(AdminCluster.JOB, options)))
        .hasMessageContaining("needs empty channels");
  }

  @Test
  void repartitionsAnyNumberOfTimes() {
    deployJob(Map.of());

    for (int index = 0; index < 33; index++) {
      cluster.awaitResult(cluster.sendLines("a,b"));
      repartitionJob(1 + index % 2);
    }

    cluster.awaitResult(cluster.sendLines("a,b"));
    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("a", 34L));
  }

  @Test
  void retiredTasksCountTowardTheLimitAfter32Plans() {
    deployJob(Map.of());
    ClusterView view = cluster.getNode("a").getControl().getClusterView();
    JobInfo job = view.findJob(AdminCluster.JOB).orElseThrow();
    JobDefinition deployed = JobDefinitions.decodeDefinition(job);
    ExecutionPlan oldPlan = deployed.plan();
    int partitionCount = 2304 - job.listTasks().size() + oldPlan.countTasks();
    ExecutionPlan newPlan =
        Planner.createPlan(oldPlan.graph(), PlanOptions.of(partitionCount, true));
    IntConsumer check =
        retiredCount ->
            TaskLimit.checkRetiredTasks(
                view,
                new JobDefinition(
                    deployed.formatVersion(),
                    deployed.deploymentId(),
                    oldPlan,
                    Map.of(),
                    Map.of(),
                    deployed.artifact(),
                    Collections.nCopies(retiredCount, oldPlan),
                    Optional.empty(),
                    List.of(),
                    List.of(),
                    deployed.sinkClock(),
                    /* regroupingId= */ 0,
                    0,
                    0),
                newPlan);

    TaskLimit.checkPlanChange(view, oldPlan, newPlan);
    check.accept(31);
    assertThatThrownBy(() -> check.accept(32))
        .hasMessageContaining("2307 tasks; the limit for 3 nodes is 2304");
  }

  private static Job createJob(Simulator simulator) {
    record Line(String key, String text) {}
    record Reordered(String text, String key) {}
    var type = Guarantee.orderedBy(KEY).exactlyOnce();
    Codec<Line> reordered =
        Codecs.ofConverted(
            Codecs.ofRecord(Reordered.class),
            stored -> new Line(stored.key(), stored.text()),
            line -> new Reordered(line.text(), line.key()));
    return (pipeline, parameters) ->
        pipeline
            .readLines("lines", KEY, ',', 0)
            .map(
                "parse",
                parameters.getBoolean("isReordered", false)
                    ? reordered
                    : Codecs.ofRecord(Line.class),
                text -> {
                  String[] fields = text.toString().split(",", -1);
                  return new Line(fields[0], fields[1]);
                })
            .keyBy(KEY, Line::key)
            .process(
                "count",
                type,
                context -> {
                  ValueState<Long> count = context.getValueState("count", Codecs.LONG);
                  Emitter<SumJob.Sum> emitter = context.getEmitter(COUNTS);
                  return line -> {
                    if (line.text().equals("invalid")) {
                      throw new IllegalArgumentException("invalid line");
                    }
                    simulator.chargeTime(MILLISECONDS.toNanos(50));
                    long next = Objects.requireNonNullElse(count.get(), 0L) + 1;
                    count.set(next);
                    emitter.emit(new SumJob.Sum(line.key(), next));
                  };
                },
                COUNTS)
            .get(COUNTS)
            .writeTo("sums", type);
  }

  private void deployJob(Map<String, Integer> stageCounts) {
    cluster.awaitResult(
        cluster.admin.deployJob(
            AdminCluster.JOB,
            AdminCluster.JAR,
            new DeployOptions(Map.of(), Optional.of(3), stageCounts, true, Map.of())));
  }

  private void repartitionJob(int partitionCount) {
    cluster.awaitResult(
        cluster.admin.repartitionJob(AdminCluster.JOB, Optional.of(partitionCount), Map.of()));
  }
}
