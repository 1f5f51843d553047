package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gtflow.cli.local.ClusterLayout;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scoped tokens through the commands and HTTP of the installed product. */
class ScopedTokenTest {
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  private static InstalledProduct product;
  private static String httpUrl;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    product = new InstalledProduct(directory);
    product.runCommand(
        "cluster start --nodes 1 --data-dir data --base-port "
            + ClusterLayout.withFreePorts(1, 1).basePort());
    Files.write(product.resolvePath("count.jar"), JobJars.buildJar(CountingJob.class).toArray());
    Files.write(product.resolvePath("marks.jar"), JobJars.buildJar(MarkedJob.class).toArray());
    product.runCommand("deploy count.jar --name count --partitions 1");
    product.runCommand("deploy count.jar --name secret-project --partitions 1");
    product.runCommand("deploy marks.jar --name marks --partitions 1");
    httpUrl =
        new ObjectMapper()
            .readTree(product.runCommand("status --json"))
            .at("/nodes/0/httpUrl")
            .asText();
    Files.writeString(product.resolvePath("lines"), "a\n");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    product.runCommand("cluster stop --data-dir data");
  }

  @Test
  void gatewaySendsOnlyToItsSourceUnderItsIds() throws Exception {
    String token = createToken("gateway", "--produce count/lines --producer-prefix north-");

    product.runCommand("send count lines lines --producer north-1 --config gateway");
    product.runCommand("flush count --config gateway");

    assertRefused("send count lines lines --producer south-1 --config gateway", "north-");
    assertRefused(
        "send secret-project lines lines --producer north-1 --config gateway", "this job");
    assertRefused("read count counts --config gateway", "reading sink");
    assertRefused("status --config gateway", "status");
    assertRefused("token create more --manage count --config gateway", "administration token");
    assertThat(postLines(token, "count/sources/lines", "north-2", "b\n").statusCode())
        .isEqualTo(200);
    assertThat(postLines(token, "count/sources/lines", "south-2", "b\n").statusCode())
        .isEqualTo(403);
    assertThat(postLines(token, "absent/sources/lines", "north-2", "b\n").body())
        .isEqualTo(postLines(token, "secret-project/sources/lines", "north-2", "b\n").body());
    assertThat(getPath(token, "/metrics").statusCode()).isEqualTo(403);
    assertThat(product.runCommand("read secret-project counts")).isEmpty();
  }

  @Test
  void gatewaySpeaksOnlyForItsEventTimeProducer() throws Exception {
    String token = createToken("north", "--produce marks/events --event-time-producer north");
    String ownLine = "{\"gateway\":\"north\",\"time\":\"2027-01-01T00:00:00Z\"}\n";
    String foreignMark = "{\"gateway\":\"south\",\"completeBefore\":\"infinity\"}\n";
    Files.writeString(product.resolvePath("own"), ownLine);
    Files.writeString(product.resolvePath("foreign"), foreignMark);

    product.runCommand("send marks events own --config north");
    assertRefused("send marks events foreign --config north", "event-time producer");
    assertThat(postLines(token, "marks/sources/events", "a", foreignMark).statusCode())
        .isEqualTo(403);
    for (String names :
        List.of(
            "\"gateway\":\"north\",\"gateway\":\"south\"",
            "\"gateway\":\"south\",\"gateway\":\"north\"",
            "\"gateway\":\"north\",\"Gateway\":\"south\"",
            "\"g\\u0061teway\":\"south\"",
            "\"gateway\":\"\\u0073outh\"")) {
      postLines(
          token,
          "marks/sources/events",
          "p" + names.hashCode(),
          "{" + names + ",\"completeBefore\":\"infinity\"}\n");
    }
    assertThat(
            postLines(token, "marks/sources/events", "b", foreignMark.replace("south", "north"))
                .statusCode())
        .isEqualTo(200);

    product.runCommand("flush marks");
    assertThat(product.runCommand("read marks sorted"))
        .as("output that needs south's mark")
        .isEmpty();
    product.runCommand("send marks events foreign");
    product.runCommand("flush marks");
    assertThat(product.runCommand("read marks sorted")).hasLineCount(1);
  }

  @Test
  void readerSeesNothingOfOtherJobs() throws Exception {
    String token = createToken("reader", "--read count/counts --read-state count/count");
    product.runCommand("send count lines lines --producer for-reader");
    product.runCommand("flush count");

    assertThat(product.runCommand("read count counts --config reader")).contains("\"a\"");
    assertThat(product.runCommand("state get count count a --config reader")).contains("COUNT");
    assertThat(
            List.of(
                product.runCommand("status --json --config reader"),
                getPath(token, "/v1/status").body(),
                getPath(token, "/metrics").body()))
        .allSatisfy(
            text -> assertThat(text).contains("\"count\"").doesNotContain("secret-project"));
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    // The history has each running job from its next sample on, and "marks" was deployed last.
    String otherToken = createToken("marks-reader", "--read marks/sorted");
    while (!getPath(otherToken, "/v1/status/history").body().contains("marks")
        && System.nanoTime() < deadlineNanos) {
      Thread.sleep(200);
    }
    assertThat(getPath(token, "/v1/status/history").body())
        .contains("\"count\"")
        .doesNotContain("secret-project");
    assertThat(getPath(token, "/v1/jobs/count/sinks/counts/latest").statusCode()).isEqualTo(200);
    assertThat(getPath(token, "/v1/jobs/secret-project/sinks/counts/latest").statusCode())
        .isEqualTo(403);
    assertThat(getPath(token, "/v1/jobs/count/sinks/counts/records").statusCode()).isEqualTo(200);
    assertThat(getPath(token, "/v1/jobs/count/stages/count/state/a").statusCode()).isEqualTo(200);
    assertThat(getPath(token, "/v1/jobs/secret-project/sinks/counts/records").statusCode())
        .isEqualTo(403);
    assertRefused("state delete count count a --config reader", "managing");
    assertRefused("job stop count --config reader", "managing");
  }

  @Test
  void managerRunsOnlyItsJobAndIsLogged() throws Exception {
    createToken("team", "--manage own");

    for (String command :
        List.of(
            "deploy count.jar --name own --partitions 1",
            "send own lines lines",
            "job repartition own --partitions 2",
            "job upgrade count.jar --name own",
            "job backup own --to backups",
            "job delete own",
            "job restore backups --name own")) {
      product.runCommand(command + " --config team");
    }

    assertThat(product.runCommand("read own counts --config team")).hasLineCount(1);
    assertRefused("deploy count.jar --name other --config team", "managing");
    assertRefused("job delete count --config team", "managing");
    assertThat(readLogs())
        .contains("team requests: delete job own", "token.admin requests: create token team")
        .doesNotContain("delete job count");
  }

  @Test
  void revocationEndsAFollowerAndDoesNotPassToANewTokenOfThatName() throws Exception {
    String token = createToken("temporary", "--read count/counts");
    product.runCommand("send count lines lines --producer for-follower");
    Process follower = product.startCommand("read count counts --follow --config temporary");
    try {
      assertThat(follower.inputReader().readLine()).contains("\"count\"");
      assertThat(product.runCommand("token list"))
          .contains("temporary\tno expiry\t--read count/counts");
      assertRefused("token create temporary --read count/counts", "already exists");

      product.runCommand("token revoke temporary");

      assertThat(follower.waitFor(2, TimeUnit.MINUTES)).isTrue();
      assertThat(follower.exitValue()).isEqualTo(1);
      assertThat(new String(follower.getErrorStream().readAllBytes(), StandardCharsets.UTF_8))
          .contains("revoked");
    } finally {
      follower.destroyForcibly();
    }
    String successor = createToken("temporary", "--read count/counts");
    String serial = successor.split("\\.", -1)[1];
    assertThat(getPath(successor, "/v1/status").statusCode()).isEqualTo(200);
    assertThat(getPath(token, "/v1/status").statusCode()).isEqualTo(401);
    assertThat(getPath(token.replaceFirst("[0-9]+", serial), "/v1/status").statusCode())
        .isEqualTo(401);
    assertThat(readLogs()).doesNotContain(successor.substring(successor.lastIndexOf('.') + 1));
  }

  /** Also writes a client configuration with the token's name. */
  private static String createToken(String name, String options) throws Exception {
    String token = product.runCommand("token create " + name + " " + options).strip();
    Files.writeString(
        product.resolvePath(name),
        Files.readString(product.resolvePath("data/client.properties"))
            .replaceFirst("(?m)^token=.*$", "token=" + token));
    return token;
  }

  private static void assertRefused(String command, String cause) throws Exception {
    InstalledProduct.Result result = product.tryCommand(command);
    assertThat(result.exitCode()).as(command).isEqualTo(1);
    assertThat(result.errors()).contains(cause);
  }

  private static String readLogs() throws IOException {
    StringBuilder text = new StringBuilder();
    try (Stream<Path> files = Files.walk(product.resolvePath("data"))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".log")).toList()) {
        text.append(Files.readString(file, StandardCharsets.ISO_8859_1));
      }
    }
    return text.toString();
  }

  private static HttpResponse<String> getPath(String token, String path) throws Exception {
    return sendRequest(token, HttpRequest.newBuilder(URI.create(httpUrl + path)));
  }

  private static HttpResponse<String> postLines(
      String token, String source, String producerId, String lines) throws Exception {
    URI uri =
        URI.create(
            "%s/v1/jobs/%s/records?sequence=0&producer=%s".formatted(httpUrl, source, producerId));
    return sendRequest(
        token, HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.ofString(lines)));
  }

  private static HttpResponse<String> sendRequest(String token, HttpRequest.Builder request)
      throws Exception {
    return HTTP.send(
        request.header("Authorization", "Bearer " + token).build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
