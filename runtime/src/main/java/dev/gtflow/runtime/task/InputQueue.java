package dev.gtflow.runtime.task;

import dev.gtflow.protocol.wire.Bytes;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * The record batches waiting for one input of the operator chain, in arrival order. The submitter
 * bounds the queue through its own flow control.
 */
public interface InputQueue {
  /** Learns how far a batch has been processed. */
  @FunctionalInterface
  interface ProgressListener {
    /**
     * Called for each consecutive slice of the batch, after the chain has processed it and before
     * the next checkpoint. A checkpoint can fall between two slices, so input positions must
     * advance here.
     *
     * @param records the processed slice; usually the whole batch
     * @param isBatchComplete whether this is the last slice
     */
    void onProcessed(Bytes records, int recordCount, boolean isBatchComplete);
  }

  /** Appends a well-formed, non-empty batch of (unsigned varint length, encoded record) pairs. */
  void submit(Bytes batch, ProgressListener listener);

  /**
   * Like {@link #submit(Bytes, ProgressListener)}, but keeps only each sender's order. Senders with
   * bulk batches take turns when no other batch waits, so a backlog delays nobody else.
   */
  void submit(String senderId, boolean isBulk, Bytes batch, ProgressListener listener);

  /** Notes that a producer has records that have already waited for {@code backlogNanos}. */
  default void reportBacklog(long backlogNanos) {}

  /** Notes that a producer has been unable to accept records for {@code blockedNanos}. */
  default void reportBlockedProducer(long blockedNanos) {}

  /** Sets the estimate of how long input that no producer can report has waited. */
  default void setUnreportedWait(LongSupplier waitNanos) {}

  /**
   * Sets a listener that gets records, and the count of those at their start that are processed.
   */
  void setProcessedListener(ObjIntConsumer<Bytes> listener);

  /** Sets a check that each poll of the cutoff awaits. False is an interruption of the input. */
  default void setPathCheck(Supplier<CompletableFuture<Boolean>> check) {}

  /** States that no unprocessed or later record has an event time before {@code markMillis}. */
  default void advanceMark(long markMillis) {}

  /** Returns the number of submitted bytes that are not yet processed. */
  long getQueuedBytes();
}
