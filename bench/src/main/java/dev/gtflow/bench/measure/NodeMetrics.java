package dev.gtflow.bench.measure;

import dev.gtflow.cli.local.LocalNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** One scrape of a node's Prometheus endpoint. */
public record NodeMetrics(List<String> lines) {
  private static final int TIMEOUT_MILLIS = 10_000;

  public static NodeMetrics fetchMetrics(LocalNode node, String token) throws IOException {
    return fetchMetrics("http://127.0.0.1:" + node.httpPort(), token);
  }

  public static NodeMetrics fetchMetrics(String httpUrl, String token) throws IOException {
    return fetchMetrics(httpUrl, token, connection -> {});
  }

  /** {@code configurator} gets the connection before it is opened. */
  public static NodeMetrics fetchMetrics(
      String httpUrl, String token, Consumer<URLConnection> configurator) throws IOException {
    URLConnection connection = URI.create(httpUrl).resolve("/metrics").toURL().openConnection();
    configurator.accept(connection);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    try (InputStream body = connection.getInputStream()) {
      return new NodeMetrics(
          new String(body.readAllBytes(), StandardCharsets.UTF_8).lines().toList());
    }
  }

  /** Returns the sum of the samples whose name and labels start with {@code prefix}. */
  public long sumSamples(String prefix) {
    return selectSamples(prefix).sum();
  }

  /** Returns the highest of the samples whose name and labels start with {@code prefix}. */
  public long findMaxSample(String prefix) {
    return selectSamples(prefix)
        .max()
        .orElseThrow(() -> new IllegalStateException("the node has no metric " + prefix));
  }

  private LongStream selectSamples(String prefix) {
    return lines.stream()
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))));
  }
}
