package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.bench.load.JobHandle;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.protocol.admin.DeployOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** HTTP producers that repeat and overlap requests while nodes fail, and invalid requests. */
class HttpRecoveryTest {
  private static final int REQUEST_LINE_COUNT = 2000;

  @RegisterExtension final Scenario scenario = new Scenario();
  private final Random random = new Random(1);
  private GeneratedInput input;
  private HttpGateway gateway;
  private List<LocalNode> nodes;

  @BeforeEach
  void deployJobAndSendPlans() throws Exception {
    scenario.startCluster(3);
    scenario.deployFleetJob(true);
    nodes = scenario.cluster.getNodes();
    input = new GeneratedInput(scenario.load.workload, Duration.ofSeconds(6));
    gateway = new HttpGateway(scenario.job.getConfig().token());
    assertStatus(gateway.postLines(nodes.get(0), "plans", 0, input.plans), 200);
  }

  @SlowTest
  @Test
  void addsOverlappingRequestsOnceThroughKills() throws Exception {
    for (int start = 0; start < input.telemetry.size(); start += REQUEST_LINE_COUNT) {
      int end = Math.min(input.telemetry.size(), start + REQUEST_LINE_COUNT);
      postRange(selectNode(), start, random.nextInt(start, end) + 1);
      if (start / REQUEST_LINE_COUNT % 4 == 1) {
        Thread.sleep(random.nextInt(300));
        scenario.cluster.killNode(selectNode());
      }
      postUntilSaved(Math.max(0, start - random.nextInt(REQUEST_LINE_COUNT)), end);
      scenario.cluster.start();
    }
    assertExactOutput();
  }

  @SlowTest
  @Test
  void acknowledgesNoRepeatBeforeOriginalIsDurable() throws Exception {
    int start = 0;
    for (LocalNode node : nodes) {
      int end = start + REQUEST_LINE_COUNT;
      List<LocalNode> others = nodes.stream().filter(other -> !other.equals(node)).toList();
      postUntilSaved(start, start + 1);
      for (LocalNode other : others) {
        scenario.cluster.pauseNode(other);
      }
      CompletableFuture<Boolean> original = postRange(node, start, end);
      Thread.sleep(700);
      assertThat(postRange(node, start, end).join()).as("the repeat is acknowledged").isFalse();
      assertThat(original.join()).as("the original is acknowledged").isFalse();
      for (LocalNode other : others) {
        scenario.cluster.resumeNode(other);
      }
      postUntilSaved(start, end);
      scenario.waitForFullTolerance();
      start = end;
    }
    postRemainder(start);
    assertExactOutput();
  }

  @Test
  void refusesInvalidRequestsAndSavesNothingOfThem() throws Exception {
    LocalNode node = nodes.get(1);
    List<String> lines = List.of("T1,never saved");
    String oversizedLine = "T1," + "x".repeat((1 << 20) - 2);
    Path readerConfig = scenario.cluster.getClientConfigFile().resolveSibling("reader.properties");

    assertStatus(new HttpGateway("wrong").postLines(node, "telemetry", 0, lines), 401);
    assertStatus(
        new HttpGateway(ClientConfig.load(readerConfig).token())
            .postLines(node, "telemetry", 0, lines),
        403);
    assertStatus(gateway.postLines(node, "unknown", 0, lines), 404);
    assertStatus(gateway.postLines(node, "telemetry", -1, lines), 400);
    assertStatus(gateway.postLines(node, "telemetry", 1, lines), 409);
    assertStatus(
        gateway.postLines(node, "telemetry", 0, List.of(lines.get(0), oversizedLine)), 413);
    assertThat(gateway.getPath(node, "sinks/billing/records?cursor=invalid").statusCode())
        .isEqualTo(400);
    try (Producer producer =
        scenario.job.getClient().openProducer("fleet", "telemetry", ProducerOptions.DEFAULT)) {
      assertThatThrownBy(() -> producer.sendLine(oversizedLine)).hasMessageContaining("1048576");
    }
    try (JobHandle reader = new JobHandle(readerConfig, "other")) {
      assertThatThrownBy(() -> reader.deployJar(Scenario.FLEET_JAR, DeployOptions.DEFAULT))
          .hasMessageContaining("token");
    }
    sendMalformedBytes(node.port());
    sendMalformedBytes(node.httpPort());

    postRemainder(0);
    assertExactOutput();
    assertThat(scenario.job.fetchStatus().failovers()).isEmpty();
  }

  /** Fails with a timeout unless the node closes the connection. */
  private static void sendMalformedBytes(int port) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(5000);
      socket
          .getOutputStream()
          .write("neither a frame nor a request\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      socket.getInputStream().readAllBytes();
    }
  }

  private void postRemainder(int firstIndex) throws Exception {
    for (int start = firstIndex; start < input.telemetry.size(); start += 10_000) {
      postUntilSaved(start, Math.min(input.telemetry.size(), start + 10_000));
    }
  }

  private void postUntilSaved(int start, int end) throws Exception {
    scenario.waitUntil(
        "status 200", Scenario.PROGRESS_LIMIT, () -> postRange(selectNode(), start, end).join());
  }

  /** Completes with whether the range of telemetry lines was acknowledged. */
  private CompletableFuture<Boolean> postRange(LocalNode node, int start, int end) {
    return gateway
        .postLines(node, "telemetry", start, input.telemetry.subList(start, end))
        .handle((response, failure) -> response != null && response.statusCode() == 200);
  }

  private LocalNode selectNode() {
    return nodes.get(random.nextInt(nodes.size()));
  }

  private void assertExactOutput() throws Exception {
    scenario.job.flushJob(Scenario.PROGRESS_LIMIT);
    input.assertExactOutput(sinkName -> gateway.readSink(nodes, sinkName));
  }

  private static void assertStatus(CompletableFuture<HttpResponse<String>> response, int expected) {
    assertThat(response.join().statusCode()).as(response.join()::body).isEqualTo(expected);
  }
}
