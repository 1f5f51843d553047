package dev.gtflow.cli.records;

import dev.gtflow.client.GtflowClient;
import dev.gtflow.protocol.admin.Ages;
import dev.gtflow.protocol.ingest.ProducerSummary;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.List;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that select some of a source's producer ids. */
final class ProducerFilter {
  @Option(names = "--prefix", paramLabel = "TEXT", description = "Only ids that start with TEXT.")
  private String idPrefix = "";

  @Option(
      names = "--idle",
      paramLabel = "AGE",
      converter = AgeConverter.class,
      description = "Only ids that have not contacted the job for this long, such as 2d.")
  private Duration minIdleTime = Duration.ZERO;

  /** Parses an age as for a retention, or in ISO 8601. */
  static final class AgeConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      try {
        return Ages.parseAge(text).orElseGet(() -> Duration.parse(text));
      } catch (DateTimeParseException e) {
        throw new TypeConversionException("\"" + text + "\" is not an age such as 15m, 12h or 2d");
      }
    }
  }

  boolean selectsAll() {
    return idPrefix.isEmpty() && minIdleTime.isZero();
  }

  List<ProducerSummary> listProducers(GtflowClient client, String jobName, String sourceName) {
    return client.listProducers(jobName, sourceName, idPrefix).stream()
        .filter(producer -> Duration.ofMinutes(producer.idleMinutes()).compareTo(minIdleTime) >= 0)
        .toList();
  }
}
