package dev.gtflow.server.http;

import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves the web page. Its files hold no data, and so need no token. */
public final class DashboardFiles {
  private DashboardFiles() {}

  public static List<HttpRoute> listRoutes() {
    return List.of(
        createRoute("/", "index.html", "text/html"),
        createRoute("/dashboard.css", "dashboard.css", "text/css"),
        createRoute("/dashboard.js", "dashboard.js", "text/javascript"),
        createRoute("/graph.js", "graph.js", "text/javascript"),
        createRoute("/elements.js", "elements.js", "text/javascript"));
  }

  private static HttpRoute createRoute(String path, String fileName, String mediaType) {
    return new HttpRoute(
        "GET",
        path,
        null,
        call ->
            CompletableFuture.completedFuture(
                new HttpReply(200, mediaType + "; charset=utf-8", readFile(fileName))));
  }

  static Bytes readFile(String fileName) {
    try (InputStream content = DashboardFiles.class.getResourceAsStream("/dashboard/" + fileName)) {
      return Bytes.wrap(content.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
