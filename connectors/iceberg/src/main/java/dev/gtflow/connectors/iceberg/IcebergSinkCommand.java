package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.evolution.SchemaHistory;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.connectors.common.SinkCommand;
import dev.gtflow.connectors.common.SinkPosition;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.TrimRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Appends a sink's records to an Iceberg table, with the cursor in the same snapshot. */
@Command(
    name = "iceberg-sink",
    description = "Copies a sink to an Iceberg table, exactly once.",
    sortOptions = false)
final class IcebergSinkCommand extends SinkCommand {
  private final String writerId = UUID.randomUUID().toString();

  /** The table that this process has claimed. A retry must not take it back from a successor. */
  private Optional<UUID> claimedTableId = Optional.empty();

  @Mixin private CatalogOptions catalogOptions;
  @Mixin private LayoutOptions layoutOptions;

  @Option(
      names = "--commit-seconds",
      paramLabel = "SECONDS",
      description =
          "The longest time for which records wait for their commit. Default: ${DEFAULT-VALUE}.")
  private int commitSeconds = 30;

  @Option(
      names = "--trim",
      description =
          "Deletes from the sink what the table has committed. Needs a token that may manage the job.")
  private boolean isTrimming;

  @Override
  protected void copyRecords(GtflowClient client) throws IOException {
    if (previousTarget != null) {
      throw new ConnectorException(
          "--continue-from does not apply to iceberg-sink, whose position is stored in its table");
    }
    if (commitSeconds < 0) {
      throw new ConnectorException("--commit-seconds " + commitSeconds + " must not be negative");
    }
    catalogOptions.runSession((catalog, identifier) -> copyToTable(client, catalog, identifier));
  }

  private void copyToTable(GtflowClient client, Catalog catalog, TableIdentifier identifier) {
    checkStart(client, Optional.empty(), "");
    JobEndpoints job = client.describeEndpoints(jobName);
    JobEndpoints.Endpoint sink =
        job.sinks().stream()
            .filter(endpoint -> endpoint.name().equals(sinkName))
            .findFirst()
            .orElseThrow(
                () ->
                    Retries.createUnavailable("an upgrade has removed sink \"" + sinkName + "\""));
    List<SchemaHistory.Step> history =
        job.listSchemaChanges(sinkName).stream()
            .map(
                change ->
                    new SchemaHistory.Step(change.from(), change.to(), change.migration().rules()))
            .toList();
    boolean hasTable = catalog.tableExists(identifier);
    Table table =
        hasTable || claimedTableId.isPresent()
            ? catalog.loadTable(identifier)
            : layoutOptions.createTable(
                catalog, identifier, LayoutOptions.Sink.describeSink(job, sink));
    if (!claimedTableId.orElse(table.uuid()).equals(table.uuid())) {
      throw new ConnectorException(
          "table " + identifier + " was dropped and created again while the connector ran");
    }
    layoutOptions.checkTable(table);
    TableWriter writer = new TableWriter(table, connectorName, writerId);
    if (claimedTableId.isPresent() && !writer.getState().writerId().equals(writerId)) {
      throw ConnectorException.createFencedError(connectorName);
    }
    // A start that is refused must not fence the running instance.
    checkStart(client, writer.findCursor().map(cursor -> new SinkPosition(cursor, "")), "");
    writer.planMigration(sink.schema(), history);
    writer.claimTable();
    claimedTableId = Optional.of(table.uuid());
    writer.migrateTable(sink.schema(), history);

    try {
      appendRecords(client, writer, sink.schema(), history.size());
    } catch (RequestException e) {
      // A successor's trim makes this reader fail, and the takeover is the cause to report.
      writer.checkOwnership();
      throw e;
    }
  }

  /** A later commit deletes the records that another job has yet to read. */
  private void trimSink(GtflowClient client, Cursor cursor) {
    try {
      client.trimSink(jobName, sinkName, cursor);
    } catch (RequestException e) {
      if (!e.getCode().equals(TrimRequest.RECORDS_HELD)) {
        throw e;
      }
    }
  }

  private void appendRecords(
      GtflowClient client, TableWriter writer, Schema schema, int migrationCount) {
    Consumer<Cursor> commitListener =
        isTrimming ? cursor -> trimSink(client, cursor) : cursor -> {};
    writer.findCursor().ifPresent(commitListener);
    try (CommitPipeline pipeline =
        new CommitPipeline(writer, Duration.ofSeconds(commitSeconds), commitListener)) {
      copyTransactions(
          client,
          writer.findCursor(),
          pipeline::commitIfDue,
          (batches, cursor) -> {
            for (SinkBatch batch : batches) {
              if (!batch.schema().equals(schema)
                  || batch.history().steps().size() != migrationCount) {
                throw Retries.createUnavailable(
                    "an upgrade has changed the schema of sink \"" + sinkName + "\"");
              }
            }
            return () -> pipeline.addBatches(batches, cursor);
          });
      pipeline.commitRemainingRecords();
    }
  }
}
