package dev.gtflow.client.backup;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.backup.BackupMessages.LogPin;
import dev.gtflow.protocol.backup.JobCut;
import dev.gtflow.protocol.backup.LogRange;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.route.JobRoutes;
import dev.gtflow.protocol.route.RouteRequest;
import dev.gtflow.protocol.route.RouteVersion;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.WireFormat;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** One backup: it takes a cut, copies its logs while it pins them, and writes the manifest. */
final class JobBackup {
  private static final Duration PIN_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PIN_REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_CUT_COUNT = 20;

  private final Transfer transfer;
  private final long jobId;
  private final long pinId;
  private final Map<LogId, NavigableMap<Long, BackupManifest.Chunk>> storedChunks = new HashMap<>();

  /** For each log that is not copied yet, the first entry that is still needed. */
  private final Map<LogId, LongSupplier> pinnedLogs = new LinkedHashMap<>();

  private Cancellable pinTimer = Cancellable.NONE;
  private int cutCount;
  private long copiedBytes;

  JobBackup(Transfer transfer, long jobId, long pinId) {
    this.transfer = transfer;
    this.jobId = jobId;
    this.pinId = pinId;
  }

  /**
   * A new owner may trim before it gets the pin, and another command may change the repository. The
   * next cut then reuses what was copied.
   */
  CompletableFuture<BackupClient.Result> start() {
    cutCount++;
    return transfer
        .callRepository(BackupRepository::computeNextSequence)
        .thenCompose(
            sequence ->
                transfer
                    .callAnyServer(
                        Transfer.REQUEST_TIMEOUT,
                        new BackupMessages.CutJob(jobId, pinId),
                        JobCut.class)
                    .thenCompose(cut -> copyWhilePinned(cut, sequence)))
        .exceptionallyCompose(
            failure ->
                cutCount < MAX_CUT_COUNT
                        && Set.of(BackupMessages.LOG_DELETED, AdminErrors.CONCURRENT_CHANGE)
                            .contains(RequestException.from(failure).getCode())
                    ? start()
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<BackupClient.Result> copyWhilePinned(JobCut cut, long sequence) {
    cut.logs().forEach(range -> pinnedLogs.put(range.log(), range::firstIndex));
    schedulePins();
    CompletableFuture<BackupClient.Result> result = copyCut(cut, sequence);
    return result
        .handle((value, failure) -> true)
        .thenCompose(
            ended -> {
              pinTimer.cancel();
              pinnedLogs.clear();
              return sendPins();
            })
        .thenCompose(unpinned -> result);
  }

  private CompletableFuture<BackupClient.Result> copyCut(JobCut cut, long sequence) {
    return transfer
        .callRepository(
            repository -> {
              // Only the number that was next at the instant of the cut orders it among the others.
              if (repository.computeNextSequence() != sequence) {
                throw createOverlapError();
              }
              Optional<BackupManifest> latest = repository.findLatestIntactManifest();
              if (latest.isPresent() && !repository.listCompetingIds(latest.get(), cut).isEmpty()) {
                throw new RequestException(
                    AdminErrors.INVALID_REQUEST,
                    "two jobs have written to the location at the time of backup %s; give each job its own location"
                        .formatted(latest.get().id()));
              }
              return latest;
            })
        .thenCompose(latest -> copyCutAfter(latest, cut, sequence));
  }

  private CompletableFuture<BackupClient.Result> copyCutAfter(
      Optional<BackupManifest> latest, JobCut cut, long sequence) {
    List<LogRange> ranges =
        cut.logs().stream().sorted(Comparator.comparingInt(JobBackup::computeCopyOrder)).toList();
    return latest
        .map(manifest -> continueAfter(manifest, cut))
        .orElseGet(() -> CompletableFuture.completedFuture(null))
        .thenCompose(unused -> transfer.callRepository(BackupRepository::findUsableChunks))
        .thenAccept(
            isUsable ->
                storedChunks
                    .values()
                    .forEach(chunks -> chunks.values().removeIf(isUsable.negate())))
        .thenCompose(unused -> transfer.copyLogs(ranges, this::copyLog))
        .thenCompose(
            copied -> {
              Map<LogId, List<BackupManifest.Chunk>> chunksByLog = new TreeMap<>();
              ranges.forEach(
                  range ->
                      chunksByLog.put(range.log(), List.copyOf(getChunks(range.log()).values())));
              return transfer.callRepository(
                  repository ->
                      repository.writeManifest(pinId, sequence, latest, cut, chunksByLog));
            })
        .thenApply(
            manifest -> {
              if (manifest.isEmpty()) {
                // The next cut reuses the chunks of the backup that the deletion has kept.
                storedChunks.clear();
                throw createOverlapError();
              }
              return new BackupClient.Result(manifest.get(), copiedBytes);
            });
  }

  private static RequestException createOverlapError() {
    return new RequestException(
        AdminErrors.CONCURRENT_CHANGE,
        "other commands keep changing the backup location; try again when they have ended");
  }

  /**
   * Fails unless the job has all that {@code latest} holds, since a restore and a deletion prefer
   * the new backup. A clone, or a new job of the same name, does not replace the original.
   */
  private CompletableFuture<Void> continueAfter(BackupManifest latest, JobCut cut) {
    JobInfo owner = latest.cut().job();
    if (latest.cut().clusterId() == cut.clusterId() && owner.id() == jobId) {
      latest.chunksByLog().forEach(this::addReusableChunks);
      return CompletableFuture.completedFuture(null);
    }
    return transfer
        .callAnyServer(
            Transfer.REQUEST_TIMEOUT,
            new RouteRequest(cut.job().name(), RouteVersion.NONE, 0),
            RouteRequest.Response.class)
        .thenAccept(
            response -> {
              JobRoutes routes =
                  response
                      .routes()
                      .filter(found -> found.version().jobId() == jobId)
                      .orElseThrow(
                          () ->
                              new RequestException(
                                  AdminErrors.CONCURRENT_CHANGE,
                                  "a server does not know the job; try again"));
              boolean isSuccessor =
                  owner.name().equals(cut.job().name())
                      && WireFormat.of(JobEndpoints.class)
                          .decode(routes.endpoints(), FormatLevel.CURRENT)
                          .origins()
                          .stream()
                          .anyMatch(origin -> origin.backupId().equals(latest.id()));
              if (!isSuccessor) {
                throw new RequestException(
                    AdminErrors.INVALID_REQUEST,
                    "the location holds the backups of job \"%s\", and this job was not restored under that name from the latest one, %s; give each job its own location"
                        .formatted(owner.name(), latest.id()));
              }
            });
  }

  private void addReusableChunks(LogId log, List<BackupManifest.Chunk> chunks) {
    if (!storedChunks.containsKey(log)) {
      chunks.forEach(chunk -> getChunks(log).put(chunk.firstIndex(), chunk));
    }
  }

  /**
   * A pinned checkpoint log grows and lengthens a failover, so those are copied first. Merges
   * rewrite the logs of runs far faster than a sink grows, and a short log is soon released.
   */
  private static int computeCopyOrder(LogRange range) {
    return switch (range.log().kind()) {
      case CHECKPOINT -> -1;
      case STATE -> (int) Math.min(Integer.MAX_VALUE - 1, range.endIndex() - range.firstIndex());
      case OUTPUT -> Integer.MAX_VALUE;
    };
  }

  private CompletableFuture<?> copyLog(LogRange range, CopyScheduler.Permit permit) {
    LogBackup backup =
        new LogBackup(
            transfer,
            pinId,
            range,
            permit,
            getChunks(range.log()),
            byteCount -> copiedBytes += byteCount);
    pinnedLogs.put(range.log(), backup::getNextIndex);
    return backup.start().thenRun(() -> pinnedLogs.remove(range.log()));
  }

  private NavigableMap<Long, BackupManifest.Chunk> getChunks(LogId log) {
    return storedChunks.computeIfAbsent(log, unused -> new TreeMap<>());
  }

  private void schedulePins() {
    pinTimer =
        transfer.loop.schedule(
            PIN_INTERVAL.toNanos(),
            () -> {
              sendPins();
              schedulePins();
            });
  }

  /** A lost pin costs at most another cut, and a lost unpin expires. */
  private CompletableFuture<?> sendPins() {
    return transfer
        .callAnyServer(
            PIN_REQUEST_TIMEOUT,
            new BackupMessages.PinLogs(
                jobId,
                pinId,
                pinnedLogs.entrySet().stream()
                    .map(pin -> new LogPin(pin.getKey(), pin.getValue().getAsLong()))
                    .toList()),
            BackupMessages.Done.class)
        .handle((done, failure) -> true);
  }
}
