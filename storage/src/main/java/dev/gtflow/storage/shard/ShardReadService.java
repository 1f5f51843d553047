package dev.gtflow.storage.shard;

import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.storage.journal.ExtentRangeReader;
import dev.gtflow.storage.journal.Journal;
import dev.gtflow.storage.journal.Shard;
import dev.gtflow.storage.journal.ShardRange;
import dev.gtflow.storage.shard.ShardMessages.ListShards;
import dev.gtflow.storage.shard.ShardMessages.ReadShardRanges;
import dev.gtflow.storage.shard.ShardMessages.ReadShards;
import dev.gtflow.storage.shard.ShardMessages.ShardRanges;
import dev.gtflow.storage.shard.ShardMessages.ShardsReply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Serves reads and listings of shards, and bounds those that wait for the disk. Main loop only. */
final class ShardReadService {
  private static final int MAX_READ_BYTES = 4 << 20;
  private static final int MAX_PENDING_READ_COUNT = 1024;
  private static final long READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final EventLoop loop;
  private final LogCatalog catalog;
  private final Function<SegmentId, Journal> journals;
  private final ExtentRangeReader rangeReader;
  private int pendingReadCount;
  private long readProgressNanos;

  ShardReadService(
      EventLoop loop,
      LogCatalog catalog,
      Function<SegmentId, Journal> journals,
      ExtentRangeReader rangeReader) {
    this.rangeReader = rangeReader;
    this.loop = loop;
    this.catalog = catalog;
    this.journals = journals;
  }

  void registerHandlers(Messenger messenger) {
    messenger.serve(ReadShards.class, Permission.NODE, (peer, request) -> readShards(request));
    messenger.serve(
        ReadShardRanges.class, Permission.NODE, (peer, request) -> readRanges(request.ranges()));
    messenger.serve(ListShards.class, Permission.NODE, (peer, request) -> listShards(request));
  }

  private CompletableFuture<ShardsReply> readShards(ReadShards request) {
    admitRead();
    int maxBytes = Math.max(1, Math.min(request.maxBytes(), MAX_READ_BYTES));
    return journals
        .apply(request.segment())
        .readShards(request.segment(), request.fromIndex(), request.endIndex(), maxBytes)
        .thenApply(
            shards -> {
              endRead();
              return new ShardsReply(shards);
            });
  }

  private CompletableFuture<ShardsReply> readRanges(List<ShardRange> ranges) {
    CompletableFuture<ShardsReply> result = new CompletableFuture<>();
    Shard[] shards = new Shard[ranges.size()];
    AtomicInteger missingCount = new AtomicInteger(shards.length);
    rangeReader.readRanges(
        ranges,
        (shard, index) -> {
          shards[index] = shard;
          if (missingCount.decrementAndGet() == 0) {
            result.complete(new ShardsReply(List.of(shards)));
          }
        });
    return result;
  }

  private CompletableFuture<ShardRanges> listShards(ListShards request) {
    SegmentId segment = request.segment();
    if (catalog.getSegmentList(segment.log()).version() < request.listVersion()) {
      throw new RequestException(
          RequestException.UNAVAILABLE,
          "version " + request.listVersion() + " of the segment list has not arrived yet");
    }
    admitRead();
    CompletableFuture<ShardRanges> result = new CompletableFuture<>();
    journals
        .apply(segment)
        .listShards(
            segment,
            request.shardIndex(),
            request.range(),
            indexes -> {
              endRead();
              result.complete(new ShardRanges(indexes.toBounds()));
            });
    return result;
  }

  private void admitRead() {
    if (pendingReadCount == 0) {
      readProgressNanos = loop.nowNanos();
    } else if (pendingReadCount >= MAX_PENDING_READ_COUNT
        || loop.nowNanos() - readProgressNanos > READ_TIMEOUT_NANOS) {
      throw new RequestException(
          RequestException.UNAVAILABLE, pendingReadCount + " reads are waiting for the disk");
    }
    pendingReadCount++;
  }

  private void endRead() {
    pendingReadCount--;
    readProgressNanos = loop.nowNanos();
  }
}
