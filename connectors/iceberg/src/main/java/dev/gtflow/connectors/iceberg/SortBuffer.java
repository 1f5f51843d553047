package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.codec.Text;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.io.DataWriter;
import org.jspecify.annotations.Nullable;

/** The records of one commit, which it writes as files that are sorted by key and position. */
final class SortBuffer {
  /** Two buffers exist at a time: one is filled while the other is written. */
  static final long MAX_BYTES = Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 4);

  /** Estimates of the heap that the index of a record and a {@link Group} need. */
  private static final int INDEX_BYTES = 24;

  private static final int GROUP_BYTES = 200;

  /** The bytes of records from which a partition's next file begins. */
  private static final long FILE_BYTES = 256L << 20;

  /** The records of one key in one partition. */
  private static final class Group {
    final @Nullable Object key;
    final int index;
    int recordCount;
    int firstIndex;

    Group(@Nullable Object key, int index) {
      this.key = key;
      this.index = index;
    }
  }

  private static final class Partition {
    final @Nullable Object value;
    final KeyIndex keyIndex = new KeyIndex();
    final List<Group> groups = new ArrayList<>();
    long byteCount;
    int recordCount;

    Partition(@Nullable Object value) {
      this.value = value;
    }
  }

  private final TableFiles files;
  private final RowFormat format;
  private final RecordSlabs slabs = new RecordSlabs();
  private final Map<@Nullable Object, Partition> partitions = new HashMap<>();
  private @Nullable Partition lastPartition;
  private long lastHour;
  private long[] addresses = new long[1024];
  private int[] groupIndexes = new int[addresses.length];
  private int recordCount;
  private int groupCount;

  SortBuffer(TableFiles files) {
    this.files = files;
    format = files.createFormat();
  }

  /** Adds a record. Those of one key must be added in the order of their positions. */
  void addRecord(long position, Text record) {
    format.selectRecord(record);
    long timeMicros = format.getTimeMicros(record);
    Partition partition = findPartition(timeMicros);
    Object key = format.getKey(record);
    int groupIndex = partition.keyIndex.findOrAddKey(key, groupCount);
    if (groupIndex == groupCount) {
      partition.groups.add(new Group(key, groupCount++));
    }
    if (recordCount == addresses.length) {
      addresses = Arrays.copyOf(addresses, recordCount + recordCount / 2);
      groupIndexes = Arrays.copyOf(groupIndexes, addresses.length);
    }
    addresses[recordCount] = slabs.addRecord(position, timeMicros, record);
    groupIndexes[recordCount++] = groupIndex;
    partition.recordCount++;
    partition.byteCount += record.getLength();
  }

  int getRecordCount() {
    return recordCount;
  }

  long getByteCount() {
    return slabs.getByteCount()
        + (long) recordCount * INDEX_BYTES
        + (long) groupCount * GROUP_BYTES;
  }

  /** Writes the files in parallel, after a counting sort that moves only addresses. */
  List<DataFile> writeFiles(ExecutorService executor) {
    int[] recordCounts = new int[groupCount];
    for (int index = 0; index < recordCount; index++) {
      recordCounts[groupIndexes[index]]++;
    }
    int[] nextIndexes = new int[groupCount];
    long[] sortedAddresses = new long[recordCount];
    List<Supplier<DataFile>> writes = new ArrayList<>();
    int endIndex = 0;
    for (Partition partition : partitions.values()) {
      List<Group> groups = partition.groups;
      groups.sort(Comparator.comparing(group -> group.key, format.createKeyComparator()));
      int firstIndex = endIndex;
      for (Group group : groups) {
        group.firstIndex = endIndex;
        group.recordCount = recordCounts[group.index];
        nextIndexes[group.index] = endIndex;
        endIndex += group.recordCount;
      }
      // Files of up to FILE_BYTES are equally long, so that the threads finish together.
      long fileCount = Math.min(partition.recordCount, partition.byteCount / FILE_BYTES + 1);
      for (long file = 0; file < fileCount; file++) {
        int from = firstIndex + (int) (partition.recordCount * file / fileCount);
        int to = firstIndex + (int) (partition.recordCount * (file + 1) / fileCount);
        writes.add(() -> writeFile(partition.value, groups, sortedAddresses, from, to));
      }
    }
    for (int index = 0; index < recordCount; index++) {
      sortedAddresses[nextIndexes[groupIndexes[index]]++] = addresses[index];
    }
    return Parallel.computeAll(writes, executor);
  }

  private DataFile writeFile(
      @Nullable Object partition, List<Group> groups, long[] sortedAddresses, int from, int to) {
    RowFormat rows = files.createFormat();
    DataWriter<Row> writer = files.openWriter(partition);
    try (writer) {
      for (Group group : groups) {
        int end = Math.min(to, group.firstIndex + group.recordCount);
        for (int index = Math.max(from, group.firstIndex); index < end; index++) {
          if (index % RecordSlabs.PREFETCH_COUNT == 0) {
            prefetchEntries(sortedAddresses, index);
          }
          long address = sortedAddresses[index];
          writer.write(
              rows.convertRecord(
                  slabs.getRecord(address),
                  group.key,
                  slabs.getTimeMicros(address),
                  slabs.getPosition(address)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return writer.toDataFile();
  }

  private void prefetchEntries(long[] sortedAddresses, int from) {

    for (int index = from, end = Math.min(recordCount, from + RecordSlabs.PREFETCH_COUNT);
        index < end;
        index++) {
      slabs.prefetchEntry(sortedAddresses[index]);
    }
  }

  private Partition findPartition(long timeMicros) {
    long hour = Math.floorDiv(timeMicros, Times.MICROS_PER_HOUR);
    if (lastPartition == null || hour != lastHour) {
      lastHour = hour;
      lastPartition =
          partitions.computeIfAbsent(files.computePartition(timeMicros), Partition::new);
    }
    return lastPartition;
  }
}
