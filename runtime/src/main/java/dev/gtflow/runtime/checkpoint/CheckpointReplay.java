package dev.gtflow.runtime.checkpoint;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Reads one checkpoint log, and hands each whole checkpoint's sections to their owners. */
public final class CheckpointReplay {
  private final Map<String, ? extends SectionConsumer> consumers;
  private final Predicate<String> isUnused;
  private final SnapshotPolicy replayedCosts = new SnapshotPolicy(0);
  private final CheckpointDecoder decoder;
  private long nextIndex;
  private boolean hasSkippedSections;

  /** A section without a consumer is an error, unless {@code isUnused} accepts its name. */
  public CheckpointReplay(
      Map<String, ? extends SectionConsumer> consumers, Predicate<String> isUnused) {
    this.consumers = consumers;
    this.isUnused = isUnused;
    decoder = new CheckpointDecoder(this::applySection, replayedCosts);
  }

  /** Finds out whether {@code source} has the last checkpoint of a snapshot pass. */
  public static CompletableFuture<Boolean> containsSnapshot(RestoreSource source) {
    return findSnapshotEnd(source, 0);
  }

  private static CompletableFuture<Boolean> findSnapshotEnd(RestoreSource source, long fromIndex) {
    return source
        .readPage(fromIndex)
        .thenCompose(
            page -> {
              boolean isFound =
                  page.stream()
                      .flatMap(present -> present.entries().stream())
                      .map(CheckpointFragment::decode)
                      .anyMatch(
                          fragment ->
                              fragment.hasFlag(CheckpointFragment.LAST)
                                  && fragment.hasFlag(CheckpointFragment.ENDS_SNAPSHOT));
              return isFound || page.isEmpty()
                  ? CompletableFuture.completedFuture(isFound)
                  : findSnapshotEnd(source, page.get().getNextIndex());
            });
  }

  /** Applies the rest of {@code source}. Another source of the same log may then continue. */
  public CompletableFuture<Void> replaySource(RestoreSource source) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    awaitPage(source, awaitCapacity().thenCompose(ignored -> source.readPage(nextIndex)), result);
    return result;
  }

  public boolean hasSkippedSections() {
    return hasSkippedSections;
  }

  long getNextIndex() {
    return nextIndex;
  }

  SnapshotPolicy getReplayedCosts() {
    return replayedCosts;
  }

  /** Applies each page with the next read in flight, without a growing chain of futures. */
  private void awaitPage(
      RestoreSource source,
      CompletableFuture<Optional<CheckpointPage>> read,
      CompletableFuture<Void> result) {
    read.thenAccept(
            page -> {
              if (page.isEmpty()) {
                result.complete(null);
                return;
              }
              // The skipped entries may have deleted state that the earlier ones hold.
              if (nextIndex > 0 && page.get().firstIndex() > nextIndex) {
                throw new IllegalStateException(
                    "the checkpoint entries %d to %d were trimmed during their replay"
                        .formatted(nextIndex, page.get().firstIndex() - 1));
              }
              nextIndex = page.get().getNextIndex();
              CompletableFuture<Optional<CheckpointPage>> nextRead = source.readPage(nextIndex);
              page.get().entries().forEach(decoder::decodeEntry);
              consumers
                  .values()
                  .forEach(each -> each.prepareForCheckpoint(decoder.getPendingBytes()));
              awaitPage(source, awaitCapacity().thenCompose(ignored -> nextRead), result);
            })
        .exceptionally(
            failure -> {
              result.completeExceptionally(failure);
              return null;
            });
  }

  private CompletableFuture<Void> awaitCapacity() {
    return CompletableFuture.allOf(
        consumers.values().stream()
            .map(SectionConsumer::awaitCapacity)
            .toArray(CompletableFuture<?>[]::new));
  }

  private void applySection(String name, Bytes section) {
    SectionConsumer consumer = consumers.get(name);
    if (consumer != null) {
      consumer.restoreSection(section);
    } else if (isUnused.test(name)) {
      hasSkippedSections = true;
    } else {
      throw new MalformedDataException("a checkpoint has the unknown section \"" + name + "\"");
    }
  }
}
