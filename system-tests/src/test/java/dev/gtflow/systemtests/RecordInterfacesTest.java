package dev.gtflow.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkReader;
import dev.gtflow.systemtests.InstalledProduct.Result;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Sends and reads through the commands, the Java client and HTTP on a real cluster. The lines are
 * invalid for the fleet job, which therefore copies them to its sink "rejects".
 */
class RecordInterfacesTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final String SOURCE = "fleet/sources/telemetry/records";
  private static final String SINK = "fleet/sinks/rejects/records";

  private record Reply(int status, JsonNode body) {
    String describe() {
      return status + " " + body.path(status == 200 ? "nextSequence" : "code").asText();
    }
  }

  private static InstalledProduct product;
  private static Path configFile;
  private static List<String> httpUrls;
  private int requestCount;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    product = new InstalledProduct(directory);
    product.runCommand(
        "cluster start --data-dir data --base-port "
            + ClusterLayout.withFreePorts(3, 3).basePort());
    product.runCommand("deploy --name fleet gtflow/examples/fleet/target/fleet.jar");
    configFile = product.resolvePath("data/client.properties");
    httpUrls = JSON.readTree(product.runCommand("status --json")).findValuesAsText("httpUrl");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    product.runCommand("cluster stop --data-dir data");
  }

  @Test
  void sendCompletesInterruptedInputAndRefusesDifferentInput() throws Exception {
    List<String> lines = IntStream.range(0, 20_000).mapToObj(index -> "send," + index).toList();
    try (GtflowClient client = GtflowClient.connect(ClientConfig.load(configFile))) {
      Producer interrupted =
          client.openProducer(
              "fleet",
              "telemetry",
              ProducerOptions.DEFAULT.withProducerId("file").withBufferBytes(20_000));
      lines.subList(0, 5_000).forEach(interrupted::sendLine);
    }
    Files.writeString(product.resolvePath("input"), "\uFEFF" + String.join("\r\n\n", lines));

    product.runCommand("send fleet telemetry input --producer file --complete-input");
    Files.write(product.resolvePath("input"), lines.subList(1, lines.size()));
    Result different = product.tryCommand("send fleet telemetry input --producer file");

    assertThat(different.exitCode()).isEqualTo(1);
    assertThat(different.errors()).contains("use a new producer id");
    assertThat(
            selectLines(
                product.runCommand("read fleet rejects --cursor cursor").lines().toList(), "send,"))
        .isEqualTo(lines);
    assertThat(product.runCommand("read fleet rejects --cursor cursor")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"unnamed, ''", "named, ' --producer growing'"})
  void sendStoresNoPartOfALine(String key, String options) throws Exception {
    Path file = Files.writeString(product.resolvePath(key), key + ",1\n" + key + ",25");
    String command = "send fleet telemetry " + key + options;

    Result result = product.tryCommand(command);

    assertThat(result.exitCode()).isOne();
    assertThat(result.errors()).contains("line 2 has no line end", "--complete-input");
    assertThat(readOverHttp(key + ",")).containsExactly(key + ",1");

    Files.writeString(file, "00\n" + key + ",7", StandardOpenOption.APPEND);
    product.runCommand(command + " --complete-input");
    assertThat(readOverHttp(key + ",")).containsExactly(key + ",1", key + ",2500", key + ",7");
  }

  @Test
  void sendTakesAPipeOnlyWithAProducerIdOrAsNewInput() throws Exception {
    Result refused = sendFromPipe("piped,1\\n", "");
    assertThat(refused.exitCode()).isEqualTo(2);
    assertThat(refused.errors()).contains("--producer ID", "--new-input");

    assertThat(sendFromPipe("piped,1\\npiped,2", "--producer pipe").exitCode()).isOne();
    assertThat(sendFromPipe("piped,1\\npiped,20\\n", "--producer pipe").exitCode()).isZero();
    assertThat(sendFromPipe("piped,1\\n", "--new-input").exitCode()).isZero();
    assertThat(readOverHttp("piped,")).containsExactly("piped,1", "piped,20", "piped,1");
  }

  private static Result sendFromPipe(String printfFormat, String options) throws Exception {
    return product.runProcess(
        List.of(
            "bash",
            "-c",
            "printf '%s' | gtflow/bin/gtflow send fleet telemetry %s"
                .formatted(printfFormat, options)));
  }

  @Test
  void sendStopsAtAnOversizedLineAndResumesThere() throws Exception {
    Files.write(
        product.resolvePath("input"), List.of("long,1", "long," + "x".repeat(1 << 20), "long,3"));

    Result result = product.tryCommand("send fleet telemetry input");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errors()).contains("line 2 is longer than the limit of 1048576 bytes");
    assertThat(readOverHttp("long,")).containsExactly("long,1");

    // The unfinished run resumes; after its success, the file is new input.
    Files.write(product.resolvePath("input"), List.of("long,1", "long,2"));
    product.runCommand("send fleet telemetry input");
    product.runCommand("send fleet telemetry input");
    assertThat(readOverHttp("long,")).containsExactly("long,1", "long,2", "long,1", "long,2");
  }

  @Test
  void cursorNeverPassesRecordsThatWentIntoAPipe() throws Exception {
    // Each record exceeds a pipe's capacity, so read cannot finish its batch unless it is consumed.
    String padding = "x".repeat(120_000);
    List<String> lines =
        IntStream.range(0, 25).mapToObj(index -> "signal," + index + padding).toList();
    Files.write(product.resolvePath("input"), lines);
    product.runCommand("send fleet telemetry input");
    String command = "read fleet rejects --cursor signal-cursor";

    Process refused = product.startCommand(command);
    assertThat(refused.waitFor()).isEqualTo(2);
    assertThat(refused.getErrorStream()).asString(UTF_8).contains(">> FILE", "--exec COMMAND");

    Process blocked = product.startCommand(command + "-2 --follow");
    terminateAfterOutput(blocked, "signal,");
    blocked.waitFor();
    assertThat(product.tryCommand(command + "-2").errors()).contains("signal-cursor-2.unconfirmed");
    Files.delete(product.resolvePath("signal-cursor-2.unconfirmed"));
    assertThat(
            selectLines(product.runCommand(command + "-2 --exec cat").lines().toList(), "signal,"))
        .isEqualTo(lines);

    Process reader = product.startCommand(command + " --follow");
    String firstOutput =
        terminateAfterOutput(reader, "signal,")
            + new String(reader.getInputStream().readAllBytes(), UTF_8);
    Files.move(
        product.resolvePath("signal-cursor.unconfirmed"), product.resolvePath("signal-cursor"));
    assertThat(selectLines((firstOutput + product.runCommand(command)).lines().toList(), "signal,"))
        .isEqualTo(lines);
  }

  @Test
  void readRefusesACursorFileThatIsInUse() throws Exception {
    Files.writeString(product.resolvePath("input"), "shared,1\n");
    product.runCommand("send fleet telemetry input");
    String command = "read fleet rejects --cursor shared-cursor";

    Process follower = product.startCommand(command + " --follow");
    try {
      assertThat(follower.getInputStream().read()).isNotNegative();
      Result result = product.tryCommand(command);
      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.errors()).contains("another read is using the cursor file");
    } finally {
      follower.destroyForcibly().waitFor();
    }
    Files.delete(product.resolvePath("shared-cursor.unconfirmed"));
    product.runCommand(command);
  }

  @Test
  void argumentsInThePosixLocaleAreUtf8OrRefused() throws Exception {
    String command = "LC_ALL=C gtflow/bin/gtflow check \"$(printf 'M%sller')\"";

    assertThat(product.runProcess(List.of("sh", "-c", command.formatted("\\303\\274"))).errors())
        .contains("no such file: Müller");
    assertThat(product.runProcess(List.of("sh", "-c", command.formatted("\\374"))).errors())
        .contains("is not valid in the locale's encoding");
  }

  @Test
  void javaExampleOfTheManualWorks() throws Exception {
    List<String> lines = List.of("java,1", "java,2");
    List<String> records = new ArrayList<>();

    try (GtflowClient client = GtflowClient.connect(ClientConfig.load(configFile))) {
      ProducerOptions options = ProducerOptions.DEFAULT.withProducerId("gateway-7");
      try (Producer producer = client.openProducer("fleet", "telemetry", options)) {
        lines.forEach(producer::sendLine);
      }
      try (SinkReader reader = client.openReader("fleet", "rejects", ReaderOptions.TO_END)) {
        while (!reader.isAtEnd()) {
          reader.poll(Duration.ofSeconds(1)).ifPresent(batch -> records.addAll(batch.toJson()));
        }
      }
    }

    assertThat(selectLines(records, "java,")).isEqualTo(lines);
  }

  @Test
  void readerCursorCoversOnlyTheReturnedBatches() throws Exception {
    product.runCommand("deploy --name wide gtflow/examples/fleet/target/fleet.jar");
    List<String> lines = IntStream.range(0, 100).mapToObj(index -> "cursor" + index).toList();
    List<String> records = new ArrayList<>();
    try (GtflowClient client = GtflowClient.connect(ClientConfig.load(configFile))) {
      try (Producer producer = client.openProducer("wide", "telemetry", ProducerOptions.DEFAULT)) {
        lines.forEach(producer::sendLine);
      }
      ReaderOptions options = ReaderOptions.TO_END;
      for (boolean isAtEnd = false; !isAtEnd; ) {
        try (SinkReader reader = client.openReader("wide", "rejects", options)) {
          // Lets several partitions answer, so that poll leaves batches behind.
          Thread.sleep(100);
          reader.poll(Duration.ofSeconds(5)).ifPresent(batch -> records.addAll(batch.toJson()));
          options = options.withCursor(reader.getCursor());
          isAtEnd = reader.isAtEnd();
        }
      }
    }
    assertThat(selectLines(records, "cursor")).containsExactlyInAnyOrderElementsOf(lines);
  }

  @Test
  void httpDeduplicatesAcrossNodesUntilTheProducerIsRetired() throws Exception {
    String path = SOURCE + "?producer=web&sequence=";

    assertThat(callApi(path + 0, "http,1\nhttp,2\n").describe()).isEqualTo("200 2");
    assertThat(callApi(path + 0, "http,1\r\nhttp,2").describe()).isEqualTo("200 2");
    assertThat(callApi(path + 1, "http,2\nhttp,3").describe()).isEqualTo("200 3");
    assertThat(callApi(path + 0, "http,1\nhttp,x").describe()).isEqualTo("409 input_mismatch");
    assertThat(callApi(path + 3, "http,4\n" + "x".repeat(2 << 20)).describe())
        .isEqualTo("413 record_too_large");
    assertThat(callApi(path + 0, "http,x").describe()).isEqualTo("409 input_mismatch");
    assertThat(callApi(path + 1, "http,x").describe()).isEqualTo("409 input_mismatch");
    Reply gap = callApi(path + 4, "http,5");
    assertThat(gap.describe()).isEqualTo("409 sequence_gap");
    assertThat(gap.body().get("expectedSequence").asLong()).isEqualTo(3);
    try (GtflowClient client = GtflowClient.connect(ClientConfig.load(configFile))) {
      assertThatThrownBy(
              () ->
                  client.openProducer(
                      "fleet", "telemetry", ProducerOptions.DEFAULT.withProducerId("web")))
          .hasMessageContaining("sends through HTTP");
      client
          .openProducer("fleet", "telemetry", ProducerOptions.DEFAULT.withProducerId("direct"))
          .close();
    }
    assertThat(callApi(SOURCE + "?producer=direct&sequence=0", "http,6").describe())
        .isEqualTo("409 producer_wrong_path");
    assertThat(product.runCommand("producers fleet telemetry --prefix we"))
        .startsWith("{\"id\":\"web\",\"usesHttp\":true,\"recordCount\":3,")
        .hasLineCount(1);
    product.runCommand("retire-producer fleet telemetry --prefix we");
    assertThat(callApi(path + 3, "http,4").describe()).isEqualTo("410 producer_retired");

    assertThat(readOverHttp("http,")).containsExactly("http,1", "http,2", "http,3");
  }

  @Test
  void httpStoresALargeBodyOnceAndVerifiesAllOfItsRepeat() throws Exception {
    List<String> lines =
        IntStream.range(0, 40).mapToObj(index -> "large," + index + "x".repeat(70_000)).toList();
    String body = String.join("\n", lines);
    String path = SOURCE + "?producer=large&sequence=";

    assertThat(callApi(path + 1, body).describe()).isEqualTo("409 sequence_gap");
    assertThat(callApi(path + 0, body).describe()).isEqualTo("200 40");
    assertThat(callApi(path + 0, body).describe()).isEqualTo("200 40");
    assertThat(callApi(path + 0, body + "y\nlarge,new").describe()).isEqualTo("409 input_mismatch");
    assertThat(readOverHttp("large,")).isEqualTo(lines);
  }

  @Test
  void waitingPageHasTheStoredRecordsAndNoTrimmedOnes() throws Exception {
    product.runCommand("deploy --name paged gtflow/examples/fleet/target/fleet.jar --partitions 1");
    String path = "paged/sinks/rejects/records?cursor=";
    String waitingPath = path + callApi(path, "").body().get("cursor").asText() + "&waitMillis=1";
    try (GtflowClient client = GtflowClient.connect(ClientConfig.load(configFile))) {
      for (int partitionCount : List.of(2, 1, 2, 1)) {
        client
            .createAdminClient()
            .repartitionJob("paged", Optional.of(partitionCount), Map.of())
            .join();
      }
      String sourcePath = "paged/sources/telemetry/records?producer=web&sequence=";
      assertThat(callApi(sourcePath + 0, "paged,1").describe()).isEqualTo("200 1");
      assertThat(callApi(sourcePath + "1&abandon=true", "\n").describe()).isEqualTo("200 1");
      assertThat(callApi(sourcePath + "1&abandon=true", "paged,2").describe())
          .isEqualTo("400 bad_request");
      for (String url : httpUrls) {
        assertThat(callApi(waitingPath, "").body().get("records")).as(url).hasSize(1);
      }

      client.trimSink(
          "paged",
          "rejects",
          Cursor.decode(callApi(waitingPath, "").body().get("cursor").asText()));
    }

    assertThat(callApi(waitingPath, "").describe()).isEqualTo("410 cursor_trimmed");
  }

  @Test
  void httpRefusesInvalidRequestsWithStableCodes() throws Exception {
    assertThat(callApi(SOURCE + "?sequence=0", "a").describe()).isEqualTo("400 bad_request");
    assertThat(callApi(SOURCE + "?producer=p&sequence=-1", "a").describe())
        .isEqualTo("400 bad_request");
    // Latin-1 "ä" and "ö" would both decode to U+FFFD, and so name one producer.
    assertThat(callApi(SOURCE + "?producer=%E4&sequence=0", "a").describe())
        .isEqualTo("400 bad_request");
    assertThatThrownBy(() -> ProducerOptions.DEFAULT.withProducerId("\uFFFD"))
        .hasMessageContaining("not valid UTF-8");
    assertThat(callApi("fleet/sources/other/records?producer=p&sequence=0", "a").describe())
        .isEqualTo("404 unknown_source");
    assertThat(callApi(SINK + "?curser=abc", "").describe()).isEqualTo("400 bad_request");
    assertThat(callApi(SINK + "?cursor=abc", "").describe()).isEqualTo("400 invalid_cursor");
    assertThat(callApi("fleet/sinks/other/records", "").describe()).isEqualTo("404 unknown_sink");
    assertThat(callApi("other/sinks/rejects/records", "").describe()).isEqualTo("404 unknown_job");
  }

  @Test
  void typedSourcesKeepKeyOrderAcrossInterfaces() throws Exception {
    Files.write(product.resolvePath("payments.jar"), JobJars.buildJar(PaymentJob.class).toArray());
    product.runCommand("deploy --name shop payments.jar");

    checkTypedSource(
        "json",
        """
        {"payer":"a,b","seq":1,"amount":1.5}
        {"payer":"a,b","seq":2,"amount":1.005}
        """,
        "{\"note\": \"x\\ny\", \"amount\": 2, \"seq\": 2, \"payer\": \"a\\u002cb\"}",
        "{\"seq\":3,\"payer\":\"a,b\",\"amount\":3e0}");
    checkTypedSource(
        "csv",
        "payer,seq,amount\r\n\"a,b\",2,1.005\r\n\"a,b\",1,1.5\r\n",
        "note,amount,seq,payer\n\"x\ny\",2,2,\"a,b\"\n",
        "Seq,Payer,Amount,Other\n3,\"a,b\",3,\n");
    assertThat(callApi("shop/sources/csv/records?producer=web&sequence=1", "a,4,4,").describe())
        .isEqualTo("400 invalid_header");
  }

  @Test
  void lineThatLooksLikeAnEncodingIsInvalid() throws Exception {
    Files.write(product.resolvePath("payments.jar"), JobJars.buildJar(PaymentJob.class).toArray());
    product.runCommand("deploy --name binary payments.jar");
    byte[] line = {(byte) 0xFE, 0, 1, 'a', 2, 2, 0};
    Files.write(product.resolvePath("input"), line);

    product.runCommand("send binary json input --complete-input");
    assertThat(callApi("binary/sources/json/records?producer=web&sequence=0", line).describe())
        .isEqualTo("200 1");

    assertThat(
            callApi("binary/sinks/json-dead-letters/records", "").body().findValuesAsText("error"))
        .hasSize(2)
        .containsOnly("expected an object at byte 1, got 0xFE");
  }

  /** Sends each input twice, through the command, HTTP and the Java client. */
  private void checkTypedSource(String source, String file, String body, String stream)
      throws Exception {
    Files.writeString(product.resolvePath("input"), file);
    for (int repeat = 0; repeat < 2; repeat++) {
      Result result = product.tryCommand("send shop " + source + " input --producer file");
      assertThat(result.exitCode()).isZero();
      assertThat(result.errors()).contains("line 2: field \"amount\"", "1 of 2 records");
      assertThat(
              callApi("shop/sources/" + source + "/records?producer=web&sequence=0", body)
                  .describe())
          .isEqualTo("200 1");
      try (GtflowClient client = GtflowClient.connect(ClientConfig.load(configFile));
          Producer producer =
              client.openProducer("shop", source, ProducerOptions.DEFAULT.withProducerId("java"))) {
        producer.sendFile(new ByteArrayInputStream(stream.getBytes(UTF_8)));
      }
    }

    assertThat(callApi("shop/sinks/" + source + "-payments/records", "").body().get("records"))
        .isEqualTo(
            JSON.readTree(
                """
                [{"payer":"a,b","seq":1,"amount":150,"note":null},
                 {"payer":"a,b","seq":2,"amount":200,"note":"x\\ny"},
                 {"payer":"a,b","seq":3,"amount":300,"note":null}]"""));
    assertThat(product.runCommand("read shop " + source + "-dead-letters"))
        .hasLineCount(1)
        .contains("more than 2 fraction digits");
  }

  /** Consumes output through {@code marker}, sends SIGTERM, and returns the consumed output. */
  private static String terminateAfterOutput(Process process, String marker) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    while (!output.toString(UTF_8).endsWith(marker)) {
      int nextByte = process.getInputStream().read();
      assertThat(nextByte).isNotNegative();
      output.write(nextByte);
    }
    // Process.destroy would also close the pipes.
    process.toHandle().destroy();
    return output.toString(UTF_8);
  }

  private List<String> readOverHttp(String prefix) throws Exception {
    List<String> records = new ArrayList<>();
    for (JsonNode page = callApi(SINK, "").body();
        !page.get("records").isEmpty();
        page = callApi(SINK + "?cursor=" + page.get("cursor").asText(), "").body()) {
      page.get("records").forEach(record -> records.add(record.toString()));
    }
    return selectLines(records, prefix);
  }

  private Reply callApi(String path, String body) throws Exception {
    return callApi(path, body.getBytes(UTF_8));
  }

  /** Sends a POST, or a GET if {@code body} is empty, to each node in turn. */
  private Reply callApi(String path, byte[] body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(httpUrls.get(requestCount++ % httpUrls.size()) + "/v1/jobs/" + path))
            .header("Authorization", "Bearer " + ClientConfig.load(configFile).token())
            .method(body.length == 0 ? "GET" : "POST", HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    HttpResponse<String> response = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
    return new Reply(response.statusCode(), JSON.readTree(response.body()));
  }

  private static List<String> selectLines(List<String> records, String prefix) throws IOException {
    return JSON.readTree(records.toString()).findValuesAsText("line").stream()
        .filter(line -> line.startsWith(prefix))
        .toList();
  }
}
