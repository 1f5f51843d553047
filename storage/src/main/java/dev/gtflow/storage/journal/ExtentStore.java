package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.env.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A journal's old and repaired shards, and those of state logs. Their index is on disk, so memory
 * and start-up time grow only by one directory name for each {@link ExtentGroup}. Main loop only.
 *
 * <p>Recovery asks only about entries from the durable index on, which the journal holds or, for a
 * state log, has placeholders of. Losing an extent therefore loses shards, but no seal and no proof
 * of absence.
 */
final class ExtentStore {
  private static final long COLLECTION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long FAILURE_REPORT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int MAX_DELETIONS_PER_STEP = 32;
  private static final int UNCACHED_BUFFER_BYTES = 1 << 20;

  private static final class GroupState {
    long byteCount;

    /** No extent lies outside this range. Null until the group has been listed. */
    @Nullable IndexRange collectedRange;
  }

  private record PendingWrite(SegmentId segment, Set<Long> entryIndexes) {}

  private final DiskLoop diskLoop;
  private final ExtentDirectory directory;
  private final Function<SegmentId, IndexRange> neededRanges;
  private final NavigableMap<ExtentGroup, GroupState> groups = new TreeMap<>();
  private final List<PendingWrite> pendingWrites = new ArrayList<>();
  private Optional<String> writeFailure = Optional.empty();
  private long writeFailureNanos;

  /** Only the disk loop uses its content. */
  private @Nullable ByteBuffer uncachedBuffer;

  private boolean isCollecting;
  private boolean isCollectionDue;

  ExtentStore(
      DiskLoop diskLoop,
      ExtentDirectory directory,
      List<ExtentGroup> storedGroups,
      Function<SegmentId, IndexRange> neededRanges) {
    this.diskLoop = diskLoop;
    this.directory = directory;
    this.neededRanges = neededRanges;
    storedGroups.forEach(group -> groups.put(group, new GroupState()));
  }

  /** Returns the size of the extents, which are measured in the background after a start. */
  long sumBytes() {
    return groups.values().stream().mapToLong(state -> state.byteCount).sum();
  }

  void visitBytes(ObjLongConsumer<LogId> visitor) {
    groups.forEach((group, state) -> visitor.accept(group.segment().log(), state.byteCount));
  }

  List<ExtentGroup> listGroups() {
    return List.copyOf(groups.keySet());
  }

  /** Returns false if no extent holds the entry. */
  boolean mayHaveShard(SegmentId segment, long index) {
    return groups.containsKey(ExtentGroup.ofEntry(segment, index));
  }

  Optional<String> findWriteFailure() {
    return writeFailure.filter(
        unused -> diskLoop.mainLoop().nowNanos() - writeFailureNanos < FAILURE_REPORT_NANOS);
  }

  /**
   * Stores shards of one extent, and reports whether they became durable.
   *
   * @param reservedBytes returns the bytes that must remain free, given those that are free now
   */
  void writeShards(
      SegmentId segment,
      NavigableMap<Long, Shard> shards,
      LongUnaryOperator reservedBytes,
      Consumer<Boolean> callback) {
    writeShards(segment, shards, /* isCached= */ true, reservedBytes, callback);
  }

  /** Unless {@code isCached}, the shards bypass the page cache. */
  void writeShards(
      SegmentId segment,
      NavigableMap<Long, Shard> shards,
      boolean isCached,
      LongUnaryOperator reservedBytes,
      Consumer<Boolean> callback) {
    ByteBuffer buffer = isCached ? null : getUncachedBuffer();
    ExtentGroup group = ExtentGroup.ofEntry(segment, shards.firstKey());
    PendingWrite write = new PendingWrite(segment, shards.keySet());
    pendingWrites.add(write);
    diskLoop.submit(
        () ->
            directory.writeShards(
                segment,
                shards,
                reservedBytes.applyAsLong(directory.disk().getFreeBytes()),
                buffer),
        growth -> {
          pendingWrites.remove(write);
          GroupState state = groups.computeIfAbsent(group, unused -> new GroupState());
          state.byteCount += growth;
          if (state.collectedRange == null || !state.collectedRange.contains(shards.firstKey())) {
            state.collectedRange = null;
            scheduleCollection();
          }
          writeFailure = Optional.empty();
          callback.accept(true);
        },
        failure -> {
          pendingWrites.remove(write);
          writeFailure =
              Optional.of(
                  "cannot store repaired shards, old ones or state: " + failure.getMessage());
          writeFailureNanos = diskLoop.mainLoop().nowNanos();
          callback.accept(false);
        });
  }

  boolean isWritePending(SegmentId segment, long entryIndex) {
    return pendingWrites.stream()
        .anyMatch(
            write -> write.segment().equals(segment) && write.entryIndexes().contains(entryIndex));
  }

  /** Deletes the extents that are no longer needed, after a delay that combines calls. */
  void scheduleCollection() {
    isCollectionDue = !groups.isEmpty();
    if (isCollectionDue && !isCollecting) {
      isCollecting = true;
      diskLoop
          .mainLoop()
          .schedule(
              COLLECTION_DELAY_NANOS,
              () -> {
                isCollectionDue = false;
                collectGroups(groups);
              });
    }
  }

  private ByteBuffer getUncachedBuffer() {
    if (uncachedBuffer == null) {
      uncachedBuffer =
          ByteBuffer.allocateDirect(UNCACHED_BUFFER_BYTES + DiskFile.PAGE_BYTES)
              .alignedSlice(DiskFile.PAGE_BYTES);
    }
    return uncachedBuffer;
  }

  // Each step gets the needed range anew, because a server may become a member again meanwhile.
  private void collectGroups(Map<ExtentGroup, GroupState> remaining) {
    for (Map.Entry<ExtentGroup, GroupState> entry : remaining.entrySet()) {
      IndexRange needed =
          neededRanges.apply(entry.getKey().segment()).intersectWith(entry.getKey().getRange());
      if (!needed.equals(entry.getValue().collectedRange)) {
        collectGroup(entry.getKey(), entry.getValue(), needed);
        return;
      }
    }
    isCollecting = false;
    if (isCollectionDue) {
      scheduleCollection();
    }
  }

  private void collectGroup(ExtentGroup group, GroupState state, IndexRange needed) {
    diskLoop.submit(
        () -> directory.deleteExtents(group, needed, MAX_DELETIONS_PER_STEP),
        usage -> {
          state.byteCount = usage.byteCount();
          state.collectedRange = usage.hasGarbage() ? null : needed;
          if (usage.isEmpty()) {
            groups.remove(group);
          }
          collectGroups(groups.tailMap(group, true));
        },
        failure -> {
          isCollectionDue = true;
          collectGroups(groups.tailMap(group, false));
        });
  }
}
