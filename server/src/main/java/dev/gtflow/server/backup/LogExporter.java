package dev.gtflow.server.backup;

import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.backup.BackupMessages.LogPin;
import dev.gtflow.protocol.backup.LogRange;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.node.NodeServices;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** An owner's side of a backup: it holds, pins and reads this node's logs. Main loop only. */
final class LogExporter {
  private static final int READ_BYTES = 2 << 20;

  /**
   * Returns the logs' durable ranges, and holds their other appends for at most {@code holdNanos}.
   */
  @MessageType(id = 607)
  record HoldLogs(long pinId, List<TaskId> tasks, long holdNanos) implements Message {}

  record HeldLogs(long holdId, List<LogRange> ranges) {}

  /** Ends a hold. Success means that it had not expired, and that its ranges are final. */
  @MessageType(id = 608, urgent = true)
  record ReleaseLogs(long holdId) implements Message {}

  /** This node's part of {@link BackupMessages.PinLogs}. */
  @MessageType(id = 609)
  record PinLocalLogs(long pinId, List<LogPin> pins) implements Message {}

  private record Hold(List<CopyableLog> logs, List<Cancellable> releases) {}

  private final NodeServices services;
  private final LogCatalog catalog;
  private final CopyableLogs logs;
  private final RandomGenerator random;
  private final Map<Long, Hold> holdsById = new HashMap<>();

  LogExporter(NodeServices services, LogCatalog catalog, CopyableLogs logs) {
    this.services = services;
    this.catalog = catalog;
    this.logs = logs;
    random = services.environment().createRandom();
  }

  void start() {
    Messenger messenger = services.messenger();
    messenger.serve(
        HoldLogs.class,
        Permission.NODE,
        (peer, request) -> CompletableFuture.completedFuture(holdLogs(request)));
    messenger.serve(ReleaseLogs.class, Permission.NODE, (peer, request) -> releaseLogs(request));
    messenger.subscribe(
        PinLocalLogs.class,
        Permission.NODE,
        (peer, request) -> logs.pinLogs(request.pinId(), request.pins()));
    messenger.serve(
        BackupMessages.ReadLog.class,
        Permission.ADMIN,
        (peer, request) -> readEntries(request.range()));
  }

  private HeldLogs holdLogs(HoldLogs request) {
    List<LogId> ids = listLogs(request.tasks());
    List<CopyableLog> openLogs = ids.stream().map(logs::getLog).toList();
    logs.pinLogs(request.pinId(), ids.stream().map(id -> new LogPin(id, 0)).toList());
    long holdId = random.nextLong();
    holdsById.put(
        holdId, new Hold(openLogs, openLogs.stream().map(CopyableLog::holdAppends).toList()));
    services.getMainLoop().schedule(request.holdNanos(), () -> endHold(holdId));
    return new HeldLogs(
        holdId,
        ids.stream()
            .map(
                id ->
                    new LogRange(
                        id, logs.getLog(id).getFirstIndex(), logs.getLog(id).getDurableIndex()))
            .toList());
  }

  /** No checkpoint of the cut refers to a log that the catalog lacks. */
  private List<LogId> listLogs(List<TaskId> tasks) {
    Set<TaskId> taskSet = new HashSet<>(tasks);
    return Stream.concat(
            tasks.stream().map(task -> new LogId(task, LogId.Kind.CHECKPOINT)),
            catalog.getSegmentLists().keySet().stream().filter(id -> taskSet.contains(id.task())))
        .distinct()
        .toList();
  }

  /** A superseded owner's ranges would lack what its successor has released. */
  private CompletableFuture<BackupMessages.Done> releaseLogs(ReleaseLogs request) {
    Hold hold =
        endHold(request.holdId())
            .orElseThrow(
                () ->
                    Retries.createUnavailable(
                        "a node did not answer in time for a consistent cut"));
    return CompletableFuture.allOf(
            hold.logs().stream()
                .map(CopyableLog::confirmOwnership)
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> new BackupMessages.Done());
  }

  private Optional<Hold> endHold(long holdId) {
    Optional<Hold> hold = Optional.ofNullable(holdsById.remove(holdId));
    hold.ifPresent(ended -> ended.releases().forEach(Cancellable::cancel));
    return hold;
  }

  /** Durable entries never change, so any epoch that has them may answer. */
  private CompletableFuture<BackupMessages.Entries> readEntries(LogRange range) {
    CopyableLog log = logs.getLog(range.log());
    if (range.firstIndex() >= log.getDurableIndex()) {
      throw Retries.createUnavailable(
          "epoch %d of log %s has no entry %d"
              .formatted(log.getEpoch(), range.log(), range.firstIndex()));
    }
    return log.read(range.firstIndex(), READ_BYTES)
        .thenApply(
            entries -> {
              if (entries.isEmpty()) {
                throw new RequestException(
                    BackupMessages.LOG_DELETED,
                    "entry " + range.firstIndex() + " of log " + range.log() + " was trimmed");
              }
              return new BackupMessages.Entries(
                  entries.stream().limit(range.endIndex() - range.firstIndex()).toList());
            });
  }
}
