package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.evolution.SchemaHistory;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import picocli.CommandLine;

/** Writes and replays a table without a cluster. */
final class TestTable implements AutoCloseable {
  static final TableIdentifier NAME = TableIdentifier.of("archive", "records");

  final ExecutorService executor = Parallel.createExecutor();
  final Catalog catalog;

  TestTable(Map<String, String> properties) {
    catalog = CatalogOptions.openCatalog(properties);
  }

  TestTable(Path directory) {
    this(Map.of("warehouse", directory.toString()));
  }

  void createTable(Codec<?> codec, String... options) {
    CommandLine.populateCommand(new LayoutOptions(), options)
        .createTable(
            catalog,
            NAME,
            new LayoutOptions.Sink(codec.getSchema(), Optional.empty(), SourceKeyRule.NONE));
  }

  Table loadTable() {
    return catalog.loadTable(NAME);
  }

  TableWriter openWriter(Codec<?> codec, SchemaHistory.Step... history) {
    TableWriter writer = new TableWriter(loadTable(), "test", UUID.randomUUID().toString());
    writer.claimTable();
    writer.migrateTable(codec.getSchema(), List.of(history));
    return writer;
  }

  /** Commits the values with the cursor "after N", where N counts all positions. */
  <T> List<DataFile> appendValues(TableWriter writer, Codec<T> codec, List<T> values) {
    SortBuffer buffer = new SortBuffer(new TableFiles(writer.getTable()));
    long position = writer.getState().nextPosition();
    for (T value : values) {
      buffer.addRecord(position++, encodeValue(codec, value));
    }
    List<DataFile> files = buffer.writeFiles(executor);
    writer.appendFiles(files, "after " + position, position);
    return files;
  }

  List<Text> replayRecords(Optional<TimeRange> range, long firstPosition, long maxBytes) {
    ReplayWindows windows =
        new ReplayWindows(
            new TableReader(loadTable(), Expressions.alwaysTrue(), range),
            firstPosition,
            () -> record -> record,
            executor,
            maxBytes);
    List<Text> records = new ArrayList<>();
    for (var window = windows.loadWindow(); window.isPresent(); window = windows.loadWindow()) {
      window.get().records().forEachRecord((position, record) -> records.add(record));
    }
    return records;
  }

  List<Text> replayRecords() {
    return replayRecords(Optional.empty(), 0, Long.MAX_VALUE);
  }

  static <T> Text encodeValue(Codec<T> codec, T value) {
    byte[] bytes = codec.encode(value);
    return Text.wrap(bytes, 0, bytes.length);
  }

  static <T> List<Text> encodeValues(Codec<T> codec, List<T> values) {
    return values.stream().map(value -> encodeValue(codec, value)).toList();
  }

  @Override
  public void close() throws IOException {
    executor.shutdown();
    ((Closeable) catalog).close();
  }
}
