package dev.gtflow.control;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.control.time.ClockService;
import dev.gtflow.protocol.cluster.ClockReading;
import dev.gtflow.protocol.cluster.ClockSteps;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobCatalog;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No node may use a steady time that includes an outage, unless its metadata has that outage. */
class ClockServiceTest {
  private final TestCluster cluster = TestCluster.startCluster(1, 3, 0);
  private final TestNode leader = cluster.getLeader();
  private final List<TestNode> followers = cluster.listFollowers();
  private boolean isDelayed = true;

  @BeforeEach
  void recordTimeBeforeOutage() {
    long timeMillis = cluster.simulator.getWallClockMillis() - 60_000;
    cluster.awaitResult(
        getCatalog(leader)
            .recordTime(new ClockReading(timeMillis, timeMillis), /* isAfterOutage= */ false));
  }

  @Test
  void theNextLeaderRecordsTheOutageIfTheFirstNeverCommitsIt() {
    JobCatalog catalog =
        stubMethod(JobCatalog.class, getCatalog(leader), "recordTime", new CompletableFuture<>());
    CompletableFuture<Void> leaderTime = leader.startClock(leader.getView(), catalog);
    List<CompletableFuture<Void>> followerTimes =
        followers.stream().map(ClockServiceTest::startClock).toList();

    cluster.simulator.runFor(Duration.ofSeconds(1));
    leader.getProcess().kill();
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(followers.get(0).getView().getClockSteps().outages()).hasSize(1);
    assertThat(followerTimes).allMatch(CompletableFuture::isDone);
    assertThat(leaderTime).isNotDone();
  }

  @Test
  void aFollowerWaitsUntilItsMetadataHasTheOutage() {
    TestNode lagging = followers.get(0);
    ClusterView view =
        stubMethod(ClusterView.class, lagging.getView(), "getClockSteps", ClockSteps.EMPTY);
    CompletableFuture<Void> laggingTime = lagging.startClock(view, getCatalog(lagging));
    List.of(startClock(leader), startClock(followers.get(1))).forEach(cluster::awaitResult);

    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(laggingTime).isNotDone();

    isDelayed = false;
    cluster.awaitResult(laggingTime);
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "130, 62"})
  void nodesWithSkewedClocksTickTogetherNearTheMedianClock(
      long leaderSkewMillis, long maxErrorMillis) {
    leader.getProcess().stepWallClock(Duration.ofMillis(leaderSkewMillis));
    followers.get(0).getProcess().stepWallClock(Duration.ofMillis(-15));
    followers.get(1).getProcess().stepWallClock(Duration.ofMillis(15));
    List<LongSupplier> tickTimes = new ArrayList<>();
    for (TestNode node : List.of(leader, followers.get(0), followers.get(1))) {
      ClockService service = node.createClockService(node.getView(), getCatalog(node));
      service.start();
      tickTimes.add(
          () ->
              NANOSECONDS.toMillis(
                  node.getProcess().getMainLoop().nowNanos()
                      + service.getClock().getTickOffsetNanos()));
    }

    cluster.simulator.runFor(Duration.ofSeconds(10));

    var millis = tickTimes.stream().mapToLong(LongSupplier::getAsLong).summaryStatistics();
    assertThat(millis.getMax() - millis.getMin()).isLessThanOrEqualTo(2);
    assertThat(Math.abs(millis.getMax() - cluster.simulator.getWallClockMillis()))
        .isLessThanOrEqualTo(maxErrorMillis);
  }

  private static CompletableFuture<Void> startClock(TestNode node) {
    return node.startClock(node.getView(), getCatalog(node));
  }

  private static JobCatalog getCatalog(TestNode node) {
    return node.getControl().getJobCatalog();
  }

  /** While {@link #isDelayed}, the method {@code methodName} only returns {@code result}. */
  private <T> T stubMethod(Class<T> type, T target, String methodName, Object result) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                isDelayed && method.getName().equals(methodName)
                    ? result
                    : method.invoke(target, arguments)));
  }
}
