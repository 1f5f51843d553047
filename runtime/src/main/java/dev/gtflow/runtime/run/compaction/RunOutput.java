package dev.gtflow.runtime.run.compaction;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.format.ChunkedBytes;
import dev.gtflow.runtime.run.read.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Receives the chunks of one run, on one thread. */
public interface RunOutput {
  void addChunk(Bytes chunk);

  /** Returns a future that is done once the output has room for more chunks. */
  CompletableFuture<?> getCapacity();

  /** Completes, on any thread, once all chunks are stored. */
  CompletableFuture<Run.Content> finish();

  static RunOutput createInMemory(int chunkBytes) {
    List<Bytes> chunks = new ArrayList<>();
    return new RunOutput() {
      @Override
      public void addChunk(Bytes chunk) {
        chunks.add(chunk);
      }

      @Override
      public CompletableFuture<?> getCapacity() {
        return CompletableFuture.completedFuture(null);
      }

      @Override
      public CompletableFuture<Run.Content> finish() {
        return CompletableFuture.completedFuture(
            new Run.InMemory(new ChunkedBytes(chunks, chunkBytes)));
      }
    };
  }
}
