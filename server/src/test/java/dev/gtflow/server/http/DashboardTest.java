package dev.gtflow.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gtflow.protocol.admin.ClusterStatus.FailoverSummary;
import dev.gtflow.protocol.admin.ClusterStatus.MovedTask;
import dev.gtflow.protocol.admin.StageSeries;
import dev.gtflow.protocol.admin.StageTotals;
import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.transport.Sockets;
import dev.gtflow.server.admin.AdminCluster;
import io.netty.channel.EventLoopGroup;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;

/** Shows a simulated cluster's status in Chromium, if that and its driver are on the path. */
class DashboardTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String MARKUP = "<b>bold</b>";

  /** Lists the visible elements that end beyond the window, or whose text is wider than they. */
  private static final String OVERFLOW_SCRIPT =
      """
      return [...document.querySelectorAll("td, th, p, button, a")]
        .filter((element) => element.checkVisibility())
        .filter((element) => element.scrollWidth > element.clientWidth + 1
            || element.getBoundingClientRect().right > document.documentElement.clientWidth)
        .map((element) => element.textContent);
      """;

  private static ChromeDriver browser;
  private static JsonNode stalledStatus;

  private final EventLoopGroup acceptLoop = Sockets.createLoop("accept");
  private final List<HttpServer> servers = new ArrayList<>();
  private volatile ObjectNode status = stalledStatus.deepCopy();

  @BeforeAll
  static void startBrowser(@TempDir Path directory) throws IOException {
    Optional<File> chromium = findProgram("chromium");
    Optional<File> driver = findProgram("chromedriver");
    assumeTrue(chromium.isPresent() && driver.isPresent(), "chromium or its driver is missing");
    AdminCluster cluster = new AdminCluster(1);
    cluster.awaitResult(cluster.deployJob(Map.of()));
    cluster.sendLines("x," + MARKUP);
    cluster.simulator.runFor(Duration.ofSeconds(5));
    stalledStatus = new ObjectMapper().readTree(Json.encode(cluster.getStatus()).toArray());
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(chromium.get())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-background-networking",
                "--disable-component-update",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + directory);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driver.get()).build(), options);
  }

  @AfterAll
  static void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @AfterEach
  void stopServers() {
    servers.forEach(HttpServer::close);
    acceptLoop.shutdownGracefully();
  }

  @Test
  void showsFailuresKeysAndRecordsAsText() throws Exception {
    status.withArray("/jobs/0/tasks/0/hotKeys").addObject().put("key", MARKUP).put("percent", 50);
    openPage(startServer());

    waitForText("#verdict", "x," + MARKUP);
    waitForText("#keys", MARKUP);
    waitForText("#graph", "key-ordered(key)");
    browser.findElement(By.cssSelector("#sinks button")).sendKeys(Keys.ENTER);
    waitForText("#records", MARKUP);
    assertThat(browser.findElements(By.tagName("b"))).isEmpty();
  }

  @Test
  void newPageHasTheNodesHistory() throws Exception {
    openPage(startServer());

    waitForText("#plot-period", "last 10 min");
    waitForText("#stages", "peak 12.3K");
  }

  @Test
  void largeClusterSortsByKeyboardAndFitsAPhone() throws Exception {
    ArrayNode nodes = status.withArray("/nodes");
    while (nodes.size() < 1000) {
      nodes.add(nodes.get(0).<ObjectNode>deepCopy().put("id", "node-" + nodes.size()));
    }
    ArrayNode tasks = status.withArray("/jobs/0/tasks");
    ObjectNode template = tasks.get(0).deepCopy();
    tasks.removeAll();
    for (int index = 0; index < 400; index++) {
      tasks.add(
          template
              .deepCopy()
              .put("name", "long-name-".repeat(10) + "[" + index + "]")
              .put("state", "running")
              .put("lagMillis", index)
              .put("recordsPerSecond", 1000 * (400 - index)));
    }
    openPage(startServer());
    waitForText("#tasks tbody tr", "[399]");

    Actions keyboard = new Actions(browser);
    for (int count = 0; count < 20 && !hasFocus("Records/s"); count++) {
      keyboard.sendKeys(Keys.TAB).perform();
    }
    keyboard.sendKeys(Keys.ENTER).perform();
    waitForText("#tasks tbody tr", "[0]");
    status = status.deepCopy().put("reportingNode", "updated");
    waitForText("#summary", "updated");
    assertThat(hasFocus("Records/s")).as("the focus after an update").isTrue();

    for (int width : new int[] {1400, 900, 360}) {
      browser.executeCdpCommand(
          "Emulation.setDeviceMetricsOverride",
          Map.of("width", width, "height", 800, "deviceScaleFactor", 1, "mobile", false));
      assertThat((List<?>) browser.executeScript(OVERFLOW_SCRIPT)).as("%d px", width).isEmpty();
    }
  }

  @Test
  void continuesFromAnotherNodeAndExplainsALostMajority() throws Exception {
    String homeUrl = startServer();
    String otherUrl = startServer();
    status.put("reportingNode", "a").withObject("/nodes/1").put("httpUrl", otherUrl);
    openPage(homeUrl);
    waitForText("#summary", "1 more machine may fail");

    servers.remove(0).close();
    ObjectNode degraded = status.deepCopy().put("reportingNode", "b");
    degraded.withObject("/nodes/0").put("state", "down");
    degraded.withObject("/tolerance").put("present", 0);
    degraded
        .withArray("/failovers")
        .addPOJO(
            new FailoverSummary(
                degraded.get("timeMillis").asLong(),
                "a",
                "timeout",
                1,
                List.of(new MovedTask("sums", "sum[2]", "c", "running"))));
    status = degraded;
    waitForText("#connection", otherUrl);
    waitForText("#recent-failure", "sum[2] of sums on c. Now no more machine may fail");

    ObjectNode minority = status.deepCopy().put("connected", false).put("missingServerCount", 1);
    minority.withObject("/nodes/2").put("state", "down");
    status = minority;
    waitForText("#majority", "Start or reconnect a, c, with their disks. A majority needs 1");
  }

  /** A failover lists no task that a repartitioning has replaced since. */
  @Test
  void failoverOfReplacedTasksClaimsNothingAboutMoves() throws Exception {
    status
        .withArray("/failovers")
        .addPOJO(
            new FailoverSummary(status.get("timeMillis").asLong(), "a", "timeout", 10, List.of()));
    openPage(startServer());

    waitForText("#recent-failure", "Failover of a");
    assertThat(readText("#recent-failure")).doesNotContain("No task");
  }

  @Test
  void bannerNamesOnlyConsumersThatHoldRecords() throws Exception {
    ArrayNode consumers = status.withArray("/jobs/0/consumers");
    consumers.addObject().put("sink", "out").put("job", "current").put("heldRecordCount", 0);
    consumers.addObject().put("sink", "out").put("job", "lagging").put("heldRecordCount", 7);
    openPage(startServer());

    waitForText("#verdict", "keeps 7 records");
    assertThat(readText("#verdict")).doesNotContain("keeps 0 records");
  }

  private static boolean hasFocus(String text) {
    return text.equals(browser.switchTo().activeElement().getDomProperty("textContent"));
  }

  private static void openPage(String url) {
    browser.get(url);
    browser.switchTo().activeElement().sendKeys("reader", Keys.ENTER);
  }

  private static void waitForText(String selector, String expected) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!readText(selector).contains(expected) && System.nanoTime() < deadlineNanos) {
      Thread.sleep(50);
    }
    assertThat(readText(selector)).as("the page is: %s", readText("body")).contains(expected);
  }

  private static String readText(String selector) {
    return String.valueOf(
        browser.executeScript(
            "return document.querySelector(arguments[0])?.textContent", selector));
  }

  private String startServer() throws IOException {
    List<HttpRoute> routes = new ArrayList<>(DashboardFiles.listRoutes());
    routes.add(createRoute("/v1/status", () -> status));
    routes.add(createRoute("/v1/status/history", () -> Map.of("stages", List.of(createHistory()))));
    routes.add(
        createRoute(
            LatestRecords.PATH,
            () -> Map.of("records", List.of(new LatestRecords.LatestRecord(0, 7, MARKUP, false)))));
    HttpServer server =
        new HttpServer(
            routes,
            new Authenticator(Map.of("reader", Permission.READ)),
            null,
            new MemoryBudget(64 << 20),
            new Metrics());
    servers.add(server);
    return "http://127.0.0.1:" + server.bind(new Peer("127.0.0.1", 0), acceptLoop);
  }

  private StageSeries createHistory() {
    long timeMillis = status.get("timeMillis").asLong() - Duration.ofMinutes(10).toMillis();
    return new StageSeries(
        AdminCluster.JOB,
        "sum",
        List.of(new StageSeries.Point(timeMillis, 3, new StageTotals(12_300, 0, 0, 3))));
  }

  private static HttpRoute createRoute(String path, Supplier<Object> body) {
    return new HttpRoute(
        "GET",
        path,
        Permission.READ,
        call -> CompletableFuture.completedFuture(HttpReply.createJson(200, body.get())));
  }

  private static Optional<File> findProgram(String name) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(entry -> new File(entry, name))
        .filter(File::canExecute)
        .findFirst();
  }
}
