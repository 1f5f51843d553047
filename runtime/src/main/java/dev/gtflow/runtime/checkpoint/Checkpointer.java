package dev.gtflow.runtime.checkpoint;

import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Appends a task's checkpoints to its log. The task keeps processing while several are in flight;
 * what each one releases happens when it and all earlier ones are durable.
 */
public final class Checkpointer implements Committer {
  private static final int MAX_IN_FLIGHT_COUNT = 4;
  private static final long MAX_IN_FLIGHT_BYTES = 32 << 20;

  private final TaskLog log;
  private final Map<String, CheckpointParticipant> participants;
  private final Counter checkpointCounter;
  private final Counter byteCounter;
  private final Counter snapshotCounter;
  private final Counter restoredEntryCounter;
  private final SnapshotPolicy snapshotPolicy;
  private final int maxEntryBytes;

  private boolean isSnapshotRequested;
  private boolean isInSnapshotPass;
  private boolean areSnapshotsDisabled;

  /** Completes when the next pass to begin is durable; {@link #currentPass} is the one before. */
  private CompletableFuture<Void> nextPass = new CompletableFuture<>();

  private CompletableFuture<Void> currentPass = new CompletableFuture<>();

  /** Stays true if a participant has failed after others wrote sections that the log lacks. */
  private boolean hasUnloggedSections;

  private long snapshotStartIndex;
  private int inFlightCount;
  private long inFlightBytes;

  /**
   * Creates a checkpointer, which must {@link #restore} before it commits.
   *
   * @param participants by section name, in a deterministic order
   */
  public Checkpointer(
      TaskLog log,
      Map<String, CheckpointParticipant> participants,
      CheckpointLimits limits,
      Metrics metrics,
      String... labels) {
    this.log = log;
    snapshotPolicy = new SnapshotPolicy(limits.minDeltaBytes());
    maxEntryBytes = limits.maxEntryBytes();
    this.participants = participants;
    checkpointCounter = metrics.counter("gtflow_checkpoints_total", "Durable checkpoints.", labels);
    byteCounter =
        metrics.counter("gtflow_checkpoint_bytes_total", "Size of durable checkpoints.", labels);
    snapshotCounter =
        metrics.counter("gtflow_snapshots_total", "Complete snapshot passes.", labels);
    restoredEntryCounter =
        metrics.counter(
            "gtflow_restored_entries_total", "Log entries that takeovers had to read.", labels);
  }

  /**
   * Completes {@code replay} from the log. The future fails if a participant rejects its section.
   */
  public CompletableFuture<Void> restore(CheckpointReplay replay) {
    restoredEntryCounter.add(
        log.getEndIndex() - Math.max(replay.getNextIndex(), log.getFirstIndex()));
    return replay
        .replaySource(log)
        .thenRun(() -> snapshotPolicy.copyCosts(replay.getReplayedCosts()));
  }

  /** Makes a snapshot pass a change to commit, and completes when a new one is durable. */
  public CompletableFuture<Void> requestSnapshot() {

    isSnapshotRequested = true;
    return nextPass;
  }

  /** Keeps every section that the log has, also those of participants that are removed. */
  public void disableSnapshots() {
    areSnapshotsDisabled = true;
    isSnapshotRequested = false;
    isInSnapshotPass = false;
  }

  /** Writes one whole snapshot pass, which supersedes all that the log holds. */
  public CompletableFuture<Void> writeSnapshot() {
    requestSnapshot();
    // A trim becomes durable only with the next append, so a log with earlier entries needs one
    // more. Otherwise a restore would convert an earlier release's partial import in those entries,
    // and ignore this snapshot.
    return log.getFirstIndex() == log.getEndIndex()
        ? finishSnapshotPass()
        : finishSnapshotPass().thenCompose(passed -> finishSnapshotPass());
  }

  private CompletableFuture<Void> finishSnapshotPass() {
    return commit()
        .thenCompose(
            committed ->
                isInSnapshotPass ? finishSnapshotPass() : CompletableFuture.completedFuture(null));
  }

  @Override
  public boolean hasChanges() {
    for (CheckpointParticipant participant : participants.values()) {
      if (participant.hasChanges() || (participant.isSnapshotNeeded() && !areSnapshotsDisabled)) {
        return true;
      }
    }
    return isInSnapshotPass || isSnapshotRequested;
  }

