package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.storage.journal.BatchMetadata.FileSummary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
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
  /** A log that has marks or live shards. */
  private static final class LogState {
    LogMarks marks = LogMarks.NONE;

    /** Those that have live shards; mostly one. */
    final List<SegmentShards> segments = new ArrayList<>(1);

    @Nullable SegmentShards findSegment(SegmentId id) {
      for (int index = segments.size() - 1; index >= 0; index--) {
        SegmentShards segment = segments.get(index);
        if (segment.id.epoch() == id.epoch() && segment.id.attempt() == id.attempt()) {
          return segment;
        }
      }
      return null;
    }
  }

  private final Map<LogId, LogState> logs = new LinkedHashMap<>();
  private final NavigableMap<Long, FileUsage> files = new TreeMap<>();
  private final UnreadableShards unreadableShards = new UnreadableShards();
  private final NavigableSet<Long> corruptFileIds = new TreeSet<>();
  private long position;
  private long shardCount;

  long getPosition() {
    return position;
  }

  long getShardCount() {
    return shardCount;
  }

  LogMarks getMarks(LogId log) {
    LogState state = logs.get(log);
    return state == null ? LogMarks.NONE : state.marks;
  }

  Map<LogId, LogMarks> copyAllMarks() {
    Map<LogId, LogMarks> marksByLog = new LinkedHashMap<>();
    logs.forEach(
        (log, state) -> {
          if (!state.marks.equals(LogMarks.NONE)) {
            marksByLog.put(log, state.marks);
          }
        });
    return marksByLog;
  }

  int getLogCount() {
    return logs.size();
  }

  UnreadableShards getUnreadableShards() {
    return unreadableShards;
  }

  Set<SegmentId> listSegmentIds() {
    Set<SegmentId> ids = new TreeSet<>();
    streamSegments().forEach(segment -> ids.add(segment.id));
    ids.addAll(unreadableShards.listSegments());
    return ids;
  }

  @Nullable StoredShard findShard(SegmentId segment, long index) {
    SegmentShards shards = findSegment(segment);
    IndexedShard shard = shards == null ? null : shards.findShard(index);
    return shard == null ? null : shard.toStoredShard();
  }

  /** Returns whether the shard is live, or below its log's delete index. */
  boolean isStoredOrDeleted(SegmentId segment, long index) {
    LogState state = logs.get(segment.log());
    if (state == null) {
      return false;
    }
    SegmentShards shards = state.findSegment(segment);
    return index < state.marks.deleteIndex() || (shards != null && shards.hasShard(index));
  }

  boolean isLive(StoredShard shard) {
    return shard.equals(findShard(shard.header().segment(), shard.header().index()));
  }

  /** Returns the segment's live shards within {@code range}, in index order. */
  Stream<StoredShard> streamShards(SegmentId segment, IndexRange range) {
    SegmentShards shards = findSegment(segment);
    return shards == null
        ? Stream.empty()
        : shards.streamShards(range).map(IndexedShard::toStoredShard);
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
    streamSegments()
        .forEach(segment -> bounds.put(segment.id, segment.summarizeIndexes().toBounds()));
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
      LogState state = logs.computeIfAbsent(header.segment().log(), unused -> new LogState());
      LogMarks marks = state.marks;
      if (header.index() < (header.isPlaceholder() ? marks.durableIndex() : marks.deleteIndex())) {
        continue;
      }
      if (header.isTombstone()) {
        unreadableShards.addShard(header.segment(), header.index());
      } else {
        addShard(state, shard, file);
      }
    }
  }

  /** Forgets the segment's shards from {@code startIndex} up to {@code endIndex}. */
  void deleteShards(SegmentId segment, long startIndex, long endIndex) {
    unreadableShards.removeShards(segment, startIndex, endIndex);
    LogState state = logs.get(segment.log());
    SegmentShards shards = state == null ? null : state.findSegment(segment);
    if (state != null && shards != null) {
      shards.removeShards(startIndex, endIndex, this::releaseShard);
      if (shards.isEmpty()) {
        state.segments.remove(shards);
      }
    }
  }

  /**
   * Forgets the segment's shards whose shard index is not {@code shardIndex}. All appends to a
   * segment have one shard index, so the scan ends at the first match.
   */
  void deleteSupersededShards(SegmentId segment, int shardIndex) {
    List<ShardHeader> superseded =
        streamShards(segment, IndexRange.ALL)
            .map(StoredShard::header)
            .takeWhile(header -> header.shardIndex() != shardIndex)
            .toList();
    superseded.forEach(header -> deleteShards(segment, header.index(), header.index() + 1));
  }

  void deleteMarks(Predicate<LogId> isDeleted) {
    logs.forEach((log, state) -> state.marks = isDeleted.test(log) ? LogMarks.NONE : state.marks);
    logs.values().removeIf(state -> state.marks.equals(LogMarks.NONE) && state.segments.isEmpty());
  }

  boolean hasFile(long fileId) {
    return files.containsKey(fileId);
  }

  /** Any other file is about to be released, and may already have been recycled. */
  boolean isFileInUse(long fileId) {
    FileUsage file = files.get(fileId);
    return file != null && (file.hasLiveShards() || fileId == getLastFileId());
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
      if (!file.hasLiveShards()) {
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
    streamSegments()
        .forEach(
            segment ->
                visitor.accept(
                    segment.id.log(),
                    segment
                        .streamShards(IndexRange.ALL)
                        .mapToLong(shard -> shard.storedBytes)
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
    return files.values().stream().mapToLong(FileUsage::getLiveBytes).sum();
  }

  /** Returns the live shards of the complete files that are corrupt. */
  Stream<StoredShard> streamShardsOfCorruptFiles() {
    return getCompleteFiles().stream()
        .filter(file -> isFileCorrupt(file.id))
        .flatMap(FileUsage::streamLiveShards);
  }

  /**
   * Returns the live shards of the complete files whose live bytes are below {@code maxLiveRatio}
   * times their garbage and below {@code maxLiveBytes}, sparsest file first.
   */
  Stream<StoredShard> streamShardsOfSparseFiles(int maxLiveRatio, long maxLiveBytes) {
    return getCompleteFiles().stream()
        .filter(
            file ->
                file.getLiveBytes() < Math.min(maxLiveBytes, maxLiveRatio * file.getGarbageBytes()))
        .sorted(Comparator.comparingDouble(file -> (double) file.getLiveBytes() / file.length))
        .flatMap(FileUsage::streamLiveShards);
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
      liveBytes += file.getLiveBytes();
    }
    return garbageBytes > Math.max(liveBytes, allowedBytes);
  }

  /** Returns the file's live shards; none if it was released. */
  List<StoredShard> listShardsOfFile(long fileId) {
    FileUsage file = files.get(fileId);
    return file == null ? List.of() : file.streamLiveShards().toList();
  }

  Optional<ShardHeader> findOldestShard(Predicate<ShardHeader> filter) {
    return files.values().stream()
        .flatMap(FileUsage::streamLiveShards)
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

  private Stream<SegmentShards> streamSegments() {
    return logs.values().stream().flatMap(state -> state.segments.stream());
  }

  private @Nullable SegmentShards findSegment(SegmentId segment) {
    LogState state = logs.get(segment.log());
    return state == null ? null : state.findSegment(segment);
  }

  private void applyMarks(LogId log, LogMarks marks) {
    LogState state = logs.computeIfAbsent(log, unused -> new LogState());
    LogMarks previous = state.marks;
    state.marks = previous.mergeWith(marks);
    if (marks.deleteIndex() > previous.deleteIndex()) {
      removeEntriesBelow(state, marks.deleteIndex());
      unreadableShards.trimLog(log, marks.deleteIndex());
    }
    if (log.kind() == LogId.Kind.STATE && marks.durableIndex() > previous.durableIndex()) {
      removeEntriesBelow(state, marks.durableIndex());
    }
  }

  private void removeEntriesBelow(LogState state, long endIndex) {
    state.segments.forEach(segment -> segment.removeShards(0, endIndex, this::releaseShard));
    state.segments.removeIf(SegmentShards::isEmpty);
  }

  private void addShard(LogState state, StoredShard stored, FileUsage file) {
    ShardHeader header = stored.header();
    SegmentShards segment = state.findSegment(header.segment());
    if (segment == null) {
      segment = new SegmentShards(header.segment());
      state.segments.add(segment);
    }
    IndexedShard shard = new IndexedShard(segment.id, stored, file);
    file.addShard(shard);
    shardCount++;
    unreadableShards.removeShards(header.segment(), header.index(), header.index() + 1);
    IndexedShard previous = segment.putShard(shard);
    if (previous != null) {
      releaseShard(previous);
    }
  }

  private void releaseShard(IndexedShard shard) {
    shard.file.removeShard(shard);
    shardCount--;
  }
}
