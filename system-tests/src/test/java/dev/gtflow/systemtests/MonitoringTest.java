package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gtflow.cli.local.ClusterLayout;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the status and the page's endpoints say about real threads and sinks. */
class MonitoringTest {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static InstalledProduct product;
  private static String httpUrl;
  private static String readerToken;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    product = new InstalledProduct(directory);
    product.runCommand(
        "cluster start --nodes 1 --data-dir data --base-port "
            + ClusterLayout.withFreePorts(1, 1).basePort());
    Files.write(product.resolvePath("job.jar"), JobJars.buildJar(BottleneckJob.class).toArray());
    httpUrl = JSON.readTree(product.runCommand("status --json")).at("/nodes/0/httpUrl").asText();
    Properties reader = new Properties();
    try (InputStream input = Files.newInputStream(product.resolvePath("data/reader.properties"))) {
      reader.load(input);
    }
    readerToken = reader.getProperty("token");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    product.runCommand("cluster stop --data-dir data");
  }

  @Test
  void blockingCallInJobCodeIsNotCalledComputing() throws Exception {
    product.runCommand("deploy job.jar --name blocked --param kind=blocked --partitions 1");
    Files.writeString(product.resolvePath("many"), "key\n".repeat(100_000));
    Process sender = product.startCommand("send blocked lines many");
    try {
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      while (!fetchBody("/v1/status").contains("\"cause\":\"blocked\"")
          && System.nanoTime() < deadlineNanos) {
        Thread.sleep(200);
      }
      assertThat(product.runCommand("status")).contains("Bottleneck: stage \"score\" (blocked)");
      assertThat(fetchBody("/metrics")).containsPattern("gtflow_task_bottleneck.cause=.blocked.");
    } finally {
      sender.destroy();
    }
  }

  @Test
  void latestRecordsAreTheEndsOfSomePartitions() throws Exception {
    String path = "/v1/jobs/%s/sinks/results/latest";
    Files.write(
        product.resolvePath("keys"),
        IntStream.range(0, 100).mapToObj(index -> "k" + index).toList());
    Files.writeString(product.resolvePath("long"), "x".repeat(5000) + "\n");
    product.runCommand("deploy job.jar --name one --partitions 1");
    product.runCommand("deploy job.jar --name eight --partitions 8");
    assertThat(fetchBody(path.formatted("one"))).isEqualTo("{\"records\":[]}");
    for (String arguments : List.of("one lines keys", "one lines long", "eight lines keys")) {
      product.runCommand("send " + arguments);
    }

    JsonNode records = JSON.readTree(fetchBody(path.formatted("one"))).get("records");
    assertThat(records).hasSize(20);
    assertThat(records.at("/18/text").asText()).isEqualTo("\"<b>k99</b>\"");
    assertThat(records.at("/19/text").asText()).hasSize(2000);
    assertThat(records.at("/19/truncated").asBoolean()).isTrue();
    assertThat(
            Set.copyOf(JSON.readTree(fetchBody(path.formatted("eight"))).findValues("partition")))
        .isNotEmpty()
        .hasSizeLessThanOrEqualTo(5);
    assertThat(fetchBody(path.formatted("absent"))).contains("unknown_job");
  }

  private static String fetchBody(String path) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(httpUrl + path))
            .header("Authorization", "Bearer " + readerToken)
            .build();
    return HTTP.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }
}
