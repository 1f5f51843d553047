package dev.gtflow.connectors.iceberg;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.connectors.common.ConnectorCommand;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.protocol.ingest.StreamPosition;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Replays a table of iceberg-sink in the order of its positions. A record's position is its
 * sequence number, so the source itself recognizes a repeat, and the connector saves nothing.
 */
@Command(
    name = "iceberg-source",
    description = "Replays a table of iceberg-sink into a source, exactly once, and exits.",
    sortOptions = false)
final class IcebergSourceCommand extends ConnectorCommand {
  private static final String INFINITY = "infinity";
  private static final String NO_MARKS = "none";

  @Parameters(index = "1", paramLabel = "SOURCE", description = "The source's name.")
  private String sourceName;

  @Mixin private CatalogOptions catalogOptions;

  @Option(
      names = "--between",
      arity = "3",
      paramLabel = "FIELD FROM TO",
      hideParamSyntax = true,
      description =
          "Replays the records whose FIELD is at least FROM and before TO. A time is ISO 8601 with an offset, a date in UTC, or milliseconds since the Unix epoch.")
  private List<String> between = List.of();

  @Option(
      names = "--key-field",
      paramLabel = "FIELD",
      description = "The key for a source whose producers supply it. Default: the table's key.")
  private @Nullable String keyField;

  @Option(
      names = "--last-mark",
      paramLabel = "TIME",
      description =
          "The mark that ends a replay into a source of events: a time, infinity, or none for no marks at all. Default: TO.")
  private @Nullable String lastMark;

  @Option(
      names = "--producers",
      split = ",",
      paramLabel = "NAME",
      description = "Event-time producers that get marks although they have no replayed record.")
  private List<String> producerNames = List.of();

  /** The marks of one replay, from the bounds of the times in its files. */
  private record Marks(MarkSender sender, long[] remainingMinMicros, long lastMicros) {
    /** Sends the mark that no row of the files from {@code fileIndex} on precedes. */
    void sendMarks(int fileIndex) {
      long micros =
          Math.min(
              remainingMinMicros[fileIndex],
              lastMicros == Times.NONE ? Long.MAX_VALUE : lastMicros);
      if (micros != Times.NONE && micros != Long.MAX_VALUE) {
        sender.sendMarks(Times.toInstant(micros).toString());
      }
    }
  }

  @Override
  protected void copyRecords(GtflowClient client) throws IOException {
    catalogOptions.runSession(
        (catalog, identifier) -> replayTable(client, catalog.loadTable(identifier)));
  }

  private void replayTable(GtflowClient client, Table table) {
    TableSettings settings = TableSettings.loadSettings(table);
    List<TableVersion> versions = TableVersion.loadVersions(table.properties());
    if (versions.isEmpty()) {
      return;
    }
    Optional<TimeRange> range = parseRange(table, settings, versions);
    long lastMarkMicros = parseLastMark(range);
    JobEndpoints.Endpoint source = findSource(client);
    String tableKey =
        table.schema().findColumnName(TableSettings.findColumnId(settings.keyColumn(), versions));
    SourceInput input =
        new SourceInput(
            source,
            versions.get(versions.size() - 1).schema(),
            keyField != null ? keyField : Objects.toString(tableKey, ""));
    boolean hasMarks = input.takesMarks() && !NO_MARKS.equals(lastMark);
    if (!hasMarks && !NO_MARKS.equals(lastMark) && (lastMark != null || !producerNames.isEmpty())) {
      throw new ConnectorException(
          "--last-mark and --producers need a source of events that takes JSON or decoded records, which \""
              + sourceName
              + "\" is not");
    }
    TableReader reader = new TableReader(table, Expressions.alwaysTrue(), range);
    int tag =
        (table.uuid()
                + range
                    .map(
                        times ->
                            " "
                                + times.columnId()
                                + " "
                                + times.fromMicros()
                                + " "
                                + times.toMicros())
                    .orElse(""))
            .hashCode();
    Producer producer =
        client.openProducer(
            jobName,
            sourceName,
            ProducerOptions.DEFAULT.withProducerId("iceberg/" + connectorName).withOwnSequences());
    try {
      StreamPosition latest = producer.getLatestStoredPosition();
      if (latest.recordCount() > 0 && latest.hash() != tag) {
        throw new ConnectorException(
            "connector \"%s\" has replayed another table or range into source \"%s\"; use a new --name"
                .formatted(connectorName, sourceName));
      }
      if (!hasMarks) {
        sendRecords(producer, tag, input, reader, Optional.empty());
        return;
      }
      try (MarkSender sender =
          new MarkSender(
              client.openProducer(jobName, sourceName, ProducerOptions.DEFAULT),
              source.keyRule(),
              producerNames)) {
        int timeColumnId =
            range.map(TimeRange::columnId).orElse(settings.findTimeColumnId(versions));
        Marks marks =
            new Marks(sender, reader.computeRemainingMinTimes(timeColumnId), lastMarkMicros);
        sendRecords(producer, tag, input, reader, Optional.of(marks));
        if (lastMarkMicros != Times.NONE) {
          sender.sendMarks(
              lastMarkMicros == Long.MAX_VALUE
                  ? INFINITY
                  : Times.toInstant(lastMarkMicros).toString());
        }
      }
    } finally {
      producer.abort();
    }
  }

