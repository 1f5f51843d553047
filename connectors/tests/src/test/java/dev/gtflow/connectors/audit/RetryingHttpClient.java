package dev.gtflow.connectors.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gtflow.client.ClientConfig;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Repeats a request at the next server after a 503 or no response, as the manual prescribes. */
public final class RetryingHttpClient {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final int RETRY_DELAY_MILLIS = 50;

  private final HttpClient client;
  private final String token;
  private final List<String> jobUrls;
  private int serverIndex;

  /** Creates a client of servers that use the default HTTP port. */
  public RetryingHttpClient(ClientConfig config, String jobName) throws IOException {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (config.tlsAuthority().isPresent()) {
      SslContextBuilder tls =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .trustManager(config.tlsAuthority().get().toFile());
      builder.sslContext(((JdkSslContext) tls.build()).context());
    }
    String scheme = config.tlsAuthority().isPresent() ? "https" : "http";
    client = builder.build();
    token = config.token();
    jobUrls =
        config.servers().stream()
            .map(
                server ->
                    "%s://%s:%d/v1/jobs/%s/"
                        .formatted(scheme, server.host(), server.port() + 1, jobName))
            .toList();
  }

  /** Sends a POST, or a GET if {@code body} is empty, until the status is 200. */
  public JsonNode callApi(String path, String body) throws IOException, InterruptedException {
    for (; ; serverIndex = (serverIndex + 1) % jobUrls.size()) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(jobUrls.get(serverIndex) + path))
              .header("Authorization", "Bearer " + token)
              .timeout(REQUEST_TIMEOUT)
              .method(body.isEmpty() ? "GET" : "POST", HttpRequest.BodyPublishers.ofString(body))
              .build();
      HttpResponse<String> response =
          client
              .sendAsync(request, HttpResponse.BodyHandlers.ofString())
              // The request's own timeout ends with the response's headers.
              .orTimeout(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
              .exceptionally(failure -> null)
              .join();
      if (response != null && response.statusCode() != 503) {
        assertThat(response.statusCode()).as(response::body).isEqualTo(200);
        return new ObjectMapper().readTree(response.body());
      }
      Thread.sleep(RETRY_DELAY_MILLIS);
    }
  }
}
