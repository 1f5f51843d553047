package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gtflow.cli.local.LocalNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A client of the fleet job that knows only the documented HTTP API. */
final class HttpGateway {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(8);

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final String token;

  HttpGateway(String token) {
    this.token = token;
  }

  CompletableFuture<HttpResponse<String>> postLines(
      LocalNode node, String source, long sequence, List<String> lines) {
    String path = "sources/" + source + "/records?producer=gateway&sequence=" + sequence;
    HttpRequest.BodyPublisher body =
        HttpRequest.BodyPublishers.ofByteArray(GeneratedInput.encodeLines(lines));
    return sendRequest(createRequest(node, path).POST(body));
  }

  HttpResponse<String> getPath(LocalNode node, String path) {
    return sendRequest(createRequest(node, path)).join();
  }

  /** Reads a sink to its end, each page from another node. */
  List<String> readSink(List<LocalNode> nodes, String sinkName) throws IOException {
    List<String> records = new ArrayList<>();
    String query = "";
    for (int pageIndex = 0; ; pageIndex++) {
      HttpResponse<String> response =
          getPath(nodes.get(pageIndex % nodes.size()), "sinks/" + sinkName + "/records" + query);
      assertThat(response.statusCode()).as(response::body).isEqualTo(200);
      JsonNode page = new ObjectMapper().readTree(response.body());
      if (page.get("records").isEmpty()) {
        return records;
      }
      page.get("records").forEach(record -> records.add(record.toString()));
      query = "?cursor=" + page.get("cursor").asText();
    }
  }

  private HttpRequest.Builder createRequest(LocalNode node, String path) {
    return HttpRequest.newBuilder(
            URI.create("http://127.0.0.1:" + node.httpPort() + "/v1/jobs/fleet/" + path))
        .header("Authorization", "Bearer " + token)
        .timeout(REQUEST_TIMEOUT);
  }

  private CompletableFuture<HttpResponse<String>> sendRequest(HttpRequest.Builder request) {
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
