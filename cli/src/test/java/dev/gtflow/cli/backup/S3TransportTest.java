package dev.gtflow.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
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

  private Map<String, String> startServer(HttpHandler handler) {
    server.createContext("/", handler);
    server.start();
    return Map.of(
        "AWS_ENDPOINT_URL",
        "http://127.0.0.1:" + server.getAddress().getPort(),
        "AWS_ACCESS_KEY_ID",
        "key",
        "AWS_SECRET_ACCESS_KEY",
        "secret");
  }
}
