package dev.gtflow.server.http;

import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves the web page. Its files hold no data, and so need no token. */
public final class DashboardFiles {
  private static final List<String> SCRIPT_NAMES =
      List.of(
          "api",
          "cluster",
          "dashboard",
          "elements",
          "format",
          "graph",
          "history",
          "job",
          "stages",
          "table",
          "tasks");

  /** The version is that in server/pom.xml. */
  private static final String PLOT_DIRECTORY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

  /** What a page that another node has served may request. */
  private static final List<String> CROSS_ORIGIN_PATHS =
      List.of("/v1/status", "/v1/status/history", LatestRecords.PATH);

  private DashboardFiles() {}

  public static List<HttpRoute> listRoutes() {
    List<HttpRoute> routes = new ArrayList<>();
    routes.add(createRoute("/", "/dashboard/index.html", "text/html"));
    routes.add(createRoute("/icon.svg", "/dashboard/icon.svg", "image/svg+xml"));
    routes.add(createRoute("/uplot.css", PLOT_DIRECTORY + "uPlot.min.css", "text/css"));
    routes.add(createRoute("/uplot.js", PLOT_DIRECTORY + "uPlot.esm.js", "text/javascript"));
    for (String name : List.of("dashboard", "job")) {
      routes.add(createRoute("/" + name + ".css", "/dashboard/" + name + ".css", "text/css"));
    }
    for (String name : SCRIPT_NAMES) {
      routes.add(createRoute("/" + name + ".js", "/dashboard/" + name + ".js", "text/javascript"));
    }
    HttpReply preflight = new HttpReply(200, "text/plain", Bytes.EMPTY);
    for (String path : CROSS_ORIGIN_PATHS) {
      routes.add(
          new HttpRoute(
              "OPTIONS", path, null, call -> CompletableFuture.completedFuture(preflight)));
    }
    return routes;
  }

  private static HttpRoute createRoute(String path, String resourceName, String mediaType) {
    return new HttpRoute(
        "GET",
        path,
        null,
        call ->
            CompletableFuture.completedFuture(
                new HttpReply(200, mediaType + "; charset=utf-8", readResource(resourceName))));
  }

  private static Bytes readResource(String resourceName) {
    try (InputStream content = DashboardFiles.class.getResourceAsStream(resourceName)) {
      return Bytes.wrap(content.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
