package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.bench.fault.FaultSchedule;
import dev.gtflow.bench.fault.FaultTarget;
import dev.gtflow.bench.check.Sink;
import dev.gtflow.bench.check.OutputChecker;
import dev.gtflow.bench.load.JobHandle;
import dev.gtflow.bench.measure.StallWindow;
import dev.gtflow.bench.workload.LineConsumer;
import dev.gtflow.bench.workload.LineStream;
import dev.gtflow.bench.workload.Source;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkReader;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;

/** A client of the fleet job that knows only the documented HTTP API. */
final class HttpGateway {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(8);

  private final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final String token;

  HttpGateway(String token) {
    this.token = token;
  }

  CompletableFuture<HttpResponse<String>> postLines(LocalNode node, String source, long sequence, List<String> lines) {
    String path = "sources/" + source + "/records?producer=gateway&sequence=" + sequence;
    HttpRequest.BodyPublisher body = HttpRequest.BodyPublishers.ofByteArray(GeneratedInput.encodeLines(lines));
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
      HttpResponse<String> response = getPath(nodes.get(pageIndex % nodes.size()), "sinks/" + sinkName + "/records" + query);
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
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + node.httpPort() + "/v1/jobs/fleet/" + path))
        .header("Authorization", "Bearer " + token)
        .timeout(REQUEST_TIMEOUT);
  }

  private CompletableFuture<HttpResponse<String>> sendRequest(HttpRequest.Builder request) {
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
