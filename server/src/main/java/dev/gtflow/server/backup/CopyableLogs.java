package dev.gtflow.server.backup;

import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.backup.BackupMessages.LogPin;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.storage.Log;
import dev.gtflow.storage.LogService;
import dev.gtflow.storage.RangeReader;
import dev.gtflow.storage.log.StripedLogService;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The log service of a node's tasks. It lets backups find and pin the open logs. Main loop only.
 */
public final class CopyableLogs implements LogService {
  private record Pin(Map<LogId, Long> firstIndexes, Cancellable expiry) {}

  private final EventLoop loop;
  private final StripedLogService service;
  private final Map<LogId, CopyableLog> openLogs = new LinkedHashMap<>();
  private final Map<Long, Pin> pinsById = new HashMap<>();

  public CopyableLogs(EventLoop loop, StripedLogService service) {
    this.loop = loop;
    this.service = service;
  }

  @Override
  public CompletableFuture<Log> open(LogId id, long epoch, Runnable onFenced) {
    return openAt(id, epoch, 0, onFenced);
  }

  @Override
  public RangeReader getRangeReader() {
    return service.getRangeReader();
  }

  @Override
  public boolean exists(LogId id) {
    return service.exists(id);
  }

  @Override
  public int getMaxStripeWidth() {
    return service.getMaxStripeWidth();
  }

  @Override
  public long getCommitLatencyNanos() {
    return service.getCommitLatencyNanos();
  }

  @Override
  public Optional<String> findStallCause(LogId id) {
    return service.findStallCause(id);
  }

  /** Like {@link #open}; a log that does not exist yet starts at {@code firstIndex}. */
  CompletableFuture<Log> openAt(LogId id, long epoch, long firstIndex, Runnable onFenced) {
    Runnable handleFencing =
        () -> {
          findLog(id).filter(log -> log.getEpoch() == epoch).ifPresent(CopyableLog::close);
          onFenced.run();
        };
    return service
        .openAt(id, epoch, firstIndex, handleFencing)
        .thenApply(
            opened -> {
              CopyableLog log =
                  new CopyableLog(
                      opened,
                      epoch,
                      () -> getPinnedIndex(id),
                      closed -> openLogs.remove(id, closed));
              openLogs.put(id, log);
              return log;
            });
  }

  /** Fails transiently unless the log is open on this node. */
  CopyableLog getLog(LogId id) {
    return findLog(id)
        .orElseThrow(() -> Retries.createUnavailable("log " + id + " is not open on this node"));
  }

  /** Replaces the logs that {@code pinId} keeps from being trimmed. */
  void pinLogs(long pinId, List<LogPin> pins) {
    Pin previous = pinsById.remove(pinId);
    if (!pins.isEmpty()) {
      Cancellable expiry =
          loop.schedule(BackupMessages.PIN_TIMEOUT.toNanos(), () -> pinLogs(pinId, List.of()));
      Map<LogId, Long> firstIndexes = new LinkedHashMap<>();
      // A checkpoint log may start only at a snapshot pass, and a sink's only at a block.
      pins.forEach(
          pin ->
              firstIndexes.put(
                  pin.log(), pin.log().kind() == LogId.Kind.STATE ? pin.firstIndex() : 0));
      pinsById.put(pinId, new Pin(firstIndexes, expiry));
    }
    if (previous != null) {
      previous.expiry().cancel();
      previous
          .firstIndexes()
          .keySet()
          .forEach(id -> findLog(id).ifPresent(CopyableLog::trimUnpinnedEntries));
    }
  }

  /** Returns the jobs of which a backup pins logs on this node. */
  public List<Long> listPinnedJobIds() {
    return pinsById.values().stream()
        .flatMap(pin -> pin.firstIndexes().keySet().stream())
        .map(log -> log.task().jobId())
        .distinct()
        .sorted()
        .toList();
  }

  private Optional<CopyableLog> findLog(LogId id) {
    return Optional.ofNullable(openLogs.get(id));
  }

  @Override
  public boolean isPinned(LogId id) {
    return getPinnedIndex(id) < Long.MAX_VALUE;
  }

  private long getPinnedIndex(LogId id) {
    long index = Long.MAX_VALUE;
    for (Pin pin : pinsById.values()) {
      index = Math.min(index, pin.firstIndexes().getOrDefault(id, Long.MAX_VALUE));
    }
    return index;
  }
}
