package dev.gtflow.storage.journal;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One journal file's live shards, in the order of their writes, and how much of it they fill. */
final class FileUsage {
  final long id;
  long length;
  int batchCount;
  int addedShardCount;
  long manifestBytes;
  private long liveBytes;
  private int liveShardCount;
  private @Nullable IndexedShard first;
  private @Nullable IndexedShard last;

  FileUsage(long id) {
    this.id = id;
  }

  boolean hasLiveShards() {
    return liveShardCount > 0;
  }

  long getLiveBytes() {
    return liveBytes;
  }

  // Every file needs a manifest, and a batch after its shards, so a copy of a file that has only
  // those and live shards would be no smaller.
  long getGarbageBytes() {
    boolean isMinimal = batchCount <= 2 && liveShardCount == addedShardCount;
    return isMinimal ? 0 : length - manifestBytes - liveBytes;
  }

  Stream<StoredShard> streamLiveShards() {
    return Stream.iterate(first, Objects::nonNull, shard -> shard.next)
        .map(IndexedShard::toStoredShard);
  }

  void addShard(IndexedShard shard) {
    shard.previous = last;
    if (last == null) {
      first = shard;
    } else {
      last.next = shard;
    }
    last = shard;
    liveBytes += shard.storedBytes;
    liveShardCount++;
  }

  void removeShard(IndexedShard shard) {
    if (shard.previous == null) {
      first = shard.next;
    } else {
      shard.previous.next = shard.next;
    }
    if (shard.next == null) {
      last = shard.previous;
    } else {
      shard.next.previous = shard.previous;
    }
    // A dead shard in the old generation would keep its young neighbors alive.
    shard.previous = null;
    shard.next = null;
    liveBytes -= shard.storedBytes;
    liveShardCount--;
  }
}
