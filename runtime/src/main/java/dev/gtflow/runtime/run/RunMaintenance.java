package dev.gtflow.runtime.run;

import static dev.gtflow.runtime.run.manifest.RunLocation.Logged.FLUSH_LEVEL;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.compaction.Compaction;
import dev.gtflow.runtime.run.compaction.CompactionPlan;
import dev.gtflow.runtime.run.compaction.CompactionPolicy;
import dev.gtflow.runtime.run.compaction.RunInventory;
import dev.gtflow.runtime.run.compaction.RunOutput;
import dev.gtflow.runtime.run.format.ColumnSummary;
import dev.gtflow.runtime.run.format.RunDescriptor;
import dev.gtflow.runtime.run.read.ExpiryTimes;
import dev.gtflow.runtime.run.read.Run;
import dev.gtflow.runtime.run.read.RunReader;
import dev.gtflow.runtime.run.read.RunReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Stores a store's flushes and merges its runs: one of each at a time. Task loop only.
 *
 * <p>Runs in memory are newer than all logged runs that they overlap. So they are stored oldest
 * first, and none is stored during an inline merge, whose result is older than any other run.
 */
final class RunMaintenance {
  private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long COPY_REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private enum MergeState {
    IDLE,
    AWAITING_PERMIT,
    MERGING_LOGGED,
    MERGING_INLINE
  }

  private final RunContext context;
  private final RunReader reader;
  private final ExpiryTimes expiryTimes;
  private final CompactionPolicy policy;
  private final List<LevelLog> logs;
  private final Runnable onChange;

  /** The flushes that no manifest can name yet, oldest first, with their numbers. */
  private final Map<Run, Long> pendingFlushes = new LinkedHashMap<>();

  /** The columns that had filters in their last flush. */
  private final BitSet filteredColumns = new BitSet();

  private MergeState mergeState = MergeState.IDLE;
  private Cancellable permit = Cancellable.NONE;
  private CompletableFuture<?> merge = new CompletableFuture<>();
  private Cancellable timer = Cancellable.NONE;
  private boolean isActive;
  private boolean isStoring;
  private long mergedBytes;

  /** {@code onChange} runs when the durable runs have changed. */
  RunMaintenance(
      RunContext context,
      RunReader reader,
      ExpiryTimes expiryTimes,
      CompactionPolicy policy,
      List<LevelLog> logs,
      Runnable onChange) {
    this.context = context;
    this.reader = reader;
    this.expiryTimes = expiryTimes;
    this.policy = policy;
    this.logs = logs;
    this.onChange = onChange;
  }

  void start() {
    isActive = true;
    logs.forEach(LevelLog::openIfPresent);
    startDueWork();
  }

  void close() {
    isActive = false;
    timer.cancel();
    merge.cancel(false);
    permit.cancel();
  }

  RunInventory getInventory() {
    return new RunInventory(context.task(), reader.getReferences());
  }

  boolean fitsInline() {
    return policy.fitsInline(getInventory(), !pendingFlushes.isEmpty());
  }

  long getMergedBytes() {
    return mergedBytes;
  }

  boolean isPendingFlush(Run run) {
    return pendingFlushes.containsKey(run);
  }

  Optional<Long> findOldestPendingFlushNumber() {
    return pendingFlushes.values().stream().findFirst();
  }

  /** One flush may have any size, so that its successor can be built while it is stored. */
  boolean hasFlushBacklog() {
    return pendingFlushes.size() > 1
        && (pendingFlushes.size() >= 2 * context.settings().mergeFanIn()
            || pendingFlushes.keySet().stream()
                    .mapToLong(run -> run.getDescriptor().byteCount())
                    .sum()
                > context.settings().maxUnstoredBytes());
  }

  void addFlush(RunReference flush, long flushNumber, BitSet flushFilteredColumns) {
    for (ColumnSummary summary : flush.run().getDescriptor().columns()) {
      filteredColumns.set(summary.column(), flushFilteredColumns.get(summary.column()));
    }
    List<RunReference> references = new ArrayList<>(reader.getReferences());
    references.add(0, flush);
    reader.setReferences(references);
    pendingFlushes.put(flush.run(), flushNumber);
    policy.recordFlush(flush.run().getDescriptor().byteCount());
    startDueWork();
  }

