package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.storage.journal.BatchMetadata.FileSummary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The durable content of a journal: marks, live shards, and how much of each file is live. */
final class ShardIndex {
  private static final class FileUsage {
    final long id;
    final NavigableMap<Long, StoredShard> liveShards = new TreeMap<>();
    long length;
    int batchCount;
    int addedShardCount;
    long manifestBytes;
    long liveBytes;

    FileUsage(long id) {
      this.id = id;
    }

    // Every file needs a manifest, and a batch after its shards, so a copy of a file that has only
    // those and live shards would be no smaller.
    long getGarbageBytes() {
      boolean isMinimal = batchCount <= 2 && liveShards.size() == addedShardCount;
      return isMinimal ? 0 : length - manifestBytes - liveBytes;
    }
  }

  /** A live shard. Empty shards share offsets, so a serial number is its key within its file. */
  private record Entry(StoredShard shard, FileUsage file, long serialNumber) {}

  private final Map<LogId, LogMarks> marksByLog = new LinkedHashMap<>();
  private final NavigableMap<SegmentId, NavigableMap<Long, Entry>> segments = new TreeMap<>();

  /** The same maps. Each shard takes three look-ups, which among hundreds of logs a tree slows. */
  private final Map<SegmentId, NavigableMap<Long, Entry>> hashedSegments = new HashMap<>();

  private final NavigableMap<Long, FileUsage> files = new TreeMap<>();
  private final UnreadableShards unreadableShards = new UnreadableShards();
  private final NavigableSet<Long> corruptFileIds = new TreeSet<>();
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

  UnreadableShards getUnreadableShards() {
    return unreadableShards;
  }

  Set<SegmentId> listSegmentIds() {
    Set<SegmentId> ids = new TreeSet<>(segments.keySet());
    ids.addAll(unreadableShards.listSegments());
    return ids;
  }

  @Nullable StoredShard findShard(SegmentId segment, long index) {
    Entry entry = getEntries(segment).get(index);
    return entry == null ? null : entry.shard();
  }

  boolean isLive(StoredShard shard) {
    return shard.equals(findShard(shard.header().segment(), shard.header().index()));
  }

  /** Returns the segment's live shards within {@code range}, in index order. */
  Stream<StoredShard> streamShards(SegmentId segment, IndexRange range) {
    return getEntries(segment).subMap(range.start(), range.end()).values().stream()
        .map(Entry::shard);
  }

  /** Returns the ascending indexes of the segment's live and unreadable shards. */
  LongStream streamStoredIndexes(SegmentId segment, long fromIndex) {
    return LongStream.concat(
            streamShards(segment, IndexRange.ALL.sliceFrom(fromIndex))
                .mapToLong(shard -> shard.header().index()),
            unreadableShards.getIndexes(segment).streamFrom(fromIndex))
        .sorted()
        .distinct();
  }

  /** Returns the {@link IndexRanges} of each segment's live shards. */
  Map<SegmentId, long[]> summarizeShards() {
    Map<SegmentId, long[]> bounds = new LinkedHashMap<>();
    segments.forEach(
        (segment, entries) -> {
          IndexRanges indexes = new IndexRanges();
          if (entries.lastKey() - entries.firstKey() < entries.size()) {
            indexes.addRange(entries.firstKey(), entries.lastKey() + 1);
          } else {
            entries.keySet().forEach(indexes::addIndex);
          }
          bounds.put(segment, indexes.toBounds());
        });
    return bounds;
  }

  void applyBatch(StoredBatch batch) {
    position = batch.header().position();
    FileUsage file = files.computeIfAbsent(batch.header().fileId(), FileUsage::new);
    if (file.batchCount == 0) {
      file.manifestBytes = 2L * (Sectors.BYTES + batch.header().metadataLength());
    }
    file.length = batch.getEndOffset();
    file.batchCount++;
    batch.metadata().marks().forEach(this::applyMarks);
    for (StoredShard shard : batch.listShards()) {
      ShardHeader header = shard.header();
      file.addedShardCount++;
      LogMarks marks = getMarks(header.segment().log());
      if (header.index() < (header.isPlaceholder() ? marks.durableIndex() : marks.deleteIndex())) {
        continue;
      }
      if (header.isTombstone()) {
        unreadableShards.addShard(header.segment(), header.index());
      } else {
        addEntry(new Entry(shard, file, nextSerialNumber++));
      }
    }
  }

  /** Forgets the segment's shards from {@code startIndex} up to {@code endIndex}. */
  void deleteShards(SegmentId segment, long startIndex, long endIndex) {
    unreadableShards.removeShards(segment, startIndex, endIndex);
    removeEntries(segment, startIndex, endIndex);
  }

  private void removeEntries(SegmentId segment, long startIndex, long endIndex) {
    NavigableMap<Long, Entry> entries = hashedSegments.get(segment);
    if (entries != null) {
      Collection<Entry> deleted = entries.subMap(startIndex, endIndex).values();
      deleted.forEach(this::releaseEntry);
      deleted.clear();
      if (entries.isEmpty()) {
        segments.remove(segment);
        hashedSegments.remove(segment);
      }
    }
  }

  /**
   * Forgets the segment's shards whose shard index is not {@code shardIndex}. All appends to a
   * segment have one shard index, so the scan ends at the first match.
   */
  void deleteSupersededShards(SegmentId segment, int shardIndex) {
    List<ShardHeader> superseded =
        getEntries(segment).values().stream()
            .map(entry -> entry.shard().header())
            .takeWhile(header -> header.shardIndex() != shardIndex)
            .toList();
    superseded.forEach(header -> deleteShards(segment, header.index(), header.index() + 1));
  }

