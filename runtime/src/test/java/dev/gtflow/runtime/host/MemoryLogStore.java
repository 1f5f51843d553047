package dev.gtflow.runtime.host;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.EntryRange;
import dev.gtflow.storage.Log;
import dev.gtflow.storage.LogService;
import dev.gtflow.storage.RangeReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Fenced logs that never fail and cost no frames, so that a test sees only channel traffic. */
public final class MemoryLogStore {
  private static final long LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private final Map<LogId, Content> logs = new TreeMap<>();

  private long appendResponseNanos = LATENCY_NANOS;
  private CompletableFuture<Void> quorum = CompletableFuture.completedFuture(null);

  private static final class Content {
    final NavigableMap<Long, Bytes> entries = new TreeMap<>();
    long epoch;
    long readEntryCount;
    long firstIndex;
    long endIndex;
  }

  /** Returns how many entries the tasks of a group have appended. */
  long countEntries(int groupId) {
    return logs.entrySet().stream()
        .filter(log -> log.getKey().task().groupId() == groupId)
        .mapToLong(log -> log.getValue().endIndex)
        .sum();
  }

  /** Returns how many entries of the task's checkpoint log have been read. */
  long countReadEntries(TaskId task) {
    return Objects.requireNonNull(logs.get(new LogId(task, LogId.Kind.CHECKPOINT))).readEntryCount;
  }

  /** Sets the time between an entry becoming durable and its owner learning of that. */
  public void setAppendResponseNanos(long delayNanos) {
    appendResponseNanos = delayNanos;
  }

  /** Makes each confirmation of ownership a dependent of {@code release}. */
  public void blockConfirmations(CompletableFuture<Void> release) {
    quorum = release;
  }

  public void eraseLog(TaskId task) {
    logs.remove(new LogId(task, LogId.Kind.CHECKPOINT));
  }

  public LogService createService(EventLoop loop) {
    return new LogService() {
      @Override
      public CompletableFuture<Log> open(LogId id, long epoch, Runnable onFenced) {
        Content content = logs.computeIfAbsent(id, ignored -> new Content());
        content.epoch = Math.max(content.epoch, epoch);
        OpenLog log = new OpenLog(loop, content, epoch, onFenced);
        return log.runIfOwner(() -> log);
      }

      @Override
      public RangeReader getRangeReader() {
        return (ranges, isVerified, isCancelled, callback) ->
            loop.schedule(
                LATENCY_NANOS,
                () -> {
                  List<Bytes> results =
                      ranges.stream().flatMap(range -> findRange(range).stream()).toList();
                  if (results.size() == ranges.size()) {
                    callback.accept(results);
                  }
                });
      }

      @Override
      public boolean exists(LogId id) {
        return logs.containsKey(id);
      }

      @Override
      public int getMaxStripeWidth() {
        return 3;
      }

      @Override
      public Optional<String> findStallCause(LogId id) {
        return Optional.empty();
      }
    };
  }

  /** Returns the entries of a log that are durable and not trimmed, by index. */
  public NavigableMap<Long, Bytes> getEntries(LogId id) {
    return Collections.unmodifiableNavigableMap(logs.getOrDefault(id, new Content()).entries);
  }

  private Optional<Bytes> findRange(EntryRange range) {
    return Optional.ofNullable(logs.get(range.log()))
        .map(content -> content.entries.get(range.index()))
        .map(entry -> entry.slice(range.offset(), range.length()));
  }

  private final class OpenLog implements Log {
    private final EventLoop loop;
    private final Content content;
    private final long epoch;
    private final Runnable onFenced;
    private long firstIndex;
    private long endIndex;

    OpenLog(EventLoop loop, Content content, long epoch, Runnable onFenced) {
      this.loop = loop;
      this.content = content;
      this.epoch = epoch;
      this.onFenced = onFenced;
      firstIndex = content.firstIndex;
      endIndex = content.endIndex;
    }

    @Override
    public long getFirstIndex() {
      return firstIndex;
    }

    @Override
    public long getDurableIndex() {
      return content.endIndex;
    }

    @Override
    public long getEndIndex() {
      return endIndex;
    }

    @Override
    public CompletableFuture<Void> append(Bytes entry) {
      endIndex++;
      return runIfOwner(
              () -> {
                content.entries.put(content.endIndex, entry);
                return content.endIndex++;
              },
              appendResponseNanos)
          .thenRun(() -> {});
    }

    @Override
    public CompletableFuture<List<Bytes>> read(long fromIndex, int maxBytes) {
      return runIfOwner(
          () -> {
            List<Bytes> entries = new ArrayList<>();
            long endIndex = fromIndex < content.firstIndex ? fromIndex : fromIndex + 50;
            long byteCount = 0;
            for (Bytes entry : content.entries.subMap(fromIndex, endIndex).values()) {
              entries.add(entry);
              byteCount += entry.length();
              if (byteCount >= maxBytes) {
                break;
              }
            }
            content.readEntryCount += entries.size();
            return entries;
          });
    }

    @Override
    public void trim(long index) {
      firstIndex = index;
      if (content.epoch == epoch) {
        content.firstIndex = index;
        content.entries.headMap(index).clear();
      }
    }

    @Override
    public CompletableFuture<Void> confirmOwnership() {
      return quorum.thenCompose(unused -> runIfOwner(() -> epoch)).thenRun(() -> {});
    }

    @Override
    public Optional<String> findStallCause() {
      return Optional.empty();
    }

    @Override
    public void close() {}

    /** The owner can fail after an operation has taken effect and before it learns the result. */
    private <R> CompletableFuture<R> runIfOwner(Supplier<R> operation) {
      return runIfOwner(operation, LATENCY_NANOS);
    }

    private <R> CompletableFuture<R> runIfOwner(Supplier<R> operation, long responseNanos) {
      CompletableFuture<R> result = new CompletableFuture<>();
      loop.schedule(
          LATENCY_NANOS,
          () -> {
            if (content.epoch == epoch) {
              R value = operation.get();
              loop.schedule(responseNanos, () -> result.complete(value));
            } else {
              onFenced.run();
            }
          });
      return result;
    }
  }
}
