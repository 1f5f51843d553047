package dev.gtflow.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.transport.Sockets;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.server.admin.AdminCluster;
import io.netty.channel.EventLoopGroup;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Renders the status of a simulated cluster in Chromium, if that is on the path. */
class DashboardTest {
  private static final String LOGIN_SCRIPT =
      """
      document.getElementById("token").value = "reader";
      document.getElementById("login").requestSubmit();
      """;

  @TempDir Path directory;

  @Test
  void showsChannelTypesAndQuotesAFailedRecordAsText() throws Exception {
    Optional<Path> chromium =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .map(entry -> Path.of(entry, "chromium"))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(chromium.isPresent(), "chromium is not installed");
    AdminCluster cluster = new AdminCluster(1);
    cluster.awaitResult(cluster.deployJob(Map.of()));
    cluster.sendLines("x,<b>bold</b>");
    cluster.simulator.runFor(Duration.ofSeconds(5));

    String page = renderPage(chromium.get(), cluster.getStatus());

    assertThat(page)
        .contains("<div id=\"content\">", "3 of 3 nodes up", ">key-ordered(key)</text>", ">sum[2]<")
        .contains("Stalled by parse[", "x,&lt;b&gt;bold&lt;/b&gt;</p>");
  }

  private String renderPage(Path chromium, ClusterStatus status) throws Exception {
    String page =
        DashboardFiles.readFile("index.html")
            .decodeUtf8()
            .replace("</head>", "<script type=module src=login.js></script></head>");
    List<HttpRoute> routes = new ArrayList<>(DashboardFiles.listRoutes());
    routes.add(
        createRoute("/login", null, new HttpReply(200, "text/html", Bytes.encodeUtf8(page))));
    routes.add(
        createRoute(
            "/login.js",
            null,
            new HttpReply(200, "text/javascript", Bytes.encodeUtf8(LOGIN_SCRIPT))));
    routes.add(createRoute("/v1/status", Permission.READ, HttpReply.createJson(200, status)));
    EventLoopGroup acceptLoop = Sockets.createLoop("accept");
    try (HttpServer server =
        new HttpServer(
            routes,
            new Authenticator(Map.of("reader", Permission.READ)),
            null,
            new MemoryBudget(16 << 20),
            new Metrics())) {
      return runBrowser(
          chromium,
          "http://127.0.0.1:" + server.bind(new Peer("127.0.0.1", 0), acceptLoop) + "/login");
    } finally {
      acceptLoop.shutdownGracefully();
    }
  }

  private String runBrowser(Path chromium, String url) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                chromium.toString(),
                "--headless",
                "--disable-gpu",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + directory.resolve("profile"),
                "--virtual-time-budget=1000",
                "--dump-dom",
                url));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    Path output = directory.resolve("page.html");
    Process browser =
        new ProcessBuilder(command)
            .redirectOutput(output.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(browser.waitFor(2, TimeUnit.MINUTES)).isTrue();
      return Files.readString(output);
    } finally {
      browser.destroy();
    }
  }

  private static HttpRoute createRoute(String path, Permission permission, HttpReply reply) {
    return new HttpRoute("GET", path, permission, call -> CompletableFuture.completedFuture(reply));
  }
}
