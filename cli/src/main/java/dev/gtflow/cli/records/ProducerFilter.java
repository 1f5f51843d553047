package dev.gtflow.cli.records;

import dev.gtflow.client.GtflowClient;
import dev.gtflow.protocol.ingest.ProducerSummary;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that select some of a source's producer ids. */
final class ProducerFilter {
  @Option(names = "--prefix", paramLabel = "TEXT", description = "Only ids that start with TEXT.")
  private String idPrefix = "";

  @Option(
      names = "--idle",
      paramLabel = "AGE",
      description = "Only ids that have not contacted the job for this long, such as 2d.")
  private Duration minIdleTime = Duration.ZERO;

  boolean selectsAll() {
    return idPrefix.isEmpty() && minIdleTime.isZero();
  }

  List<ProducerSummary> listProducers(GtflowClient client, String jobName, String sourceName) {
    return client.listProducers(jobName, sourceName, idPrefix).stream()
        .filter(producer -> Duration.ofMinutes(producer.idleMinutes()).compareTo(minIdleTime) >= 0)
        .toList();
  }
}
