package dev.gtflow.runtime.channel;

import java.util.concurrent.CompletableFuture;

/** The output that one checkpoint adds to a channel, tracked until all of it is acknowledged. */
final class OutputBatch {
  /** Completes when this batch and all earlier ones are acknowledged. */
  final CompletableFuture<Void> acknowledged = new CompletableFuture<>();

  int retainedChunkCount;
}
