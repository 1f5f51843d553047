package dev.gtflow.bench.load;

import dev.gtflow.bench.check.Violations;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/** What one reader saw of a sink: each partition's end offset and a checksum of its records. */
final class SinkHistory {
  private static final class PartitionHistory {
    private final CRC32C checksum = new CRC32C();
    private long endOffset;

    @Override
    public String toString() {
      return endOffset + " records with CRC " + Long.toHexString(checksum.getValue());
    }
  }

  private final String sinkName;
  private final Violations violations;
  private final Map<String, PartitionHistory> partitions = new TreeMap<>();

  SinkHistory(String sinkName, Violations violations) {
    this.sinkName = sinkName;
    this.violations = violations;
  }

  void addBatch(SinkBatch batch) {
    String name = getPartitionName(batch);
    PartitionHistory partition = partitions.computeIfAbsent(name, key -> new PartitionHistory());
    if (batch.firstOffset() != partition.endOffset) {
      violations.add(
          "%s partition %s: read offset %d, expected %d"
              .formatted(sinkName, name, batch.firstOffset(), partition.endOffset));
    }
    partition.endOffset = batch.firstOffset() + batch.recordCount();
    partition.checksum.update(batch.records().asByteBuffer());
  }

  /** Returns the part of {@code batch} that lies within this history, if any. */
  Optional<SinkBatch> truncateBatch(SinkBatch batch) {
    PartitionHistory partition = partitions.get(getPartitionName(batch));
    if (partition == null || partition.endOffset <= batch.firstOffset()) {
      return Optional.empty();
    }
    int recordCount =
        (int) Math.min(batch.recordCount(), partition.endOffset - batch.firstOffset());
    Bytes records = RecordCursor.takeRecords(batch.records(), recordCount);
    return Optional.of(
        new SinkBatch(
            batch.groupId(),
            batch.partition(),
            batch.firstOffset(),
            recordCount,
            records,
            batch.schema()));
  }

  long getRecordCount() {
    return partitions.values().stream().mapToLong(partition -> partition.endOffset).sum();
  }

  void checkEqualTo(SinkHistory later) {
    if (!partitions.toString().equals(later.partitions.toString())) {
      violations.add(
          "%s changed: the live reader saw %s, a later reader %s"
              .formatted(sinkName, partitions, later.partitions));
    }
  }

  private static String getPartitionName(SinkBatch batch) {
    return batch.groupId() + "/" + batch.partition();
  }
}
