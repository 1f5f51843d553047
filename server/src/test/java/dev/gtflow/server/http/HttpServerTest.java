package dev.gtflow.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.Cursor;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.transport.Sockets;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpServerTest {
  private static final Map<String, Permission> TOKENS =
      Map.of("producer", Permission.PRODUCE, "reader", Permission.READ);
  private static final String AUTHORIZED_POST =
      "POST /echo/a HTTP/1.1\r\nAuthorization: Bearer producer\r\n";
  private static final String FINAL_REQUEST = "GET /public HTTP/1.1\r\nConnection: close\r\n\r\n";

  private static final EventLoopGroup ACCEPT_LOOP = Sockets.createLoop("accept");

  private static HttpServer server;
  private static int port;

  @BeforeAll
  static void startServer() throws IOException {
    List<HttpRoute> routes =
        List.of(
            new HttpRoute(
                "GET",
                "/public",
                null,
                call -> CompletableFuture.completedFuture(HttpReply.createJson(200, "public"))),
            new HttpRoute(
                "GET",
                "/starting",
                null,
                call -> CompletableFuture.failedFuture(Retries.createUnavailable("starting"))),
            new HttpRoute(
                "POST",
                "/echo/{name}",
                Permission.PRODUCE,
                List.of("q"),
                HttpServerTest::echoAfterDelay));
    server =
        new HttpServer(
            routes, new Authenticator(TOKENS), null, new MemoryBudget(16 << 20), new Metrics());
    port = server.bind(new Peer("127.0.0.1", 0), ACCEPT_LOOP);
  }

  @AfterAll
  static void stopServer() {
    ACCEPT_LOOP.shutdownGracefully();
    server.close();
  }

  @Test
  void decodesPathQueryAndChunkedBody() throws IOException {
    String head =
        AUTHORIZED_POST.replace("/a", "/a%2Fb+c?q=x%26y;z") + "Transfer-Encoding: chunked\r\n\r\n";

    assertThat(exchangeText(head + "2\r\nab\r\n3\r\ncde\r\n0\r\n\r\n" + FINAL_REQUEST))
        .contains("[\"a/b+c\",\"x&y;z\",\"abcde\"]");
  }

  @Test
  void acceptsTheCursorOfTheLargestSinkOnConsecutiveConnections() throws IOException {
    Map<TaskId, Long> offsets = new HashMap<>();
    Map<TaskId, Integer> historyIds = new HashMap<>();
    for (int index = 0; index < 32_768; index++) {
      TaskId task = new TaskId(1_000, 1_000 + index / 4_096, index % 4_096);
      offsets.put(task, 1L << 40);
      historyIds.put(task, Integer.MIN_VALUE);
    }
    String cursor = new Cursor(1, 1_000, "out", offsets, historyIds).encode();
    String request = AUTHORIZED_POST.replace("/a", "/a?q=" + cursor) + "\r\n" + FINAL_REQUEST;

    // Together they exceed the server's memory.
    for (int index = 0; index < 10; index++) {
      assertThat(exchangeText(request)).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void closesAConnectionWhoseRequestLineExceedsTheMemory() {
    MemoryBudget memory = new MemoryBudget(100_000);
    EmbeddedChannel channel = new EmbeddedChannel(new HeadMemory(memory, () -> {}));

    channel.writeInbound(Unpooled.wrappedBuffer(new byte[40_000]));
    assertThat(channel.isOpen()).isTrue();
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[40_000]));

    assertThat(channel.isOpen()).isFalse();
    assertThat(memory.getUsedBytes()).isZero();
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    String slowRequest = AUTHORIZED_POST + "Content-Length: 5\r\n\r\nfirst";
    String refusedRequest = "POST /echo/a HTTP/1.1\r\nContent-Length: 6\r\n\r\nsecond";

    assertThat(exchangeText(slowRequest + refusedRequest + FINAL_REQUEST))
        .containsSubsequence("\"first\"", "401", "\"public\"")
        .doesNotContain("second");
  }

  @ParameterizedTest
  @CsvSource({
    "POST /echo/a, '', 401, unauthenticated",
    "POST /echo/a, Bearer unknown, 401, unauthenticated",
    "POST /echo/a, bearer reader, 403, forbidden",
    "POST /echo/%zz, Bearer producer, 400, bad_request",
    "POST /echo/a?q=1&Q=2, Bearer producer, 400, bad_request",
    "POST /echo/a?qq=1, Bearer producer, 400, bad_request",
    "POST /echo/a?q=Müller, Bearer producer, 400, bad_request",
    "GET /echo/a, Bearer producer, 405, method_not_allowed",
    "GET /missing, Bearer producer, 404, not_found",
    "GET /starting, '', 503, unavailable"
  })
  void refusalHasStatusAndStableCode(String target, String authorization, int status, String code)
      throws IOException {
    String response =
        exchangeText(
            target + " HTTP/1.1\r\nAuthorization: " + authorization + "\r\n\r\n" + FINAL_REQUEST);

    assertThat(response).startsWith("HTTP/1.1 " + status).contains("{\"code\":\"" + code + "\"");
  }

  @Test
  void ignoresTheLetterCaseOfQueryParameterNames() throws IOException {
    assertThat(exchangeText(AUTHORIZED_POST.replace("/a", "/a?Q=x") + "\r\n" + FINAL_REQUEST))
        .contains("[\"a\",\"x\",\"\"]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Encoding: gzip",
        "Content-Encoding: identity\r\nContent-Encoding: br",
        "Content-Type: text/plain; Charset=\"UTF-16LE\"",
        "Content-Type: text/plain; charset=unknown",
        "Content-Type: multipart/form-data; boundary=b",
        "Content-Type: application/x-protobuf",
        "Content-Type: avro/binary",
        "Content-Type: application/bson"
      })
  void refusesABodyThatIsNotPlainLines(String header) throws IOException {
    String request = AUTHORIZED_POST + header + "\r\nContent-Length: 1\r\n\r\na";

    assertThat(exchangeText(request + FINAL_REQUEST))
        .startsWith("HTTP/1.1 415")
        .contains("unsupported_body");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Text/CSV; header=present",
        "application/json",
        "application/x-ndjson",
        "application/jsonl",
        "application/vnd.fleet+json",
        "application/octet-stream",
        "application/x-www-form-urlencoded"
      })
  void acceptsTextAndTheDefaultTypesOfClients(String type) throws IOException {
    String request = AUTHORIZED_POST + "Content-Type: " + type + "\r\nContent-Length: 1\r\n\r\na";

    assertThat(exchangeText(request + FINAL_REQUEST)).startsWith("HTTP/1.1 200");
  }

  @Test
  void refusesACompressedTransferEncoding() throws IOException {
    String request =
        AUTHORIZED_POST + "Transfer-Encoding: gzip, chunked\r\n\r\n1\r\na\r\n0\r\n\r\n";

    assertThat(exchangeText(request + FINAL_REQUEST)).startsWith("HTTP/1.1 415").contains("gzip");
  }

  @Test
  void acceptsAnotherCharsetOnlyWhereItAgreesWithUtf8() throws IOException {
    String head =
        AUTHORIZED_POST
            + "Content-Type: text/plain; charset=ISO-8859-1\r\nContent-Length: 2\r\n\r\n";

    assertThat(exchangeText(head + "ab" + head + "ü" + FINAL_REQUEST))
        .startsWith("HTTP/1.1 200")
        .containsSubsequence("\"ab\"", "HTTP/1.1 415", "ISO-8859-1");
  }

  @Test
  void refusesOversizedBodyBeforeItIsSent() throws IOException {
    String head =
        AUTHORIZED_POST
            + "Expect: 100-continue\r\nContent-Length: "
            + (HttpServer.MAX_BODY_BYTES + 1)
            + "\r\n\r\n";

    assertThat(exchangeText(head)).startsWith("HTTP/1.1 413").contains("body_too_large");
  }

  @Test
  void clientThatSendsAllOfAnOversizedBodyStillGetsTheRefusal() throws IOException {
    String body = "a".repeat(HttpServer.MAX_BODY_BYTES + 1);
    String head =
        AUTHORIZED_POST + "Connection: close\r\nContent-Length: " + body.length() + "\r\n\r\n";

    assertThat(exchangeText(head + body)).startsWith("HTTP/1.1 413");
  }

  @Test
  void stalledUploadsYieldTheirMemory() throws IOException {
    String body = "a".repeat(3 << 20);
    String head = AUTHORIZED_POST + "Content-Length: " + body.length() + "\r\n";
    try (Socket stalled = new Socket("127.0.0.1", port)) {
      stalled.setSoTimeout(30_000);
      stalled
          .getOutputStream()
          .write((head + "Expect: 100-continue\r\n\r\n").getBytes(StandardCharsets.UTF_8));
      assertThat(stalled.getInputStream().read()).as("the upload has its memory").isEqualTo('H');

      assertThat(exchangeText(head + "\r\n" + body + FINAL_REQUEST))
          .startsWith("HTTP/1.1 200")
          .contains(body);

      assertThat(stalled.getInputStream())
          .as("the rest until it is closed")
          .asString(StandardCharsets.UTF_8)
          .endsWith("Continue\r\n\r\n");
    }
  }

  @Test
  void closesConnectionAfterMalformedRequest() throws IOException {
    assertThat(exchangeText("not http at all\r\n\r\n")).startsWith("HTTP/1.1 400");
  }

  @Test
  void metricLabelsAreEscaped() {
    Metrics metrics = new Metrics();
    metrics.countStaleEpochRejection("a\"b\nc");
    metrics.gauge("gtflow_lag", "Lag.", () -> 1.5);

    assertThat(PrometheusExporter.renderSamples(metrics.collectSamples()).body().decodeUtf8())
        .contains(
            "gtflow_stale_epoch_rejections_total{component=\"a\\\"b\\nc\"} 1", "gtflow_lag 1.5");
  }

  private static CompletableFuture<HttpReply> echoAfterDelay(HttpCall call) {
    List<String> echo =
        List.of(
            call.getPathParameter("name"),
            call.findQueryParameter("q").orElse(""),
            call.body().decodeUtf8());
    return new CompletableFuture<HttpReply>()
        .completeOnTimeout(HttpReply.createJson(200, echo), 50, TimeUnit.MILLISECONDS);
  }

  /** Sends raw requests, and returns everything received until the server closes. */
  private static String exchangeText(String requests) throws IOException {
    try (Socket socket = new Socket("127.0.0.1", port)) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(requests.getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
