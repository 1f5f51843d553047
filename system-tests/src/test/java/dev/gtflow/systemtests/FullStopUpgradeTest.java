package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.bench.workload.WorkloadOptions;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalCluster;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.client.ClientConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades a cluster from the archive of an earlier release, which a system property names. */
@SlowTest
@EnabledIfSystemProperty(named = FullStopUpgradeTest.ARCHIVE_PROPERTY, matches = ".+")
class FullStopUpgradeTest {
  static final String ARCHIVE_PROPERTY = "gtflow.earlierRelease";
  private static final String REMEDY = "stop all nodes, install the same gtflow release on each";
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int REQUEST_LINE_COUNT = 2000;

  /** Longer than a starting server waits for witnesses that do not answer. */
  private static final Duration WITNESS_TIMEOUT = Duration.ofSeconds(15);

  private final Random random = new Random(1);
  private InstalledProduct earlier;
  private LocalCluster cluster;
  private HttpGateway gateway;
  private GeneratedInput input;
  private int acknowledgedCount;

  @BeforeEach
  void startEarlierRelease(@TempDir Path directory) throws Exception {
    WorkloadOptions workload = new WorkloadOptions();
    workload.eventsPerSecond = 20_000;
    workload.truckCount = 1000;
    workload.windowMillis = 1000;
    workload.badLinesPerMillion = 2000;
    input = new GeneratedInput(workload, Duration.ofSeconds(30));
    earlier = new InstalledProduct(directory, Path.of(System.getProperty(ARCHIVE_PROPERTY)));
    earlier.runCommand(
        "cluster start --data-dir data --base-port "
            + ClusterLayout.withFreePorts(3, 3).basePort());
    cluster = LocalCluster.open(earlier.resolvePath("data"));
    gateway = new HttpGateway(ClientConfig.load(cluster.getClientConfigFile()).token());
    earlier.runCommand(
        "deploy gtflow/examples/fleet/target/fleet.jar --name fleet --param windowMs=1000 --param archive=true");
    assertThat(gateway.postLines(selectNode(), "plans", 0, input.plans).join().statusCode())
        .isEqualTo(200);
    postRequests(10);
  }

  @AfterEach
  void killNodes() throws IOException {
    cluster.killNodes(cluster.getNodes());
  }

  @Test
  void aServerThatIsUpgradedTooEarlyChangesNothing() throws Exception {
    LocalNode node = cluster.getNodes().get(0);
    cluster.killNode(node);
    Map<Path, ByteBuffer> files = readFiles(node.dataDirectory());

    cluster.launchNode(node);
    Thread.sleep(WITNESS_TIMEOUT.toMillis());
    waitUntil(() -> Files.readString(node.logFile()).contains("run an earlier release; " + REMEDY));
    postRequests(10);
    cluster.killNode(node);

    assertThat(readFiles(node.dataDirectory())).isEqualTo(files);
    earlier.runCommand("cluster start --data-dir data");
    cluster.killNode(cluster.getNodes().get(1));
    postRemainderAndCheckOutput(cluster.getNodes().subList(2, 3));
  }

  @Test
  void outputIsExactThroughKillsDuringTheFirstStarts() throws Exception {
    List<LocalNode> nodes = cluster.getNodes();
    for (int round = 0; round < 8; round++) {
      // These requests are in flight, at first in the earlier release, when the nodes die.
      for (int index = 0; index < 4; index++) {
        postRequest(acknowledgedCount + index * REQUEST_LINE_COUNT);
      }
      Thread.sleep(random.nextInt(400));
      cluster.killNodes(nodes);
      long takeoverCount = countTakeovers();
      for (LocalNode node : nodes) {
        cluster.launchNode(node);
      }
      // A task converts its state when it starts.
      waitUntil(() -> countTakeovers() > takeoverCount);
      if (round % 2 == 1) {
        postRequests(3);
      }
    }

    InstalledProduct.Result refused = earlier.tryCommand("status");
    assertThat(refused.exitCode()).isOne();
    assertThat(refused.errors()).contains(REMEDY);
    postRemainderAndCheckOutput(nodes);
  }

  private long countTakeovers() throws IOException {
    long count = 0;
    for (LocalNode node : cluster.getNodes()) {
      count +=
          Files.readAllLines(node.logFile()).stream()
              .filter(line -> line.contains("starting task"))
              .count();
    }
    return count;
  }

  private void postRemainderAndCheckOutput(List<LocalNode> runningNodes) throws Exception {
    postRequests(Integer.MAX_VALUE);
    // Either release may be running, and HTTP has no flush.
    int[] billingCount = {-1};
    waitUntil(
        () -> {
          Thread.sleep(3000);
          int previousCount = billingCount[0];
          billingCount[0] = gateway.readSink(runningNodes, "billing").size();
          return billingCount[0] == previousCount;
        });
    input.assertExactOutput(sinkName -> gateway.readSink(runningNodes, sinkName));
  }

  private void postRequests(int requestCount) throws Exception {
    for (int index = 0;
        index < requestCount && acknowledgedCount < input.telemetry.size();
        index++) {
      waitUntil(() -> postRequest(acknowledgedCount).join());
      acknowledgedCount += REQUEST_LINE_COUNT;
    }
  }

  /** Completes with whether the lines from {@code startIndex} on were acknowledged. */
  private CompletableFuture<Boolean> postRequest(int startIndex) {
    int endIndex = Math.min(input.telemetry.size(), startIndex + REQUEST_LINE_COUNT);
    return gateway
        .postLines(
            selectNode(), "telemetry", startIndex, input.telemetry.subList(startIndex, endIndex))
        .handle((response, failure) -> response != null && response.statusCode() == 200);
  }

  private LocalNode selectNode() {
    return cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(deadlineNanos - System.nanoTime())
          .as("nanoseconds until the timeout")
          .isPositive();
      Thread.sleep(20);
    }
  }

  private static Map<Path, ByteBuffer> readFiles(Path directory) throws IOException {
    Map<Path, ByteBuffer> contents = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.put(file, ByteBuffer.wrap(Files.readAllBytes(file)));
      }
    }
    return contents;
  }
}
