package dev.gtflow.systemtests;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.GroupOptions;
import dev.gtflow.client.GroupReader;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.protocol.group.GroupErrors;
import dev.gtflow.protocol.net.RequestException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reader groups through the command, the Java client and HTTP, with a token for only one sink. */
class ReaderGroupInterfacesTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final int WORD_COUNT = 200;

  private record Reply(int status, JsonNode body) {}

  private static InstalledProduct product;

  /** Members of all three kinds append to it, so it has the order of delivery. */
  private Path output;

  private String jobName;
  private String token;
  private String httpUrl;
  private String receipt = "";
  private int roundCount;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    product = new InstalledProduct(directory);
    product.runCommand(
        "cluster start --data-dir data --base-port "
            + ClusterLayout.withFreePorts(3, 3).basePort());
    Files.write(
        product.resolvePath("input"),
        IntStream.range(0, WORD_COUNT).mapToObj(index -> "w" + index).toList());
  }

  @AfterAll
  static void stopCluster() throws Exception {
    product.runCommand("cluster stop --data-dir data");
  }

  @Test
  void membersOfAllKindsKeepEachKeyInOrderThroughKillsAndAMerge() throws Exception {
    deployJob("shared");
    JsonNode status = JSON.readTree(product.runCommand("status --json"));
    String coordinatorId = findCoordinatorNode(status);
    Files.writeString(product.resolvePath("append"), "exec cat >> shared.out\n");
    product.resolvePath("append").toFile().setExecutable(true);
    String command =
        "read shared counts --group g --follow --exec ./append --config shared.properties";
    List<Process> processes = List.of(product.startCommand(command), product.startCommand(command));
    ProcessHandle coordinator = null;
    for (JsonNode node : status.get("nodes")) {
      if (node.get("id").asText().equals(coordinatorId)) {
        coordinator = ProcessHandle.of(node.get("pid").asLong()).orElseThrow();
      } else {
        httpUrl = node.get("httpUrl").asText();
      }
    }
    try (GtflowClient client =
            GtflowClient.connect(ClientConfig.load(product.resolvePath("shared.properties")));
        GroupReader member = client.joinGroup(jobName, "counts", "g", GroupOptions.FOLLOW)) {
      consumeUntil(member, () -> client.listGroups(jobName, "counts").get(0).members() == 4);
      for (Runnable fault :
          List.<Runnable>of(
              () -> {},
              processes.get(0)::destroyForcibly,
              requireNonNull(coordinator)::destroyForcibly)) {
        sendRound();
        fault.run();
        consumeUntil(member, () -> countRecordsInOrder() == roundCount * WORD_COUNT);
      }
      product.runCommand("cluster start --data-dir data");
      product.runCommand("job repartition shared --partitions 1");
      sendRound();
      consumeUntil(member, () -> countRecordsInOrder() == roundCount * WORD_COUNT);
      assertThat(processes.get(1).isAlive()).isTrue();
    } finally {
      processes.forEach(Process::destroyForcibly);
    }
  }

  @Test
  void commandsCommitOnlyDeliveredRecordsAndManageTheGroup() throws Exception {
    deployJob("managed");
    String read = "read managed counts --group g --config managed.properties";
    sendRound();

    assertThat(product.tryCommand(read + " --exec false").errors())
        .contains("gets its records again");
    assertThat(product.runCommand("group list managed")).containsPattern("counts +g +0 +200");
    assertThat(product.runCommand(read)).hasLineCount(WORD_COUNT);
    assertThat(product.runCommand(read)).isEmpty();
    assertThat(
            product
                .tryCommand("group reset managed counts g --to start --config managed.properties")
                .errors())
        .contains("managing this job");
    assertThat(product.tryCommand(read + " --cursor file").exitCode()).isEqualTo(2);
    product.runCommand("group reset managed counts g --to start");
    assertThat(product.runCommand(read)).hasLineCount(WORD_COUNT);
    sendRound();
    product.runCommand("trim managed counts --group g");
    assertThat(product.runCommand("read managed counts"))
        .hasLineCount(WORD_COUNT)
        .doesNotContain("\"count\":1");
    product.runCommand("group delete managed counts g");
    assertThat(product.tryCommand("group delete managed counts g").errors())
        .contains("there is no group \"g\"");
  }

  @Test
  void httpMemberCommitsWithItsNextRequestUnlessItHasTimedOut() throws Exception {
    deployJob("http");
    httpUrl = JSON.readTree(product.runCommand("status --json")).at("/nodes/0/httpUrl").asText();
    sendRound();
    Reply abandoned = sendRequest("POST", "groups/g/poll?timeoutMillis=2000", "");
    FullStopUpgradeTest.waitUntil(
        () -> sendRequest("GET", "groups", "").body.at("/groups/0/members").asInt() == 0);

    Reply rejected = sendRequest("POST", "groups/g/poll", abandoned.body.get("receipt").asText());

    assertThat(rejected.status).isEqualTo(409);
    assertThat(rejected.body.get("code").asText()).isEqualTo("member_superseded");
    FullStopUpgradeTest.waitUntil(
        () -> pollOverHttp("?timeoutMillis=600000").body.path("atEnd").asBoolean());
    assertThat(Files.readAllLines(output)).hasSize(WORD_COUNT).doesNotHaveDuplicates();
    assertThat(sendRequest("POST", "groups/g/leave", receipt).status).isEqualTo(200);
    assertThat(sendRequest("GET", "groups", "").body.at("/groups/0/lagRecords").asInt(-1)).isZero();
    assertThat(sendRequest("POST", "groups/g/poll", "{}").status).isEqualTo(400);
    assertThat(sendRequest("POST", "groups/a%20b/poll", "").status).isEqualTo(400);
    assertThat(sendRequest("DELETE", "groups/g", "").status).isEqualTo(403);
    token = ClientConfig.load(product.resolvePath("data/client.properties")).token();
    assertThat(sendRequest("POST", "groups/g/reset?to=start", "").status).isEqualTo(200);
    assertThat(sendRequest("GET", "groups", "").body.at("/groups/0/lagRecords").asInt())
        .isEqualTo(WORD_COUNT);
    assertThat(sendRequest("DELETE", "groups/g", "").status).isEqualTo(200);
    assertThat(sendRequest("DELETE", "groups/g", "").status).isEqualTo(404);
  }

  private void deployJob(String name) throws Exception {
    jobName = name;
    product.runCommand(
        "deploy --name "
            + name
            + " --partitions 2 gtflow/examples/word-count/target/word-count.jar");
    token = product.runCommand("token create " + name + " --read " + name + "/counts").strip();
    Files.writeString(
        product.resolvePath(name + ".properties"),
        Files.readString(product.resolvePath("data/client.properties"))
            .replaceFirst("(?m)^token=.*$", "token=" + token));
    output = Files.createFile(product.resolvePath(name + ".out"));
  }

  private String findCoordinatorNode(JsonNode status) {
    for (JsonNode job : status.get("jobs")) {
      for (JsonNode task : job.get("systemTasks")) {
        if (job.get("name").asText().equals(jobName)
            && task.get("group").asInt() == JobDefinition.RELAY_GROUP_ID
            && task.get("partition").asInt() == 0) {
          return task.get("node").asText();
        }
      }
    }
    throw new AssertionError("the status has no relay task of job " + jobName);
  }

  private void sendRound() throws Exception {
    product.runCommand("send " + jobName + " lines input");
    product.runCommand("flush " + jobName);
    roundCount++;
  }

  private void consumeUntil(GroupReader member, Callable<Boolean> condition) throws Exception {
    FullStopUpgradeTest.waitUntil(
        () -> {
          try {
            appendLines(
                member.poll(Duration.ofMillis(100)).stream()
                    .flatMap(batch -> batch.toJson().stream())
                    .toList());
            member.commit();
          } catch (RequestException e) {
            assertThat(e.getCode()).isEqualTo(GroupErrors.SUPERSEDED);
          }
          pollOverHttp("?waitMillis=100");
          return condition.call();
        });
  }

  private Reply pollOverHttp(String query) throws Exception {
    Reply reply = sendRequest("POST", "groups/g/poll" + query, receipt);
    assertThat(reply.status).as("%s", reply.body).isIn(200, 409, 503);
    if (reply.status != 503) {
      receipt = reply.body.path("receipt").asText();
      appendLines(reply.body.path("records").valueStream().map(JsonNode::toString).toList());
    }
    return reply;
  }

  private void appendLines(List<String> lines) throws IOException {
    for (String line : lines) {
      Files.writeString(output, line + "\n", StandardOpenOption.APPEND);
    }
  }

  /** Counts the distinct records, and requires that none comes before its word's previous count. */
  private int countRecordsInOrder() throws IOException {
    Map<String, Integer> countsByWord = new HashMap<>();
    String text = Files.readString(output);
    for (String line : text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
      JsonNode record = JSON.readTree(line);
      String word = record.get("word").asText();
      assertThat(record.get("count").asInt())
          .as(line)
          .isLessThanOrEqualTo(countsByWord.getOrDefault(word, 0) + 1);
      countsByWord.merge(word, record.get("count").asInt(), Math::max);
    }
    return countsByWord.values().stream().mapToInt(Integer::intValue).sum();
  }

  private Reply sendRequest(String method, String path, String body) throws Exception {
    HttpResponse<String> response =
        HTTP.send(
            HttpRequest.newBuilder(
                    URI.create(httpUrl + "/v1/jobs/" + jobName + "/sinks/counts/" + path))
                .header("Authorization", "Bearer " + token)
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    return new Reply(response.statusCode(), JSON.readTree(response.body()));
  }
}
