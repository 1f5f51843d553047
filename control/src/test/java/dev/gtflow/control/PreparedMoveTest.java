package dev.gtflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.PrepareMove;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each test starts 3 s into a drain whose targets are still copying the tasks' state. */
class PreparedMoveTest {
  private final TestCluster cluster = TestCluster.startCluster(1, 3, 0);
  private final JobInfo job = cluster.createJob("job", 6);
  private final TestNode draining = cluster.listFollowers().get(0);
  private final CompletableFuture<PrepareMove.Response> preparation = new CompletableFuture<>();

  PreparedMoveTest() {
    cluster.waitUntilOwned(job, cluster.nodes);
    cluster.nodes.forEach(node -> node.preparation = preparation);
    draining.getControl().getNodeCatalog().drainNode(draining.id);
    cluster.simulator.runFor(Duration.ofSeconds(3));
  }

  @Test
  void tasksMoveWhenTheirTargetsAreReady() {
    assertThat(cluster.listEpochs(job)).containsOnly(1L);

    preparation.complete(new PrepareMove.Response());

    assertThat(waitUntilDrained()).isLessThan(Duration.ofMillis(100));
  }

  @Test
  void failoverDoesNotWaitForAPreparation() {
    draining.getProcess().kill();

    assertThat(waitUntilDrained()).isLessThan(Duration.ofMillis(100));
  }

  @Test
  void tasksMoveAtTheTimeout() {
    assertThat(waitUntilDrained()).isBetween(Duration.ofSeconds(16), Duration.ofSeconds(18));
  }

  private Duration waitUntilDrained() {
    return cluster.waitUntilOwned(job, cluster.listNodesExcept(draining));
  }
}
