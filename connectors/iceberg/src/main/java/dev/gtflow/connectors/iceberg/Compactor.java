package dev.gtflow.connectors.iceberg;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;

/**
 * Merges the small files that frequent commits leave. It merges files of a similar number of rows,
 * so a row is rewritten about once for each eightfold growth of its file.
 */
record Compactor(TableWriter writer, TableFiles files, ExecutorService executor) {
  private static final int MERGED_FILE_COUNT = 8;

  /** A merge needs the loaded records and a sort buffer, in the memory of one buffer. */
  private static final long MAX_MERGE_BYTES = SortBuffer.MAX_BYTES / 2;

  /**
   * Merges in the partitions of {@code newFiles}.
   *
   * @param recordBytes the memory that a typical record needs
   */
  void mergeSmallFiles(List<DataFile> newFiles, long recordBytes) {
    long maxRowCount = MAX_MERGE_BYTES / Math.max(1, recordBytes);
    for (DataFile file : newFiles) {
      long rowCount = file.recordCount();
      while (rowCount > 0 && rowCount <= maxRowCount / 2) {
        rowCount = mergeTier(file, computeTier(rowCount), maxRowCount);
      }
    }
  }

  private static int computeTier(long rowCount) {
    return (Long.SIZE - Long.numberOfLeadingZeros(rowCount))
        / Integer.numberOfTrailingZeros(MERGED_FILE_COUNT);
  }

  /**
   * Merges the files up to {@code tier} in the partition of {@code newFile}, and returns their row
   * count, or 0.
   */
  private long mergeTier(DataFile newFile, int tier, long maxRowCount) {
    Table table = writer.getTable();
    List<TableVersion> versions = TableVersion.loadVersions(table.properties());
    long firstPosition = versions.get(versions.size() - 1).firstPosition();
    Expression partition = Expressions.alwaysTrue();
    for (PartitionField field : table.spec().fields()) {
      Integer value = newFile.partition().get(0, Integer.class);
      String column = table.schema().findColumnName(field.sourceId());
      partition =
          value == null
              ? Expressions.isNull(column)
              : Expressions.equal(
                  Expressions.transform(column, TableFiles.getTransform(field)), value);
    }
    TableReader reader = new TableReader(table, partition, Optional.empty());
    List<TableReader.StoredFile> candidates =
        reader.getFiles().stream()
            // Rows of an earlier version keep its columns, and another program's deletions need it
            // to merge.
            .filter(stored -> stored.firstPosition() >= firstPosition && !stored.hasDeletions())
            .filter(stored -> stored.file().specId() == newFile.specId())
            .filter(
                stored ->
                    computeTier(stored.file().recordCount()) <= tier
                        && stored.file().recordCount() <= maxRowCount / 2)
            .toList();
    List<TableReader.StoredFile> selected = new ArrayList<>();
    long rowCount = 0;
    for (TableReader.StoredFile stored : candidates) {
      if (rowCount + stored.file().recordCount() <= maxRowCount) {
        rowCount += stored.file().recordCount();
        selected.add(stored);
      }
    }
    if (selected.size() < MERGED_FILE_COUNT && selected.size() == candidates.size()) {
      return 0;
    }
    Optional<LoadedRecords> records =
        reader.loadRecords(
            selected, 0, Long.MAX_VALUE, MAX_MERGE_BYTES, () -> record -> record, executor);
    if (records.isEmpty()) {
      return 0;
    }
    SortBuffer buffer = new SortBuffer(files);
    records.get().forEachRecord(buffer::addRecord);
    List<DataFile> merged = buffer.writeFiles(executor);
    try {
      writer.replaceFiles(
          selected.stream().map(TableReader.StoredFile::file).toList(),
          merged,
          reader.getSnapshotId());
    } catch (ValidationException e) {
      // Another program has changed one of the files meanwhile.
      merged.forEach(file -> table.io().deleteFile(file.location()));
      return 0;
    }
    return rowCount;
  }
}
