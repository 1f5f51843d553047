package dev.gtflow.runtime.upgrade;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A checkpointed reservoir sample of the records that one task has processed from one source. The
 * index of the next sampled record is known in advance, so most batches cost one comparison.
 */
public final class SourceSample implements CheckpointParticipant {
  /** A stage may need two records of one key, which n records have among about n * n / 2 keys. */
  static final int MAX_RECORD_COUNT = 256;

  static final int MAX_BYTES = 32 << 10;

  private static final int FORMAT_VERSION = 1;

  /** Without this bound, a long-running job would never replace its early records. */
  private static final long MAX_INTERVAL = 1 << 22;

  /** A record, with its index among those of the source in this task. */
  private record Entry(long index, Bytes record) {}

  /** In the order of processing. Replaced at each change, since any thread may read it. */
  private volatile List<Entry> entries = List.of();

  private long processedCount;
  private long nextSampledIndex;

  /** The entries below this index are in the log. */
  private long loggedIndex;

  private boolean isSnapshotComplete = true;

  /** Follows the processing of the first {@code recordCount} length-prefixed {@code records}. */
  public void sampleBatch(Bytes records, int recordCount) {
    long firstIndex = processedCount;
    processedCount += recordCount;
    if (nextSampledIndex >= processedCount) {
      return;
    }
    RecordCursor cursor = new RecordCursor(records);
    for (long index = firstIndex; nextSampledIndex < processedCount && cursor.advance(); index++) {
      if (index == nextSampledIndex) {
        nextSampledIndex = computeNextIndex(index);
        if (cursor.getLength() <= MAX_BYTES) {
          Bytes record = new Bytes(cursor.getArray(), cursor.getOffset(), cursor.getLength());
          addEntry(new Entry(index, copyRecord(record)));
        }
      }
    }
  }

  /** Adds the records of a parent's sample, as if this task had sampled them. */
  void importSample(SourceSample parent) {
    parent.listRecords().forEach(record -> addEntry(new Entry(processedCount++, record)));
    nextSampledIndex = computeNextIndex(processedCount);
  }

  /** Returns the records in the order of their processing. Any thread may call this. */
  public List<Bytes> listRecords() {
    return entries.stream().map(Entry::record).toList();
  }

  @Override
  public boolean hasChanges() {
    return !entries.isEmpty() && entries.get(entries.size() - 1).index >= loggedIndex;
  }

  /** Lists the indexes of all entries, with the records that the log lacks. */
  @Override
  public CheckpointSection writeSection() {
    WireWriter writer = new WireWriter();
    writer.writeVarInt(FORMAT_VERSION);
    for (Entry entry : entries) {
      writer.writeVarLong(entry.index);
      writer.writeBoolean(entry.index >= loggedIndex);
      if (entry.index >= loggedIndex) {
        writer.writeBytes(entry.record);
      }
    }
    loggedIndex = processedCount;
    isSnapshotComplete = true;
    return new CheckpointSection(writer.toBytes());
  }

  @Override
  public void restoreSection(Bytes section) {
    WireReader reader = new WireReader(section);
    FormatVersions.requireVersion("a source sample", reader.readVarInt(), 1, FORMAT_VERSION);
    Map<Long, Bytes> recordsByIndex = new HashMap<>();
    entries.forEach(entry -> recordsByIndex.put(entry.index, entry.record));
    List<Entry> restored = new ArrayList<>();
    while (reader.hasRemaining()) {
      long index = reader.readVarLong();
      Bytes record =
          reader.readBoolean() ? copyRecord(reader.readBytes()) : recordsByIndex.get(index);
      // A replay may begin before a snapshot, whose section then supplies the missing records.
      if (record != null) {
        restored.add(new Entry(index, record));
      }
      loggedIndex = index + 1;
    }
    entries = restored;
    processedCount = loggedIndex;
    nextSampledIndex = computeNextIndex(loggedIndex);
  }

  @Override
  public void beginSnapshot() {
    loggedIndex = 0;
    isSnapshotComplete = entries.isEmpty();
  }

  @Override
  public boolean isSnapshotComplete() {
    return isSnapshotComplete;
  }

  /** The interval is random, so that it cannot follow a period of the input. */
  private static long computeNextIndex(long index) {
    long meanInterval = Math.min(MAX_INTERVAL, index / MAX_RECORD_COUNT);
    return index + 1 + new SplittableRandom(index).nextLong(2 * meanInterval + 1);
  }

  private static Bytes copyRecord(Bytes record) {
    byte[] copy = record.toArray();
    return new Bytes(copy, 0, copy.length);
  }

  private void addEntry(Entry entry) {
    List<Entry> kept = new ArrayList<>(entries);
    SplittableRandom random = new SplittableRandom(~entry.index);
    int byteCount =
        entry.record.length() + kept.stream().mapToInt(each -> each.record.length()).sum();
    while (kept.size() >= MAX_RECORD_COUNT || byteCount > MAX_BYTES) {
      byteCount -= kept.remove(random.nextInt(kept.size())).record.length();
    }
    kept.add(entry);
    entries = kept;
  }
}
