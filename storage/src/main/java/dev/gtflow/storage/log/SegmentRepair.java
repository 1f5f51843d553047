package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.shard.ShardMessages.AppendResult;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Copies a range of durable entries into a new segment, and publishes it in their place. */
final class SegmentRepair implements SegmentWriter.Listener {
  private static final long PUBLICATION_INTERVAL_BYTES = 256 << 20;
  private static final long WRITE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LogContext context;
  private final StripedLog log;
  private final OwnedSegments segmentList;
  private final long endIndex;
  private final Runnable onEnd;
  private final SegmentWriter writer;
  private final Deque<Bytes> unwrittenEntries = new ArrayDeque<>();
  private long nextIndex;
  private long unpublishedBytes;
  private Cancellable timer;
  private boolean isCancelled;

  /** Starts the repair. {@code onEnd} runs when it has succeeded or failed. */
  SegmentRepair(
      LogContext context,
      StripedLog log,
      OwnedSegments segmentList,
      Segment target,
      long endIndex,
      Runnable onEnd) {
    this.context = context;
    this.log = log;
    this.segmentList = segmentList;
    this.endIndex = endIndex;
    this.onEnd = onEnd;
    nextIndex = target.firstIndex();
    writer = new SegmentWriter(context, target, log::getMarks, this);
    timer = context.throttle().scheduleStep(this::runStep);
  }

  void handleResult(Member sender, AppendResult result) {
    writer.handleResult(sender, result);
  }

  void cancel() {
    isCancelled = true;
    timer.cancel();
    writer.close();
  }

  @Override
  public void onProgress() {
    if (writer.getQuorumIndex() < nextIndex) {
      return;
    }
    // Publishing a prefix keeps the progress of a long repair across failures.
    if (!segmentList.isPublishing()
        && (nextIndex == endIndex || unpublishedBytes >= PUBLICATION_INTERVAL_BYTES)) {
      unpublishedBytes = 0;
      segmentList.publishRepairedSegment(writer.getSegment(), nextIndex, log.getFirstIndex());
    }
    if (nextIndex == endIndex) {
      endRepair();
    } else {
      timer = context.throttle().scheduleStep(this::runStep);
    }
  }

  @Override
  public void onDelay(QuorumDelay delay) {
    if (delay.silenceNanos() >= WRITE_TIMEOUT_NANOS) {
      if (delay.isCausedByMembers()) {
        delay.listMissingMembers().forEach(context.selector()::excludeMember);
      }
      endRepair();
    }
  }

  private void runStep() {
    if (nextIndex < log.getFirstIndex()) {
      endRepair();
    } else if (unwrittenEntries.isEmpty()) {
      segmentList.readEntries(nextIndex, endIndex, RepairThrottle.STEP_BYTES, this::handleEntries);
    } else {
      writeEntries();
    }
  }

  private void handleEntries(List<Bytes> entries) {
    if (isCancelled) {
      return;
    }
    if (entries.isEmpty()) {
      endRepair();
    } else {
      unwrittenEntries.addAll(entries);
      writeEntries();
    }
  }

  private void writeEntries() {
    Counter repairedBytes =
        context
            .metrics()
            .counter("gtflow_log_repaired_bytes_total", "Entry bytes re-encoded by repair.");
    long cost = 0;
    while (cost < RepairThrottle.STEP_BYTES && !unwrittenEntries.isEmpty()) {
      Bytes entry = unwrittenEntries.remove();
      cost += RepairThrottle.computeCost(entry, writer.getSegment());
      repairedBytes.add(entry.length());
      unpublishedBytes += entry.length();
      nextIndex++;
      writer.addEntry(entry);
    }
    context.throttle().recordStep(cost);
  }

  private void endRepair() {
    cancel();
    onEnd.run();
  }
}
