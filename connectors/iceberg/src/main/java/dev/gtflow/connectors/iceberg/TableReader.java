package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.evolution.ValueConverter;
import dev.gtflow.connectors.common.ConnectorException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.data.parquet.InternalReader;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;
import org.jspecify.annotations.Nullable;

/** Rebuilds the records of one snapshot's files, in the schema of the table's last version. */
final class TableReader {
  /** How much a task loads between two checks of the memory limit. */
  private static final int ACCOUNTING_BYTES = 1 << 20;

  /** A data file, with bounds of its rows' positions. */
  record StoredFile(DataFile file, long firstPosition, long endPosition, boolean hasDeletions) {}

  private final FileIO storage;
  private final org.apache.iceberg.Schema tableSchema;
  private final List<TableVersion> versions;
  private final Optional<TimeRange> range;
  private final long snapshotId;
  private final List<StoredFile> files = new ArrayList<>();

  /**
   * Lists the files that may match {@code filter} and {@code range}. The table must have a
   * snapshot.
   */
  TableReader(Table table, Expression filter, Optional<TimeRange> range) {
    TableMetadata metadata = ((HasTableOperations) table).operations().current();
    storage = table.io();
    tableSchema = metadata.schema();
    versions = TableVersion.loadVersions(metadata.properties());
    snapshotId = metadata.currentSnapshot().snapshotId();
    this.range = range;
    int positionId = TableSettings.findColumnId(TableVersion.POSITION_COLUMN, versions);
    long nextPosition = WriterState.loadState(metadata).nextPosition();
    Expression rangeFilter =
        range.map(times -> times.createFilter(tableSchema)).orElse(Expressions.alwaysTrue());
    try (CloseableIterable<FileScanTask> tasks =
        table
            .newScan()
            .filter(Expressions.and(filter, rangeFilter))
            .includeColumnStats()
            .planFiles()) {
      for (FileScanTask task : tasks) {
        DataFile file = task.file();
        files.add(
            new StoredFile(
                file,
                findBound(file.lowerBounds(), positionId).orElse(0L),
                findBound(file.upperBounds(), positionId)
                    .map(last -> last + 1)
                    .orElse(nextPosition),
                !task.deletes().isEmpty()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    files.sort(Comparator.comparingLong(StoredFile::firstPosition));
  }

  /** Returns the files in the order of their first positions. */
  List<StoredFile> getFiles() {
    return files;
  }

  long getSnapshotId() {
    return snapshotId;
  }

  /**
   * Returns for each file the least time in it and all later ones, and {@link Long#MAX_VALUE} at
   * the end.
   */
  long[] computeRemainingMinTimes(int columnId) {
    long[] times = new long[files.size() + 1];
    times[files.size()] = Long.MAX_VALUE;
    for (int index = files.size() - 1; index >= 0; index--) {
      times[index] = Math.min(times[index + 1], findMinTime(files.get(index).file(), columnId));
    }
    return times;
  }

  /**
   * Returns a time that no row of a file precedes in a column, or {@link Times#NONE} if unknown.
   */
  private long findMinTime(DataFile file, int columnId) {
    if (file.nullValueCounts() != null
        && Objects.equals(file.nullValueCounts().get(columnId), file.recordCount())) {
      return Long.MAX_VALUE;
    }
    return findBound(file.lowerBounds(), columnId)
        .map(bound -> Times.convertColumn(tableSchema.findType(columnId), bound))
        .orElse(Times.NONE);
  }

  /**
   * Loads the records from {@code fromPosition} until before {@code toPosition}, unless they need
   * more than {@code maxBytes}.
   *
   * @param converters creates one converter of records for each thread
   */
  Optional<LoadedRecords> loadRecords(
      List<StoredFile> selected,
      long fromPosition,
      long toPosition,
      long maxBytes,
      Supplier<UnaryOperator<Text>> converters,
      ExecutorService executor) {
    AtomicLong freeBytes = new AtomicLong(maxBytes);
    List<Supplier<LoadedRecords.Part>> reads = new ArrayList<>();
    for (StoredFile stored : selected) {
      if (stored.hasDeletions) {
        throw new ConnectorException(
            "file %s has row-level deletions; apply them with a compaction, such as Spark's rewrite_data_files"
                .formatted(stored.file.location()));
      }
      for (int index = 0; index < versions.size(); index++) {
        int versionIndex = index;
        long from = Math.max(fromPosition, versions.get(index).firstPosition());
        long to =
            index + 1 < versions.size()
                ? Math.min(toPosition, versions.get(index + 1).firstPosition())
                : toPosition;
        if (Math.max(from, stored.firstPosition) < Math.min(to, stored.endPosition)) {
          reads.add(
              () -> readFile(stored.file, versionIndex, from, to, converters.get(), freeBytes));
        }
      }
    }
    List<LoadedRecords.Part> parts = Parallel.computeAll(reads, executor);
    return freeBytes.get() < 0 ? Optional.empty() : Optional.of(new LoadedRecords(parts));
  }

  private LoadedRecords.Part readFile(
      DataFile file,
      int versionIndex,
      long from,
      long to,
      UnaryOperator<Text> converter,
      AtomicLong freeBytes) {
    LoadedRecords.Part part = new LoadedRecords.Part();
    TableVersion version = versions.get(versionIndex);
    RowCodec codec = new RowCodec(version.schema());
    List<NestedField> columns = new ArrayList<>(version.parseLayout().columns());
    // Of the derived columns, only that of the range is read.
    columns
        .subList(codec.getColumnCount(), columns.size() - 2)
        .removeIf(column -> range.filter(times -> times.columnId() == column.fieldId()).isEmpty());
    var projection =
        new org.apache.iceberg.Schema(
            ColumnTypes.widenType(StructType.of(columns), tableSchema).asStructType().fields());
    int timeIndex =
        range.map(times -> TableVersion.findColumn(projection, times.columnId())).orElse(-1);
    if ((range.isPresent() && timeIndex < 0) || freeBytes.get() < 0) {
      return part;
    }
    Type timeType = projection.columns().get(Math.max(0, timeIndex)).type();
    ValueConverter[] migrations =
        versions.stream()
            .skip(versionIndex + 1L)
            .flatMap(later -> later.steps().stream())
            .map(step -> TableVersion.resolveStep(step, "its next version"))
            .toArray(ValueConverter[]::new);
    int positionIndex = columns.size() - 2;
    long accountedBytes = 0;
    try (CloseableIterable<StructLike> rows =
        Parquet.read(storage.newInputFile(file.location(), file.fileSizeInBytes()))
            .project(projection)
            .filter(
                range.map(times -> times.createFilter(projection)).orElse(Expressions.alwaysTrue()))
            .createReaderFunc(fileSchema -> InternalReader.create(projection, fileSchema))
            .reuseContainers()
            .build()) {
      for (StructLike row : rows) {
        Long position = row.get(positionIndex, Long.class);
        if (position == null) {
          throw new ConnectorException(
              "a row of "
                  + file.location()
                  + " has no _position, so another program has inserted it");
        }
        if (position < from
            || position >= to
            || (timeIndex >= 0
                && !range
                    .get()
                    .containsTime(
                        Times.convertColumn(timeType, row.get(timeIndex, Object.class))))) {
          continue;
        }
        Text record = codec.encodeRow(row, (Map<?, ?>) row.get(positionIndex + 1, Object.class));
        for (ValueConverter migration : migrations) {
          record = convertRecord(migration, record);
        }
        part.addRecord(position, converter.apply(record));
        if (part.getByteCount() - accountedBytes >= ACCOUNTING_BYTES) {
          if (freeBytes.addAndGet(accountedBytes - part.getByteCount()) < 0) {
            return part;
          }
          accountedBytes = part.getByteCount();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    freeBytes.addAndGet(accountedBytes - part.getByteCount());
    return part;
  }

  static Text convertRecord(ValueConverter converter, Text record) {
    byte[] converted =
        converter.convertRecord(record.getArray(), record.getOffset(), record.getLength());
    return Text.wrap(converted, 0, converted.length);
  }

  private Optional<Long> findBound(@Nullable Map<Integer, ByteBuffer> bounds, int columnId) {
    return Optional.ofNullable(bounds)
        .map(values -> values.get(columnId))
        .map(
            bytes ->
                Conversions.<Number>fromByteBuffer(tableSchema.findType(columnId), bytes)
                    .longValue());
  }
}
