package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.StateReader;
import dev.gtflow.protocol.net.RequestException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries through the command, the Java client and HTTP, with a token for only one stage. */
class QueryInterfacesTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final List<String> KEYS =
      IntStream.range(0, 200).mapToObj(index -> "w" + index).toList();

  private static InstalledProduct product;
  private static String token;
  private static String httpUrl;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    product = new InstalledProduct(directory);
    product.runCommand(
        "cluster start --data-dir data --base-port "
            + ClusterLayout.withFreePorts(3, 3).basePort());
    Files.write(product.resolvePath("input"), KEYS);
    Files.write(product.resolvePath("count.jar"), JobJars.buildJar(CountingJob.class).toArray());
    product.runCommand("deploy count.jar --name count --partitions 3");
    token = product.runCommand("token create portal --read-state count/count").strip();
    Files.writeString(
        product.resolvePath("portal"),
        Files.readString(product.resolvePath("data/client.properties"))
            .replaceFirst("(?m)^token=.*$", "token=" + token));
    httpUrl = fetchStatus().at("/nodes/0/httpUrl").asText();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    product.runCommand("cluster stop --data-dir data");
  }

  @Test
  void allInterfacesReturnFlushedCountsThroughAKillAndAMerge() throws Exception {
    try (GtflowClient client = connectPortal()) {
      StateReader reader = client.createStateReader("count", "count");
      sendRound(1);
      assertCounts(reader, 1);

      sendRound(2);
      ProcessHandle.of(fetchStatus().at("/nodes/2/pid").asLong()).orElseThrow().destroyForcibly();
      product.runCommand("flush count");
      assertCounts(reader, 2);

      product.runCommand("job repartition count --partitions 1");
      sendRound(3);
      assertCounts(reader, 3);
    }
  }

  @Test
  void refusesOtherStagesAndInvalidRequests() throws Exception {
    try (GtflowClient client = connectPortal()) {
      assertThatThrownBy(() -> client.createStateReader("count", "other").readState("w1"))
          .isInstanceOfSatisfying(
              RequestException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(RequestException.FORBIDDEN));
    }
    assertThat(postKeys("other/state", "[\"w1\"]").statusCode()).isEqualTo(403);
    assertThat(postKeys("count/state", "{}").body()).contains("a JSON array of keys");
    assertThat(postKeys("count/state", "[\"w1\"").statusCode()).isEqualTo(400);
    assertThat(postKeys("count/state?states=total", "[\"w1\"]").body()).contains("has no state");
    assertThat(postKeys("count/state", "[]").body()).isEqualTo("[]");
  }

  private static void assertCounts(StateReader reader, int expectedCount) throws Exception {
    String expected = reader.readState("w7").toJson();
    assertThat(JSON.readTree(expected).at("/state/count/COUNT").asInt()).isEqualTo(expectedCount);
    assertThat(reader.readStates(KEYS))
        .hasSameSizeAs(KEYS)
        .allSatisfy(state -> assertThat(state.toJson()).isEqualTo(expected));
    assertThat(JSON.readTree(postKeys("count/state", JSON.writeValueAsString(KEYS)).body()))
        .hasSameSizeAs(KEYS)
        .containsOnly(JSON.readTree(expected));
    assertThat(product.runCommand("state get count count w1 absent --config portal").lines())
        .containsExactly(expected, reader.readState("absent").toJson());
  }

  private static void sendRound(int number) throws Exception {
    product.runCommand("send count lines input --producer round-" + number);
    product.runCommand("flush count");
  }

  private static GtflowClient connectPortal() throws Exception {
    return GtflowClient.connect(ClientConfig.load(product.resolvePath("portal")));
  }

  private static JsonNode fetchStatus() throws Exception {
    return JSON.readTree(product.runCommand("status --json"));
  }

  private static HttpResponse<String> postKeys(String path, String body) throws Exception {
    return HTTP.send(
        HttpRequest.newBuilder(URI.create(httpUrl + "/v1/jobs/count/stages/" + path))
            .header("Authorization", "Bearer " + token)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
