package dev.gtflow.server.backup;

import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.storage.Log;
import dev.gtflow.storage.LogService;
import dev.gtflow.storage.RangeReader;
import dev.gtflow.storage.log.StripedLogService;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The log service of a node's tasks. It lets backups find and pin the open logs. Main loop only.
 */
public final class CopyableLogs implements LogService {
  private record Pin(Set<LogId> logs, Cancellable expiry) {}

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
                      opened, epoch, () -> isPinned(id), closed -> openLogs.remove(id, closed));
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
  void pinLogs(long pinId, List<LogId> logs) {
    Pin previous = pinsById.remove(pinId);
    if (!logs.isEmpty()) {
      Cancellable expiry =
          loop.schedule(BackupMessages.PIN_TIMEOUT.toNanos(), () -> pinLogs(pinId, List.of()));
      pinsById.put(pinId, new Pin(new LinkedHashSet<>(logs), expiry));
    }
    if (previous != null) {
      previous.expiry().cancel();
      previous.logs().forEach(id -> findLog(id).ifPresent(CopyableLog::trimUnlessPinned));
    }
  }

  private Optional<CopyableLog> findLog(LogId id) {
    return Optional.ofNullable(openLogs.get(id));
  }

  @Override
  public boolean isPinned(LogId id) {
    return !pinsById.isEmpty()
        && pinsById.values().stream().anyMatch(pin -> pin.logs().contains(id));
  }
}
