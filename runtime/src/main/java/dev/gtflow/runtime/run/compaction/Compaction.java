package dev.gtflow.runtime.run.compaction;

import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.format.Address;
import dev.gtflow.runtime.run.format.PageDecoder;
import dev.gtflow.runtime.run.format.Position;
import dev.gtflow.runtime.run.format.RecordKind;
import dev.gtflow.runtime.run.format.RunDescriptor;
import dev.gtflow.runtime.run.format.RunEncoder;
import dev.gtflow.runtime.run.read.ExpiryTimes;
import dev.gtflow.runtime.run.read.MergeCursor;
import dev.gtflow.runtime.run.read.MergeCursor.Step;
import dev.gtflow.runtime.run.read.Run;
import dev.gtflow.runtime.run.read.RunFetcher;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Executes a plan in short slices, so that the merges of many tasks share a loop. */
public final class Compaction {
  private static final int STEPS_PER_SLICE = 8192;

  /** The hashes that were merged, and their run unless no record remains. */
  public record Result(HashRange mergedRange, Optional<Run> output) {}

  private final CompactionPlan plan;
  private final ExpiryTimes expiryTimes;
  private final MergeCursor merge;
  private final RunEncoder encoder;
  private final RunOutput output;
  private final Executor loop;
  private final int chunkBytes;
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private boolean isInKey;
  private long lastHash = Long.MAX_VALUE;

  /** {@code expiryTimes} and {@code filteredColumns} must not change. */
  public Compaction(
      CompactionPlan plan,
      long runId,
      ExpiryTimes expiryTimes,
      BitSet filteredColumns,
      RunFetcher fetcher,
      RunOutput output,
      RunSettings settings,
      Executor loop) {
    this.plan = plan;
    this.expiryTimes = expiryTimes;
    this.output = output;
    this.loop = loop;
    chunkBytes = settings.chunkBytes();
    Address start = Address.createHashStart(plan.range().start());
    merge = MergeCursor.openScan(plan.inputs(), start, plan.range().end(), fetcher, chunkBytes);
    // A lookup reads at most one page of the base, whose filters would not fit in memory.
    BitSet columns = plan.kind() == CompactionPlan.Kind.LEVEL ? filteredColumns : new BitSet();
    encoder = new RunEncoder(runId, settings.pageBytes(), chunkBytes, columns, output::addChunk);
  }

  /**
   * The future completes on any thread, once the output is stored. Cancelling it stops the merge.
   */
  public CompletableFuture<Result> start() {
    loop.execute(this::runSlice);
    return result;
  }

  private void runSlice() {
    if (!result.isDone()) {
      try {
        mergeRecords();
      } catch (RuntimeException e) {
        // An unreadable run must fail its task, and not the node.
        result.completeExceptionally(e);
      }
    }
  }

  private void mergeRecords() {
    long endByteCount = encoder.getByteCount() + chunkBytes;
    for (int i = 0; i < STEPS_PER_SLICE && encoder.getByteCount() < endByteCount; i++) {
      Step step = isInKey ? merge.tryNextRecord() : merge.tryNextKey();
      if (step == Step.BLOCKED) {
        resumeAfter(merge.getAwaitedReads());
        return;
      }
      if (isInKey) {
        isInKey = step == Step.FOUND;
        if (isInKey) {
          addRecord();
        }
      } else if (step == Step.END) {
        finishRun(plan.range().end());
        return;
      } else if (merge.getKey().getHash() > lastHash
          && encoder.getByteCount() >= plan.maxOutputBytes()) {
        finishRun(merge.getKey().getHash());
        return;
      } else {
        startKey();
      }
    }
    resumeAfter(output.getCapacity());
  }

  private void resumeAfter(CompletableFuture<?> event) {
    Futures.onCompletion(event, (unused, failure) -> loop.execute(this::runSlice));
  }

  private void startKey() {
    Bytes key = merge.getKey().getKey();
    lastHash = merge.getKey().getHash();
    encoder.startKey(lastHash, key.array(), key.offset(), key.length());
    isInKey = true;
  }

  private void addRecord() {
    PageDecoder record = merge.getRecord();
    boolean covers = plan.keepsTombstones() && merge.coversSuccessors();
    if (merge.getKind() == RecordKind.PUT && !expiryTimes.isExpired(record)) {
      Bytes value = record.getValue();
      encoder.addPut(
          record.getPosition(),
          covers,
          record.getSchema(),
          record.getExpiry(),
          value.array(),
          value.offset(),
          value.length());
      Position limit = merge.findUncontestedLimit();
      if (limit != null) {
        encoder.addSimilarRecords(record, limit);
      }
    } else if (merge.getKind() == RecordKind.RANGE_END) {
      encoder.addRangeEnd(record.getPosition());
    } else if (plan.keepsTombstones()) {
      // An expired entry still hides its earlier values, which may expire later.
      encoder.addDeletion(record.getPosition(), covers);
      Position limit = merge.findUncontestedLimit();
      if (limit != null && !covers && record.getKind() == RecordKind.DELETE) {
        encoder.addSimilarRecords(record, limit);
      }
    }
  }

  private void finishRun(long endHash) {
    HashRange mergedRange = new HashRange(plan.range().start(), endHash);
    Optional<RunDescriptor> descriptor = encoder.finish();
    Futures.reportFailure(
        output
            .finish()
            .thenAccept(
                content ->
                    result.complete(
                        new Result(mergedRange, descriptor.map(run -> new Run(run, content))))));
  }
}
