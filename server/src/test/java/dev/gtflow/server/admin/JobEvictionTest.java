package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.runtime.guard.HeapRecovery;
import java.time.Duration;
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