  void deleteMarks(Predicate<LogId> isDeleted) {
    marksByLog.keySet().removeIf(isDeleted);
  }

  boolean hasFile(long fileId) {
    return files.containsKey(fileId);
  }

  /** Any other file is about to be released, and may already have been recycled. */
  boolean isFileInUse(long fileId) {
    FileUsage file = files.get(fileId);
    return file != null && (!file.liveShards.isEmpty() || fileId == getLastFileId());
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
    corruptFileIds.remove(fileId);
  }

  /** Makes compaction replace the file, if it is still in use. */
  void markFileCorrupt(long fileId) {
    if (hasFile(fileId)) {
      corruptFileIds.add(fileId);
    }
  }

  boolean isFileCorrupt(long fileId) {
    return corruptFileIds.contains(fileId);
  }

  Optional<Long> findCorruptFileId() {
    return Optional.ofNullable(corruptFileIds.ceiling(0L));
  }

  void visitLiveBytes(ObjLongConsumer<LogId> visitor) {
    segments.forEach(
        (segment, entries) ->
            visitor.accept(
                segment.log(),
                entries.values().stream()
                    .mapToLong(entry -> estimateStoredBytes(entry.shard().header()))
                    .sum()));
  }

  long countBatchesOfCompleteFiles() {
    long batchCount = 0;
    for (FileUsage file : getCompleteFiles()) {
      batchCount += file.batchCount;
    }
    return batchCount;
  }

  long sumLiveBytes() {
    return files.values().stream().mapToLong(file -> file.liveBytes).sum();
  }

  /** Returns the live shards of the complete files that are corrupt. */
  Stream<StoredShard> streamShardsOfCorruptFiles() {
    return getCompleteFiles().stream()
        .filter(file -> isFileCorrupt(file.id))
        .flatMap(file -> file.liveShards.values().stream());
  }

  /**
   * Returns the live shards of the complete files whose live bytes are below {@code maxLiveRatio}
   * times their garbage and below {@code maxLiveBytes}, sparsest file first.
   */
  Stream<StoredShard> streamShardsOfSparseFiles(int maxLiveRatio, long maxLiveBytes) {
    return getCompleteFiles().stream()
        .filter(
            file -> file.liveBytes < Math.min(maxLiveBytes, maxLiveRatio * file.getGarbageBytes()))
        .sorted(Comparator.comparingDouble(file -> (double) file.liveBytes / file.length))
        .flatMap(file -> file.liveShards.values().stream());
  }

  /**
   * Returns whether the complete files' garbage exceeds both their live bytes and {@code
   * allowedBytes}.
   */
  boolean hasExcessGarbage(long allowedBytes) {
    long garbageBytes = 0;
    long liveBytes = 0;
    for (FileUsage file : getCompleteFiles()) {
      garbageBytes += file.getGarbageBytes();
      liveBytes += file.liveBytes;
    }
    return garbageBytes > Math.max(liveBytes, allowedBytes);
  }

  /** Returns the file's live shards; none if it was released. */
  List<StoredShard> listShardsOfFile(long fileId) {
    FileUsage file = files.get(fileId);
    return file == null ? List.of() : List.copyOf(file.liveShards.values());
  }

  Optional<ShardHeader> findOldestShard(Predicate<ShardHeader> filter) {
    return files.values().stream()
        .flatMap(file -> file.liveShards.values().stream())
        .map(StoredShard::header)
        .filter(filter)
        .findFirst();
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
    return header.length() + 96 + 2 * header.segment().log().name().length();
  }

  private Collection<FileUsage> getCompleteFiles() {
    return files.headMap(getLastFileId()).values();
  }

  private NavigableMap<Long, Entry> getEntries(SegmentId segment) {
    return hashedSegments.getOrDefault(segment, Collections.emptyNavigableMap());
  }

  private void applyMarks(LogId log, LogMarks marks) {
    LogMarks previous = getMarks(log);
    marksByLog.put(log, previous.mergeWith(marks));
    if (marks.deleteIndex() > previous.deleteIndex()) {
      removeEntriesBelow(log, marks.deleteIndex());
      unreadableShards.trimLog(log, marks.deleteIndex());
    }
    if (log.kind() == LogId.Kind.STATE && marks.durableIndex() > previous.durableIndex()) {
      removeEntriesBelow(log, marks.durableIndex());
    }
  }

  private void removeEntriesBelow(LogId log, long endIndex) {
    SegmentId segment = segments.ceilingKey(new SegmentId(log, 0, 0));
    for (; segment != null && segment.log().equals(log); segment = segments.higherKey(segment)) {
      removeEntries(segment, 0, endIndex);
    }
  }

  private void addEntry(Entry entry) {
    ShardHeader header = entry.shard().header();
    entry.file().liveShards.put(entry.serialNumber(), entry.shard());
    entry.file().liveBytes += estimateStoredBytes(header);
    shardCount++;
    unreadableShards.removeShards(header.segment(), header.index(), header.index() + 1);
    Entry previous =
        hashedSegments
            .computeIfAbsent(
                header.segment(), id -> segments.computeIfAbsent(id, unused -> new TreeMap<>()))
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
