package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaHistory;
import dev.gtflow.client.Cursor;
import dev.gtflow.connectors.common.ConnectorException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * The commits of one process to a table. Each requires the {@link WriterState} that the previous
 * one left, in the very metadata that the catalog then replaces atomically. So a superseded process
 * cannot commit, and a commit whose outcome was unknown cannot be repeated.
 */
final class TableWriter {
  /** Expiry reads manifests, so it waits until it can remove this many snapshots. */
  private static final int EXPIRY_SNAPSHOT_COUNT = 20;

  private final String connectorName;
  private final String writerId;
  private final TableOperations operations = new GuardedOperations();
  private final TableOperations catalogOperations;
  private final Table table;
  private final String tableId;
  private volatile WriterState state;

  TableWriter(Table loaded, String connectorName, String writerId) {
    this.connectorName = connectorName;
    this.writerId = writerId;
    catalogOperations = ((HasTableOperations) loaded).operations();
    table = new BaseTable(operations, loaded.name(), report -> {});
    tableId = catalogOperations.current().uuid();
    state = WriterState.loadState(catalogOperations.current());
  }

  Table getTable() {
    return table;
  }

  WriterState getState() {
    return state;
  }

  Optional<Cursor> findCursor() {
    return Optional.ofNullable(state.cursors().get(connectorName)).map(Cursor::decode);
  }

  /**
   * Fences all earlier commits that are in progress. It adds a snapshot, because a REST catalog
   * compares the current snapshot but not the properties.
   */
  void claimTable() {
    commitFiles(List.of(), new WriterState(writerId, state.nextPosition(), state.cursors()));
  }

  /** Throws if another process has taken over, or the table was replaced or rolled back. */
  void checkOwnership() {
    checkState(catalogOperations.refresh());
  }

  void appendFiles(List<DataFile> files, String cursor, long nextPosition) {
    commitFiles(files, state.withCursor(connectorName, cursor, nextPosition));
  }

  /** Replaces files of the snapshot {@code snapshotId} by others with the same rows. */
  void replaceFiles(List<DataFile> oldFiles, List<DataFile> newFiles, long snapshotId) {
    RewriteFiles rewrite = table.newRewrite().validateFromSnapshot(snapshotId);
    oldFiles.forEach(rewrite::deleteFile);
    newFiles.forEach(rewrite::addFile);
    rewrite.set(WriterState.PROPERTY, TableJson.encodeValue(state)).commit();
  }

  /** Removes the snapshots that the table's history.expire properties allow, and their files. */
  void expireSnapshots() {
    TableMetadata metadata = operations.current();
    long cutoffMillis =
        System.currentTimeMillis()
            - metadata.propertyAsLong(
                TableProperties.MAX_SNAPSHOT_AGE_MS, TableProperties.MAX_SNAPSHOT_AGE_MS_DEFAULT);
    long oldCount =
        metadata.snapshots().stream()
            .filter(snapshot -> snapshot.timestampMillis() < cutoffMillis)
            .count();
    int excessCount =
        metadata.snapshots().size()
            - metadata.propertyAsInt(TableProperties.MIN_SNAPSHOTS_TO_KEEP, 1);
    if (Math.min(oldCount, excessCount) >= EXPIRY_SNAPSHOT_COUNT
        && metadata.propertyAsBoolean(TableProperties.GC_ENABLED, true)) {
      table.expireSnapshots().commit();
    }
  }

  /** Returns the migrations that the table must follow to store {@code schema}, or throws. */
  List<SchemaHistory.Step> planMigration(Schema schema, List<SchemaHistory.Step> history) {
    List<TableVersion> versions = TableVersion.loadVersions(table.properties());
    if (versions.isEmpty()) {
      return List.of();
    }
    TableVersion last = versions.get(versions.size() - 1);
    if (state.cursors().containsKey(connectorName)
        && last.migrationCount() < history.size()
        && history.get(last.migrationCount()).from().equals(last.schema())) {
      return history.subList(last.migrationCount(), history.size());
    }
    if (last.schema().equals(schema)) {
      return List.of();
    }
    // Another job or sink has written the table, so only the names relate the fields.
    SchemaHistory.Step step = new SchemaHistory.Step(last.schema(), schema, MigrationRules.NONE);
    TableVersion.resolveStep(step, "the sink");
    return List.of(step);
  }

