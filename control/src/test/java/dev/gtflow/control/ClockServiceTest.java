package dev.gtflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.JobCatalog;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** No node may use a steady time that includes an outage, unless its metadata has that outage. */
class ClockServiceTest {
  private final TestCluster cluster = TestCluster.startCluster(1, 3, 0);
  private final TestNode leader = cluster.getLeader();
  private final List<TestNode> followers = cluster.listFollowers();
  private boolean isCatalogDelayed = true;

  @Test
  void theNextLeaderEstablishesTheTimeIfTheFirstReadingIsNeverCommitted() {
    CompletableFuture<Void> leaderTime =
        leader.startClock(createDelayedCatalog(leader, "recordTime", new CompletableFuture<>()));
    List<CompletableFuture<Void>> followerTimes =
        followers.stream().map(ClockServiceTest::startClock).toList();

    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(leaderTime).isNotDone();
    assertThat(followerTimes).noneMatch(CompletableFuture::isDone);

    leader.getProcess().kill();
    followerTimes.forEach(cluster::awaitResult);
  }

  @Test
  void aFollowerWaitsUntilItsMetadataHasTheFirstReading() {
    TestNode lagging = followers.get(0);
    CompletableFuture<Void> laggingTime =
        lagging.startClock(createDelayedCatalog(lagging, "findRecordedTime", Optional.empty()));
    List.of(startClock(leader), startClock(followers.get(1))).forEach(cluster::awaitResult);

    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(laggingTime).isNotDone();

    isCatalogDelayed = false;
    cluster.awaitResult(laggingTime);
  }

  private static CompletableFuture<Void> startClock(TestNode node) {
    return node.startClock(node.getControl().getJobCatalog());
  }

  /** While {@link #isCatalogDelayed}, the method {@code methodName} only returns {@code result}. */
  private JobCatalog createDelayedCatalog(TestNode node, String methodName, Object result) {
    return (JobCatalog)
        Proxy.newProxyInstance(
            JobCatalog.class.getClassLoader(),
            new Class<?>[] {JobCatalog.class},
            (proxy, method, arguments) ->
                isCatalogDelayed && method.getName().equals(methodName)
                    ? result
                    : method.invoke(node.getControl().getJobCatalog(), arguments));
  }
}
