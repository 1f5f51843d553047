package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.storage.journal.BatchMetadata.FileSummary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The durable content of a journal: marks, live shards, and how much of each file is live. */
final class ShardIndex {
  private static final class FileUsage {
    final long id;
    final NavigableMap<Long, StoredShard> liveShards = new TreeMap<>();
    long length;
    int batchCount;
    long liveBytes;

    FileUsage(long id) {
      this.id = id;
    }
  }

  /** A live shard. Empty shards share offsets, so a serial number is its key within its file. */
  private record Entry(StoredShard shard, FileUsage file, long serialNumber) {}

  private final Map<LogId, LogMarks> marksByLog = new LinkedHashMap<>();
  private final NavigableMap<SegmentId, NavigableMap<Long, Entry>> segments = new TreeMap<>();
  private final NavigableMap<Long, FileUsage> files = new TreeMap<>();
  private long position;
  private long shardCount;
  private long nextSerialNumber;

  long getPosition() {
    return position;
  }

  long getShardCount() {
    return shardCount;
  }

  LogMarks getMarks(LogId log) {
    return marksByLog.getOrDefault(log, LogMarks.NONE);
  }

  Map<LogId, LogMarks> getAllMarks() {
    return Collections.unmodifiableMap(marksByLog);
  }

  Set<SegmentId> getSegmentIds() {
    return Collections.unmodifiableSet(segments.keySet());
  }

  @Nullable StoredShard findShard(SegmentId segment, long index) {
    Entry entry = getEntries(segment).get(index);
    return entry == null ? null : entry.shard();
  }

  boolean isLive(StoredShard shard) {
    return shard.equals(findShard(shard.header().segment(), shard.header().index()));
  }

  long[] listIndexes(SegmentId segment, long fromIndex) {
    return getEntries(segment).tailMap(fromIndex).keySet().stream()
        .mapToLong(Long::longValue)
        .toArray();
  }

  void applyBatch(StoredBatch batch) {
    position = batch.position();
    FileUsage file = files.computeIfAbsent(batch.fileId(), FileUsage::new);
    if (file.batchCount == 0) {
      // Every file needs a manifest, so compaction cannot reclaim it.
      file.liveBytes += batch.dataOffset();
    }
    file.length = batch.endOffset();
    file.batchCount++;
    batch.metadata().marks().forEach(this::applyMarks);
    for (StoredShard shard : batch.listShards()) {
      ShardHeader header = shard.header();
      if (header.index() >= getMarks(header.segment().log()).deleteIndex()) {
        addEntry(new Entry(shard, file, nextSerialNumber++));
      }
    }
  }

  /** Forgets the segment's shards below {@code endIndex}. */
  void deleteShards(SegmentId segment, long endIndex) {
    NavigableMap<Long, Entry> entries = getEntries(segment);
    while (!entries.isEmpty() && entries.firstKey() < endIndex) {
      releaseEntry(entries.pollFirstEntry().getValue());
    }
    if (entries.isEmpty()) {
      segments.remove(segment);
    }
  }

  void deleteMarks(Predicate<LogId> isDeleted) {
    marksByLog.keySet().removeIf(isDeleted);
  }

  boolean hasFile(long fileId) {
    return files.containsKey(fileId);
  }

  long getLastFileId() {
    return files.isEmpty() ? 0 : files.lastKey();
  }

  long getFileLength(long fileId) {
    FileUsage file = files.get(fileId);
    return file == null ? 0 : file.length;
  }

  List<FileSummary> summarizeFiles() {
    return files.values().stream()
        .map(file -> new FileSummary(file.id, file.length, file.batchCount))
        .toList();
  }

  /** Returns the files, other than the last, that hold no live shard. */
  List<Long> listUnusedFileIds() {
    List<Long> fileIds = new ArrayList<>();
    for (FileUsage file : getCompleteFiles()) {
      if (file.liveShards.isEmpty()) {
        fileIds.add(file.id);
      }
    }
    return fileIds;
  }

  void removeFile(long fileId) {
    files.remove(fileId);
  }

  long sumLiveBytes() {
    return files.values().stream().mapToLong(file -> file.liveBytes).sum();
  }

  /**
   * Returns up to {@code maxBytes} of shards from the file with the smallest live fraction, if the
   * complete files' garbage exceeds both their live bytes and {@code allowedGarbageBytes}.
   */
  List<StoredShard> selectShardsToMove(long allowedGarbageBytes, int maxBytes) {
    long garbageBytes = 0;
    long liveBytes = 0;
    FileUsage sparsest = null;
    for (FileUsage file : getCompleteFiles()) {
      garbageBytes += file.length - file.liveBytes;
      liveBytes += file.liveBytes;
      if (sparsest == null || file.liveBytes * sparsest.length < sparsest.liveBytes * file.length) {
        sparsest = file;
      }
    }
    if (sparsest == null || garbageBytes <= Math.max(liveBytes, allowedGarbageBytes)) {
      return List.of();
    }
    return takeShards(sparsest.liveShards.values().iterator(), maxBytes);
  }

  /** Returns the live shards of the first file above {@code fileId} that has any. */
  List<StoredShard> listShardsOfNextFile(long fileId) {
    for (FileUsage file : files.tailMap(fileId, false).values()) {
      if (!file.liveShards.isEmpty()) {
        return List.copyOf(file.liveShards.values());
      }
    }
    return List.of();
  }

  /** Takes shards until their size reaches {@code maxBytes}. */
  static List<StoredShard> takeShards(Iterator<StoredShard> source, int maxBytes) {
    List<StoredShard> shards = new ArrayList<>();
    long byteCount = 0;
    while (byteCount < maxBytes && source.hasNext()) {
      StoredShard shard = source.next();
      shards.add(shard);
      byteCount += estimateStoredBytes(shard.header());
    }
    return shards;
  }

  // Overestimating the metadata ensures that a compacted file of tiny shards counts as live.
  static int estimateStoredBytes(ShardHeader header) {
    return header.length() + 64 + header.segment().log().name().length();
  }

  private Collection<FileUsage> getCompleteFiles() {
    return files.headMap(getLastFileId()).values();
  }

  private NavigableMap<Long, Entry> getEntries(SegmentId segment) {
    return segments.getOrDefault(segment, Collections.emptyNavigableMap());
  }

  private void applyMarks(LogId log, LogMarks marks) {
    LogMarks previous = getMarks(log);
    marksByLog.put(log, previous.mergeWith(marks));
    if (marks.deleteIndex() > previous.deleteIndex()) {
      SegmentId segment = segments.ceilingKey(new SegmentId(log, 0, 0));
      for (; segment != null && segment.log().equals(log); segment = segments.higherKey(segment)) {
        deleteShards(segment, marks.deleteIndex());
      }
    }
  }

  private void addEntry(Entry entry) {
    ShardHeader header = entry.shard().header();
    entry.file().liveShards.put(entry.serialNumber(), entry.shard());
    entry.file().liveBytes += estimateStoredBytes(header);
    shardCount++;
    Entry previous =
        segments
            .computeIfAbsent(header.segment(), id -> new TreeMap<>())
            .put(header.index(), entry);
    if (previous != null) {
      releaseEntry(previous);
    }
  }

  private void releaseEntry(Entry entry) {
    entry.file().liveShards.remove(entry.serialNumber());
    entry.file().liveBytes -= estimateStoredBytes(entry.shard().header());
    shardCount--;
  }
}