  /** Adds a version for the rows from the next position on, unless the last one describes them. */
  void migrateTable(Schema schema, List<SchemaHistory.Step> history) {
    List<SchemaHistory.Step> steps = planMigration(schema, history);
    TableMetadata base = operations.current();
    List<TableVersion> versions = TableVersion.loadVersions(base.properties());
    TableMetadata.Builder updated = TableMetadata.buildFrom(base);
    TableVersion version;
    if (versions.isEmpty()) {
      version =
          new TableVersion(0, schema, steps, history.size(), SchemaParser.toJson(base.schema()));
      checkInitialColumns(base, schema);
    } else {
      TableVersion last = versions.get(versions.size() - 1);
      if (steps.isEmpty() && last.migrationCount() == history.size()) {
        return;
      }
      AtomicInteger lastColumnId = new AtomicInteger(base.lastColumnId());
      List<SchemaHistory.Step> migrations =
          steps.isEmpty()
              ? List.of(new SchemaHistory.Step(schema, schema, MigrationRules.NONE))
              : steps;
      version =
          last.migrateLayout(
              state.nextPosition(),
              migrations,
              history.size(),
              new ColumnTypes(lastColumnId::incrementAndGet));
      Type merged =
          ColumnTypes.mergeTypes(base.schema().asStruct(), version.parseLayout().asStruct());
      updated.setCurrentSchema(
          new org.apache.iceberg.Schema(merged.asStructType().fields()), lastColumnId.get());
    }
    updated.setProperties(
        Map.of(TableVersion.getPropertyName(versions.size()), TableJson.encodeValue(version)));
    operations.commit(base, updated.build());
    operations.refresh();
  }

  /**
   * The first version follows the table's creation, so a crash and a migration can lie between
   * them.
   */
  private static void checkInitialColumns(TableMetadata table, Schema schema) {
    List<NestedField> expected =
        new ColumnTypes(new AtomicInteger()::incrementAndGet)
            .createFields(ColumnTypes.wrapValue(schema));
    List<NestedField> actual = table.schema().columns().stream().limit(expected.size()).toList();
    if (!renumberColumns(expected).equals(renumberColumns(actual))) {
      throw new ConnectorException(
          "the empty table was created for other fields than %s; drop it, or use a new table"
              .formatted(schema.describeStructure()));
    }
  }

  private static Type renumberColumns(List<NestedField> columns) {
    return TypeUtil.assignFreshIds(StructType.of(columns), new AtomicInteger()::incrementAndGet);
  }

  private void commitFiles(List<DataFile> files, WriterState newState) {
    String json = TableJson.encodeValue(newState);
    Transaction transaction = table.newTransaction();
    AppendFiles append = transaction.newAppend().set(WriterState.PROPERTY, json);
    files.forEach(append::appendFile);
    append.commit();
    transaction.updateProperties().set(WriterState.PROPERTY, json).commit();
    transaction.commitTransaction();
    state = newState;
  }

  private void checkState(@Nullable TableMetadata metadata) {
    if (metadata == null || !metadata.uuid().equals(tableId)) {
      throw ConnectorException.createReplacedError("table " + table.name());
    }
    WriterState actual = WriterState.loadState(metadata);
    if (state.writerId().equals(writerId) && !actual.writerId().equals(writerId)) {
      throw ConnectorException.createFencedError(connectorName);
    }
    if (!actual.equals(state)) {
      throw new ConnectorException(
          "the saved position in table " + table.name() + " has changed",
          null,
          ConnectorException.Kind.TRANSIENT);
    }
  }

  private final class GuardedOperations implements TableOperations {
    @Override
    public void commit(TableMetadata base, TableMetadata updated) {
      checkState(base);
      catalogOperations.commit(base, updated);
    }

    @Override
    public TableMetadata current() {
      return requireTable(catalogOperations.current());
    }

    @Override
    public TableMetadata refresh() {
      return requireTable(catalogOperations.refresh());
    }

    private TableMetadata requireTable(@Nullable TableMetadata metadata) {
      if (metadata == null) {
        throw ConnectorException.createReplacedError("table " + table.name());
      }
      return metadata;
    }

    @Override
    public FileIO io() {
      return catalogOperations.io();
    }

    @Override
    public String metadataFileLocation(String fileName) {
      return catalogOperations.metadataFileLocation(fileName);
    }

    @Override
    public LocationProvider locationProvider() {
      return catalogOperations.locationProvider();
    }
  }
}
