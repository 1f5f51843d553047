package dev.gtflow.runtime.query;

import dev.gtflow.protocol.query.ReadKeys;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** One request and the results that its task has read so far. */
public final class PendingQuery {
  /** Further keys are deferred, so a response exceeds this by one image at most. */
  private static final int MAX_RESPONSE_BYTES = 1 << 20;

  final ReadKeys request;
  final long arrivalNanos;

  /** Completes on the task's loop. */
  final CompletableFuture<ReadKeys.Response> response = new CompletableFuture<>();

  private final AtomicLong nodeImageBytes;
  private final AtomicLong imageBytes = new AtomicLong();
  private final ReadKeys.Result[] results;
  private int resultCount;
  private long sectionNumber;
  private volatile boolean isReleased;

  /** {@code nodeImageBytes} counts the images of all pending queries of the node. */
  public PendingQuery(ReadKeys request, long arrivalNanos, AtomicLong nodeImageBytes) {
    this.request = request;
    this.arrivalNanos = arrivalNanos;
    this.nodeImageBytes = nodeImageBytes;
    results = new ReadKeys.Result[request.keys().size()];
  }

  public CompletableFuture<ReadKeys.Response> getResponse() {
    return response;
  }

  /** Stops counting the images. Any thread may call this. */
  public void releaseImages() {
    isReleased = true;
    nodeImageBytes.addAndGet(-imageBytes.getAndSet(0));
  }

  long getNodeImageBytes() {
    return nodeImageBytes.get();
  }

  boolean isFull() {
    return imageBytes.get() >= MAX_RESPONSE_BYTES;
  }

  void setAnswer(int keyIndex, StageReader.Answer answer) {
    results[keyIndex] = answer.result();
    resultCount++;
    sectionNumber = Math.max(sectionNumber, answer.sectionNumber());
    imageBytes.addAndGet(answer.result().content().length());
    nodeImageBytes.addAndGet(answer.result().content().length());
    if (isReleased) {
      releaseImages();
    }
  }

  boolean hasAllResults() {
    return resultCount == results.length;
  }

  /** Completes the response if the sections that its results depend on are durable. */
  boolean tryComplete(long durableSectionCount) {
    if (sectionNumber > durableSectionCount) {
      return false;
    }
    response.complete(new ReadKeys.Response(List.copyOf(Arrays.asList(results))));
    return true;
  }
}