  @Override
  public boolean canDeferChanges() {
    for (CheckpointParticipant participant : participants.values()) {
      if (participant.hasUrgentChanges() || participant.isSnapshotNeeded()) {
        return false;
      }
    }
    return !isInSnapshotPass && !isSnapshotRequested;
  }

  @Override
  public boolean prepareCommit() {
    if (inFlightCount >= MAX_IN_FLIGHT_COUNT || inFlightBytes >= MAX_IN_FLIGHT_BYTES) {
      return false;
    }
    boolean isReady = true;
    for (CheckpointParticipant participant : participants.values()) {
      isReady &= participant.prepareSection();
    }
    return isReady;
  }

  @Override
  public void setTimeNanos(long nowNanos) {
    snapshotPolicy.setTimeNanos(nowNanos);
  }

  @Override
  public CompletableFuture<Void> commit() {
    int flags = 0;
    if (!isInSnapshotPass
        && !areSnapshotsDisabled
        && (isSnapshotRequested
            || snapshotPolicy.isSnapshotDue()
            || participants.values().stream().anyMatch(CheckpointParticipant::isSnapshotNeeded))) {
      flags |= CheckpointFragment.BEGINS_SNAPSHOT;
      isSnapshotRequested = false;
      isInSnapshotPass = true;
      snapshotStartIndex = log.getEndIndex();
      currentPass = nextPass;
      nextPass = new CompletableFuture<>();
      participants.values().forEach(CheckpointParticipant::beginSnapshot);
    }
    List<Runnable> durabilityActions = new ArrayList<>();
    hasUnloggedSections = true;
    List<Bytes> body = collectSections(durabilityActions);
    hasUnloggedSections = false;
    if (isInSnapshotPass
        && participants.values().stream().allMatch(CheckpointParticipant::isSnapshotComplete)) {
      flags |= CheckpointFragment.ENDS_SNAPSHOT;
      isInSnapshotPass = false;
      long trimIndex = snapshotStartIndex;
      durabilityActions.add(() -> log.trim(trimIndex));
      durabilityActions.add(snapshotCounter::increment);
      CompletableFuture<Void> pass = currentPass;
      durabilityActions.add(() -> pass.complete(null));
    }
    CompletableFuture<Void> durable = appendCheckpoint(body, flags);
    if ((flags & CheckpointFragment.ENDS_SNAPSHOT) != 0) {
      participants
          .values()
          .forEach(each -> snapshotPolicy.addPassCost(each.getExternalSnapshotBytes()));
    }
    return durable.thenRun(() -> durabilityActions.forEach(Runnable::run));
  }

  /** Appends a checkpoint with only {@code section}, which may use the reserve of full disks. */
  public void tryCommitSection(String name, Supplier<CheckpointSection> section) {
    if (!hasUnloggedSections) {
      CheckpointSection written = section.get();
      List<Bytes> body = new ArrayList<>();
      addSection(body, name, written);
      Futures.reportFailure(appendCheckpoint(body, 0).thenRun(written.onDurable()));
      log.useDiskReserve();
    }
  }

  private static void addSection(List<Bytes> body, String name, CheckpointSection section) {
    WireWriter header = new WireWriter();
    header.writeString(name);
    header.writeVarInt(Math.toIntExact(Bytes.sumLengths(section.parts())));
    body.add(header.toBytes());
    body.addAll(section.parts());
  }

  private List<Bytes> collectSections(List<Runnable> durabilityActions) {
    List<Bytes> body = new ArrayList<>();
    participants.forEach(
        (name, participant) -> {
          if (participant.hasChanges() || !participant.isSnapshotComplete()) {
            CheckpointSection section = participant.writeSection();
            addSection(body, name, section);
            durabilityActions.add(section.onDurable());
          }
        });
    return body;
  }

  private CompletableFuture<Void> appendCheckpoint(List<Bytes> body, int flags) {
    long bodyBytes = Bytes.sumLengths(body);
    snapshotPolicy.recordCheckpoint(bodyBytes, flags);
    inFlightCount++;
    inFlightBytes += bodyBytes;
    CompletableFuture<Void> durable = CompletableFuture.completedFuture(null);
    for (Bytes entry : CheckpointFragment.encodeEntries(body, flags, maxEntryBytes)) {
      durable = log.append(entry);
    }
    return durable.thenRun(
        () -> {
          inFlightCount--;
          inFlightBytes -= bodyBytes;
          checkpointCounter.increment();
          byteCounter.add(bodyBytes);
        });
  }
}
