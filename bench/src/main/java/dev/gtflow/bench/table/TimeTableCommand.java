package dev.gtflow.bench.table;

import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.protocol.admin.ClusterStatus.NodeSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints where a running cluster's time goes. */
@Command(
    name = "time-table",
    description =
        "Prints the CPU time, messages and phases of a cluster's nodes for each interval.")
public final class TimeTableCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(names = "--config", required = true, description = "The client configuration.")
  private Path configFile;

  @Option(
      names = "--intervals",
      split = ",",
      defaultValue = "30",
      paramLabel = "SECONDS",
      description = "The lengths of consecutive intervals.")
  private List<Integer> intervalSeconds;

  @Option(names = "--start-time", description = "Unix time in seconds at which the first starts.")
  private @Nullable Long startUnixSeconds;

  @Override
  public Integer call() throws IOException, GeneralSecurityException, InterruptedException {
    if (intervalSeconds.stream().anyMatch(seconds -> seconds <= 0)) {
      throw new IllegalArgumentException("--intervals must be positive, got " + intervalSeconds);
    }
    ClientConfig config = ClientConfig.load(configFile);
    Map<String, String> urlsByNodeId;
    try (GtflowClient client = GtflowClient.connect(config)) {
      urlsByNodeId =
          client.createAdminClient().getStatus().join().nodes().stream()
              .filter(node -> !node.httpUrl().isEmpty())
              .collect(Collectors.toMap(NodeSummary::id, NodeSummary::httpUrl));
    }
    ClusterScraper scraper = new ClusterScraper(config, urlsByNodeId);
    // A node's first scrape loads the exporter, which must not count as its work.
    scraper.scrapeNodes();
    Instant start =
        startUnixSeconds == null ? Instant.now() : Instant.ofEpochSecond(startUnixSeconds);
    sleepUntil(start);
    Map<String, Scrape> before = scraper.scrapeNodes();
    long elapsedSeconds = 0;
    for (int seconds : intervalSeconds) {
      elapsedSeconds += seconds;
      sleepUntil(start.plusSeconds(elapsedSeconds));
      Map<String, Scrape> after = scraper.scrapeNodes();
      command
          .commandLine()
          .getOut()
          .printf(
              "## Seconds %d to %d%n%n%s%n",
              elapsedSeconds - seconds,
              elapsedSeconds,
              new TimeTable(before, after, urlsByNodeId.size()).renderMarkdown())
          .flush();
      before = after;
    }
    return 0;
  }

  private static void sleepUntil(Instant time) throws InterruptedException {
    Thread.sleep(Math.max(0, Duration.between(Instant.now(), time).toMillis()));
  }
}
