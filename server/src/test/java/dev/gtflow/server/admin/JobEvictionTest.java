package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ListState;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.runtime.guard.HeapRecovery;
import dev.gtflow.runtime.spec.TaskSettings;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The heap of a node fills after a failover. */
class JobEvictionTest {
  private final AdminCluster cluster = new AdminCluster(1);

  @Test
  void secondOverflowSuspendsTasksUntilTheFailedNodeReturns() {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    cluster.awaitResult(cluster.admin.repartitionJob(AdminCluster.JOB, Optional.of(12), Map.of()));
    cluster.awaitResult(sendAmounts());
    cluster.getProcess("c").kill();

    fillHeap();
    assertThat(cluster.getJob().stallCause()).isNull();
    fillHeap();
    assertThat(cluster.getJob().stallCause()).contains("the heap was full twice on node a");

    CompletableFuture<Void> sent = sendAmounts();
    cluster.restartNode("c");
    cluster.simulator.runFor(Duration.ofSeconds(30));
    assertThat(sent).isCompleted();
    assertThat(cluster.flushAndReadTotals().values()).hasSize(100).containsOnly(2L);
  }

  @Test
  void restartReusesCodeThatIsStillInMemory() {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    cluster.awaitResult(sendAmounts());
    int loadCount = cluster.loadedJobs.size();

    fillHeap();

    cluster.awaitResult(sendAmounts());
    assertThat(cluster.flushAndReadTotals().values()).hasSize(100).containsOnly(2L);
    assertThat(cluster.loadedJobs).hasSize(loadCount);
  }

  /** The stage has a gauge for its list, and checks the sender of each key. */
  @Test
  void evictionFreesTheStateAndOperatorsOfAShuffledStage() {
    List<WeakReference<Object>> retained = new ArrayList<>();
    Key<String> key = Key.ofString("key");
    var type = Guarantee.orderedBy(key).exactlyOnce();
    Output<SumJob.Sum> output = Output.of("sums", SumJob.Sum.class);
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("lines", key, ',', 0)
                .keyBy(key, line -> line.toString().split(",", -1)[0])
                .commitArrivalOrder("order")
                .deduplicate("unique", line -> 1)
                .process(
                    "store",
                    type,
                    context -> {
                      ListState<String> lines = context.getListState("lines", Codecs.STRING);
                      retained.add(new WeakReference<>(lines));
                      return line -> lines.add(line.toString());
                    },
                    output)
                .get(output)
                .writeTo("sums", type);
    AdminCluster shuffled = new AdminCluster(1, TaskSettings.DEFAULT, simulator -> job);
    shuffled.awaitResult(
        shuffled.admin.deployJob(
            AdminCluster.JOB,
            AdminCluster.JAR,
            new DeployOptions(
                Map.of(), Optional.of(3), Map.of("lines", 2, "order", 3), true, Map.of())));
    shuffled.awaitResult(shuffled.sendLines("key,1"));
    shuffled.simulator.runFor(Duration.ofSeconds(30));

    for (String nodeId : List.of("a", "b", "c")) {
      shuffled.awaitResult(
          shuffled.getNode(nodeId).getTaskHost().getEvictor().evictJob(/* jobId= */ 1));
    }
    System.gc();

    assertThat(retained)
        .hasSizeGreaterThanOrEqualTo(3)
        .allMatch(reference -> reference.refersTo(null));
    Reference.reachabilityFence(shuffled);
  }

  private void fillHeap() {
    cluster.simulator.runFor(Duration.ofSeconds(5));
    HeapRecovery.Evictor evictor = cluster.getNode("a").getTaskHost().getEvictor();
    long jobId =
        cluster
            .getNode("a")
            .getControl()
            .getClusterView()
            .findJob(AdminCluster.JOB)
            .orElseThrow()
            .id();
    cluster.awaitResult(evictor.evictJob(jobId));
    System.gc();
    evictor.restartJobs(jobId, 100 << 20);
    cluster.simulator.runFor(Duration.ofSeconds(5));
  }

  private CompletableFuture<Void> sendAmounts() {
    return cluster.sendLines(
        IntStream.range(0, 100).mapToObj(index -> "k" + index + ",1").toArray(String[]::new));
  }
}
