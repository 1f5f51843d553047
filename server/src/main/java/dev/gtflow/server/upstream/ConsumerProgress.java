package dev.gtflow.server.upstream;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeTable;
import dev.gtflow.protocol.read.RecordAttributes;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.OwnerCalls;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The durable positions of one source in its sink, as far as its tasks have told. Immutable. */
final class ConsumerProgress {
  static final ConsumerProgress UNKNOWN =
      new ConsumerProgress(
          List.of(
              new SourcePositions.Position(
                  HashRange.FULL, Optional.empty(), RecordAttributes.NO_MARK)));

  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** They cover all hashes. */
  private final List<SourcePositions.Position> positions;

  private ConsumerProgress(List<SourcePositions.Position> positions) {
    this.positions = positions;
  }

  /**
   * Asks each task of {@code consumer} once, and never fails. Durable positions only advance, so
   * the hashes of a task that does not answer keep those of this instance.
   */
  CompletableFuture<ConsumerProgress> fetchUpdate(
      NodeServices services, JobLinks.Consumer consumer, boolean isUrgent) {
    JobInfo job = consumer.job();
    List<CompletableFuture<List<SourcePosition>>> calls =
        consumer.groupId().stream()
            .boxed()
            .flatMap(groupId -> job.findGroup(groupId).stream())
            .flatMap(group -> group.listRoutedTasks(job.id()).stream())
            .map(
                task ->
                    callTask(
                        services,
                        new SinkSourcePlugin.GetPositions(task, consumer.sourceName(), isUrgent)))
            .toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            answered ->
                applyUpdates(calls.stream().flatMap(call -> call.join().stream()).toList()));
  }

  /** Returns the first offset of a sink partition that the source may still read. */
  long findNextOffset(TaskId task, HashRange range) {
    long offset = Long.MAX_VALUE;
    for (SourcePositions.Position position : positions) {
      if (position.range().overlaps(range)) {
        offset =
            Math.min(
                offset,
                position.cursor().map(cursor -> cursor.findNextOffset(task, range)).orElse(0L));
      }
    }
    return offset;
  }

  long findMarkMillis(HashRange range) {
    return positions.stream()
        .filter(position -> position.range().overlaps(range))
        .mapToLong(SourcePositions.Position::markMillis)
        .min()
        .orElseThrow();
  }

  private ConsumerProgress applyUpdates(List<SourcePosition> updates) {
    RangeTable<SourcePositions.Position> table = new RangeTable<>(positions.get(0));
    Stream.concat(positions.stream(), updates.stream().map(SourcePosition::decode))
        .forEach(position -> table.updateValues(position.range(), unused -> position));
    return new ConsumerProgress(
        table.listPieces(HashRange.FULL).stream()
            .map(
                piece ->
                    new SourcePositions.Position(
                        piece.range(), piece.value().cursor(), piece.value().markMillis()))
            .toList());
  }

  private static CompletableFuture<List<SourcePosition>> callTask(
      NodeServices services, SinkSourcePlugin.GetPositions request) {
    return OwnerCalls.callOwner(
            services,
            request.task(),
            () -> false,
            owner ->
                services
                    .messenger()
                    .call(
                        owner.address(),
                        request,
                        SinkSourcePlugin.GetPositions.Response.class,
                        CALL_TIMEOUT_NANOS))
        .handle((response, failure) -> failure == null ? response.positions() : List.of());
  }
}
