package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Output;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.runtime.spec.TaskSettings;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The state sizes in the metadata, on three nodes with a state limit of 10 MiB each. */
class RecordedStateSizeTest {
  private static final String JOB = AdminCluster.JOB;
  private static final Duration SETTLE_TIME = Duration.ofSeconds(15);

  @Test
  void retiredTasksDoNotBlockAFailover() {
    AdminCluster cluster = createCluster(200);
    for (int partitionCount : new int[] {6, 9, 12}) {
      cluster.awaitResult(cluster.admin.repartitionJob(JOB, Optional.of(partitionCount), Map.of()));
      cluster.simulator.runFor(SETTLE_TIME);
    }
    assertThat(cluster.getStatus().warnings()).isEmpty();

    cluster.getProcess("c").kill();
    cluster.simulator.await(cluster.sendLines("last"), Duration.ofSeconds(30));
    assertThat(cluster.flushAndReadTotals()).hasSize(201);
  }

  @Test
  void stoppedJobThatCanSpillResumesWithoutFitting() {
    assertJobResumes(createUndersizedCluster());
  }

  private static void assertJobResumes(AdminCluster cluster) {
    cluster.awaitResult(cluster.admin.changeJob(JOB, ChangeJob.Action.RESUME));
    cluster.awaitResult(cluster.sendLines("last"));
    assertThat(cluster.flushAndReadTotals()).hasSize(451);
  }

  /** Stops the job, which then reserves no memory, and leaves too little memory for its state. */
  private static AdminCluster createUndersizedCluster() {
    AdminCluster cluster = createCluster(450);
    cluster.awaitResult(cluster.admin.changeJob(JOB, ChangeJob.Action.STOP));
    assertThat(cluster.getStatus().tolerance().present()).isEqualTo(1);

    cluster.restartNode("a", new NodeProfile("", 1, 3 << 20));
    cluster.simulator.runFor(SETTLE_TIME);
    cluster.getProcess("c").kill();
    assertThat(cluster.readTotals("sums")).hasSize(450);
    return cluster;
  }

  private static AdminCluster createCluster(int keyCount) {
    AdminCluster cluster =
        new AdminCluster(
            1,
            TaskSettings.DEFAULT,
            simulator -> RecordedStateSizeTest::defineJob,
            new NodeProfile("", 1, 10 << 20));
    cluster.simulator.runFor(SETTLE_TIME);
    cluster.awaitResult(cluster.deployJob(Map.of()));
    cluster.awaitResult(
        cluster.sendLines(
            IntStream.range(0, keyCount).mapToObj(index -> "k" + index).toArray(String[]::new)));
    cluster.simulator.runFor(SETTLE_TIME);
    return cluster;
  }

  private static void defineJob(Pipeline pipeline, JobParameters parameters) {
    Key<String> key = Key.ofString("key");
    var type = Guarantee.orderedBy(key).exactlyOnce();
    Output<SumJob.Sum> output = Output.of("sums", SumJob.Sum.class);
    pipeline
        .readLines("lines", key, ',', 0)
        .keyBy(key, Object::toString)
        .process(
            "store",
            type,
            context -> {
              var value = context.getValueState("value", Codecs.BYTES);
              var emitter = context.getEmitter(output);
              return line -> {
                value.set(new byte[50_000]);
                emitter.emit(new SumJob.Sum(context.getKey(), 1));
              };
            },
            output)
        .get(output)
        .writeTo("sums", type);
  }
}