  void startDueWork() {
    if (!isActive || mergeState == MergeState.MERGING_INLINE) {
      return;
    }
    RunInventory inventory = getInventory();
    timer.cancel();
    if (!inventory.references().isEmpty()) {
      // Entries expire, and idle sweeps become due, without any event.
      timer =
          context
              .loop()
              .schedule(
                  inventory.listInheritedIndexes().isEmpty() ? REVIEW_NANOS : COPY_REVIEW_NANOS,
                  this::startDueWork);
    }
    long nowNanos = context.loop().nowNanos();
    if (fitsInline()) {
      if (!isStoring && mergeState == MergeState.IDLE) {
        policy
            .planInlineMerge(inventory, !pendingFlushes.isEmpty(), expiryTimes, nowNanos)
            .ifPresent(this::startInlineMerge);
      }
      return;
    }
    List<Run> unstored =
        RunReference.listRuns(inventory.references()).stream().filter(Run::isInMemory).toList();

    if (!isStoring && !unstored.isEmpty()) {
      storeRun(unstored.get(unstored.size() - 1));
    }
    if (mergeState == MergeState.IDLE
        && policy.planMerge(inventory, expiryTimes, nowNanos).isPresent()) {
      mergeState = MergeState.AWAITING_PERMIT;
      CompletableFuture<Void> granted = new CompletableFuture<>();
      permit = context.services().compactions().requestPermit(() -> granted.complete(null));
      runOnLoop(granted, unused -> startLoggedMerge());
    }
  }

  private void storeRun(Run run) {
    isStoring = true;
    policy.recordStoring(true, context.loop().nowNanos());
    Iterator<Bytes> chunks = ((Run.InMemory) run.getContent()).bytes().chunks().iterator();
    logs.get(FLUSH_LEVEL).startRun(output -> appendChunks(run, chunks, output));
  }

  private void appendChunks(Run run, Iterator<Bytes> chunks, RunOutput output) {
    while (chunks.hasNext()) {
      CompletableFuture<?> capacity = output.getCapacity();
      if (!capacity.isDone()) {
        runOnLoop(capacity, unused -> appendChunks(run, chunks, output));
        return;
      }
      output.addChunk(chunks.next());
    }
    runOnLoop(
        output.finish(),
        content -> {
          run.moveToLog((Run.InLog) content);
          logs.get(FLUSH_LEVEL).endRun(run.getDescriptor());
          pendingFlushes.remove(run);
          isStoring = false;
          policy.recordStoring(false, context.loop().nowNanos());
          startDueWork();
          onChange.run();
        });
  }

  private void startInlineMerge(CompactionPlan plan) {
    mergeState = MergeState.MERGING_INLINE;
    startMerge(plan, RunOutput.createInMemory(context.settings().chunkBytes()));
  }

  /** Plans anew, since flushes may have been stored during the wait for the permit. */
  private void startLoggedMerge() {
    mergeState = MergeState.MERGING_LOGGED;
    policy
        .planMerge(getInventory(), expiryTimes, context.loop().nowNanos())
        .ifPresentOrElse(
            plan -> logs.get(plan.level()).startRun(output -> startMerge(plan, output)),
            this::endMerge);
  }

  private void startMerge(CompactionPlan plan, RunOutput output) {
    if (!isActive) {
      return;
    }
    RunServices services = context.services();
    CompletableFuture<Compaction.Result> result =
        new Compaction(
                plan,
                context.random().nextLong(),
                new ExpiryTimes(expiryTimes.toMap()),
                (BitSet) filteredColumns.clone(),
                services.fetcher(),
                output,
                context.settings(),
                services.compactions().selectLoop(plan.kind()))
            .start();
    merge = result;
    long startNanos = context.loop().nowNanos();
    runOnLoop(result, merged -> applyMerge(plan, merged, startNanos));
  }

  private void applyMerge(CompactionPlan plan, Compaction.Result result, long startNanos) {
    Optional<RunDescriptor> output = result.output().map(Run::getDescriptor);
    long outputBytes = output.map(RunDescriptor::byteCount).orElse(0L);
    mergedBytes += outputBytes;
    if (plan.kind() == CompactionPlan.Kind.INLINE) {
      plan.inputs().forEach(input -> pendingFlushes.remove(input.run()));
    } else {
      output.ifPresent(logs.get(plan.level())::endRun);
    }
    if (plan.kind() == CompactionPlan.Kind.SWEEP) {
      long nowNanos = context.loop().nowNanos();
      policy.recordSweep(
          getInventory(), result.mergedRange(), outputBytes, nowNanos - startNanos, nowNanos);
    }
    reader.setReferences(
        plan.applyResult(reader.getReferences(), result.mergedRange(), result.output()));
    endMerge();
    onChange.run();
  }

  private void endMerge() {
    mergeState = MergeState.IDLE;
    permit.cancel();
    startDueWork();
  }

  /** A failure of {@code future} is thrown on the task's loop. */
  private <T> void runOnLoop(CompletableFuture<T> future, Consumer<T> action) {
    Futures.onCompletion(
        future,
        (value, failure) ->
            context
                .loop()
                .execute(
                    () -> {
                      if (isActive) {
                        action.accept(future.join());
                      }
                    }));
  }
}
