package dev.gtflow.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class S3TransportTest {
  private final AtomicInteger requestCount = new AtomicInteger();
  private final HttpServer server;

  S3TransportTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void retriesADownloadWhoseConnectionCloses() throws IOException {
    byte[] content = new byte[100_000];
    Map<String, String> environment =
        startServer(
            exchange -> {
              exchange.sendResponseHeaders(200, content.length);
              if (requestCount.incrementAndGet() == 1) {
                exchange.getResponseBody().write(content, 0, content.length / 2);
                throw new IOException("the server closes the connection");
              }
              exchange.getResponseBody().write(content);
              exchange.close();
            });

    assertThat(new S3Store("s3://bucket", environment).getObject("chunks", "name").length())
        .isEqualTo(content.length);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void retriesAnUploadThatTheServerStopsReading() {
    byte[] content = new byte[32 << 20];
    AtomicLong receivedBytes = new AtomicLong();
    Map<String, String> environment =
        startServer(
            exchange -> {
              if (requestCount.incrementAndGet() > 1) {
                receivedBytes.set(
                    exchange.getRequestBody().transferTo(OutputStream.nullOutputStream()));
                exchange.sendResponseHeaders(200, -1);
                exchange.close();
              }
            });

    S3Store.createClient(environment)
        .path("bucket", "name")
        .method(HttpMethod.PUT)
        .requestBody(content)
        .readTimeout(1, TimeUnit.SECONDS)
        .execute();

    assertThat(receivedBytes).hasValue(content.length);
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.1,true", "localhost,false"})
  void followsARedirectWithCredentialsOnlyOnTheSameHost(String host, boolean hasCredentials) {
    List<Object> received = new CopyOnWriteArrayList<>();
    Map<String, String> environment =
        startServer(
            exchange -> {
              int byteCount = exchange.getRequestBody().readAllBytes().length;
              if (exchange.getRequestURI().getPath().equals("/moved")) {
                received.addAll(
                    List.of(
                        exchange.getRequestMethod(),
                        byteCount,
                        exchange.getRequestHeaders().containsKey("Authorization")));
                exchange.sendResponseHeaders(200, -1);
              } else {
                exchange
                    .getResponseHeaders()
                    .add(
                        "Location",
                        "http://" + host + ":" + server.getAddress().getPort() + "/moved");
                exchange.sendResponseHeaders(307, -1);
              }
              exchange.close();
            });

    S3Store.createClient(environment)
        .path("bucket", "name")
        .method(HttpMethod.PUT)
        .requestBody(new byte[100])
        .execute();

    assertThat(received).containsExactly("PUT", 100, hasCredentials);
  }

  @ParameterizedTest
  @CsvSource({
    "400,RequestTimeout",
    "400,BadDigest",
    "400,IncompleteBody",
    "409,OperationAborted",
    "503,SlowDown"
  })
  void repeatsAnUploadWithItsChecksumAfterATransientError(int statusCode, String errorCode)
      throws IOException {
    List<String> checksums = new CopyOnWriteArrayList<>();
    Map<String, String> environment =
        startServer(
            exchange -> {
              checksums.add(exchange.getRequestHeaders().getFirst("Content-MD5"));
              if (checksums.size() == 1) {
                sendResponse(exchange, statusCode, "<Error><Code>" + errorCode + "</Code></Error>");
              } else {
                sendResponse(exchange, 200, " ");
              }
            });

    new S3Store("s3://bucket", environment).putObject("chunks", "name", Bytes.encodeUtf8("abc"));

    // The digest of "abc" in RFC 1321, in Base64.
    assertThat(checksums).hasSize(2).containsOnly("kAFQmDzST7DWlj99KOF/cg==");
  }

  @Test
  void doesNotRepeatAnInvalidRequest() {
    Map<String, String> environment =
        startServer(
            exchange -> {
              requestCount.incrementAndGet();
              sendResponse(exchange, 400, "<Error><Code>InvalidRequest</Code></Error>");
            });

    assertThatThrownBy(() -> new S3Store("s3://bucket", environment).getObject("chunks", "name"))
        .hasMessageContaining("InvalidRequest");
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void repeatsAListingThatIsNotValidXml() throws IOException {
    String listing =
        "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>chunks/a</Key><Size>3</Size></Contents></ListBucketResult>";
    Map<String, String> environment =
        startServer(
            exchange ->
                sendResponse(
                    exchange,
                    200,
                    requestCount.incrementAndGet() == 1 ? listing.substring(0, 60) : listing));

    assertThat(new S3Store("s3://bucket", environment).listObjects("chunks"))
        .isEqualTo(Map.of("a", 3L));
  }

  @Test
  void readsABodyThatEndsWithItsConnection() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      S3Store store = new S3Store("s3://bucket", createEnvironment(listener.getLocalPort()));
      FutureTask<Bytes> content = new FutureTask<>(() -> store.getObject("chunks", "name"));
      new Thread(content).start();
      try (Socket socket = listener.accept()) {
        socket
            .getOutputStream()
            .write(
                "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nabc".getBytes(StandardCharsets.UTF_8));
        socket.shutdownOutput();

        assertThat(content.get()).isEqualTo(Bytes.encodeUtf8("abc"));
      }
    }
  }

  private static void sendResponse(HttpExchange exchange, int statusCode, String body)
      throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      exchange.sendResponseHeaders(statusCode, body.length());
      exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
    }
  }

  private Map<String, String> startServer(HttpHandler handler) {
    server.createContext("/", handler);
    server.start();
    return createEnvironment(server.getAddress().getPort());
  }

  private static Map<String, String> createEnvironment(int port) {
    return Map.of(
        "AWS_ENDPOINT_URL",
        "http://127.0.0.1:" + port,
        "AWS_ACCESS_KEY_ID",
        "key",
        "AWS_SECRET_ACCESS_KEY",
        "secret");
  }
}