  private void sendRecords(
      Producer producer, int tag, SourceInput input, TableReader reader, Optional<Marks> marks) {
    long storedEnd = producer.getLowestStoredSequence();
    ExecutorService fileExecutor = Parallel.createExecutor();
    // Where the names of event-time producers come from the records, a replay reads all again.
    ReplayWindows windows =
        marks.filter(each -> each.sender.needsLines()).isPresent()
            ? new ReplayWindows(
                reader,
                0,
                () -> marks.get().sender.observeLines(input.createConverter()),
                fileExecutor)
            : new ReplayWindows(reader, storedEnd, input::createConverter, fileExecutor);
    CompletableFuture<Optional<ReplayWindows.Window>> next =
        CompletableFuture.supplyAsync(windows::loadWindow);
    try {
      while (next.join().isPresent()) {
        ReplayWindows.Window window = next.join().get();
        next = CompletableFuture.supplyAsync(windows::loadWindow);
        window
            .records()
            .forEachRecord(
                (position, record) -> {
                  if (position >= storedEnd) {
                    input.sendRecord(producer, position, tag, record);
                  }
                });
        if (marks.isPresent()) {
          producer.flush();
          marks.get().sendMarks(window.nextFileIndex());
        }
        if (producer.getAcknowledgedCount() > storedEnd) {
          recordProgress();
        }
      }
      producer.flush();
    } finally {
      Parallel.awaitEnd(next);
      fileExecutor.shutdown();
    }
  }

  private JobEndpoints.Endpoint findSource(GtflowClient client) {
    List<JobEndpoints.Endpoint> sources = client.describeEndpoints(jobName).sources();
    return sources.stream()
        .filter(source -> source.name().equals(sourceName))
        .findFirst()
        .orElseThrow(
            () ->
                new ConnectorException(
                    "job \"%s\" has no source \"%s\", only %s"
                        .formatted(
                            jobName,
                            sourceName,
                            sources.stream().map(JobEndpoints.Endpoint::name).toList())));
  }

  private Optional<TimeRange> parseRange(
      Table table, TableSettings settings, List<TableVersion> versions) {
    if (between.isEmpty()) {
      return Optional.empty();
    }
    if (between.size() != 3) {
      throw new ConnectorException("--between may be given only once");
    }
    String field = between.get(0);
    NestedField column = table.schema().asStruct().field(field);
    boolean isPartitionField =
        column == null
            ? field.equals(settings.timeField())
            : column.fieldId() == TableSettings.findColumnId(settings.timeField(), versions);
    if (!isPartitionField && (column == null || !Times.isTimeColumn(column.type()))) {
      throw new ConnectorException(
          "--between names \"%s\", which is neither the field of --partition-by nor one of the columns %s"
              .formatted(
                  field,
                  table.schema().columns().stream()
                      .filter(other -> Times.isTimeColumn(other.type()))
                      .map(NestedField::name)
                      .toList()));
    }
    TimeRange range =
        new TimeRange(
            isPartitionField
                ? settings.findTimeColumnId(versions)
                : requireNonNull(column).fieldId(),
            parseTime("--between", between.get(1)),
            parseTime("--between", between.get(2)));
    if (range.fromMicros() >= range.toMicros()) {
      throw new ConnectorException(
          "--between needs FROM %s before TO %s".formatted(between.get(1), between.get(2)));
    }
    return Optional.of(range);
  }

  private long parseLastMark(Optional<TimeRange> range) {
    if (lastMark == null || lastMark.equals(NO_MARKS)) {
      return range.map(TimeRange::toMicros).orElse(Times.NONE);
    }
    return lastMark.equals(INFINITY) ? Long.MAX_VALUE : parseTime("--last-mark", lastMark);
  }

  private static long parseTime(String option, String text) {
    long micros = Times.parseTime(Text.of(text));
    if (micros == Times.NONE) {
      throw new ConnectorException(
          "%s has the time \"%s\"; write it like 2027-01-04T00:00:00+01:00, 2027-01-04 or 1799020800000, within the years 1 to 9999"
              .formatted(option, text));
    }
    return micros;
  }
}
