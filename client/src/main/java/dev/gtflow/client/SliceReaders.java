package dev.gtflow.client;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.group.GroupSlice;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.range.HashRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads the slices that one member of a group holds. Where a key may pass from one slice to
 * another, it waits until the other's earlier records are committed. Main loop only.
 */
public final class SliceReaders {
  /** A batch, and the lease under which it was read. */
  public record LeasedBatch(long leaseId, SinkBatch batch) {}

  private final RouteWatcher routes;
  private final Function<ReaderOptions, AsyncReader> readerFactory;
  private final boolean isFollowing;
  private final int firstGenerationId;
  private final Runnable listener;
  private final Set<AsyncReader> awaitedReaders = new HashSet<>();

  /** By lease id. The first one has the next turn. */
  private final Map<Long, AsyncReader> readers = new LinkedHashMap<>();

  private final Map<GroupSlice, SlicePosition> parsedPositions = new HashMap<>();
  private List<GroupSlice> slices = List.of();

  /** The rest of the last batch, which has the next turn. */
  private Optional<LeasedBatch> remainder = Optional.empty();

  private boolean isWaitingForSlices;

  /**
   * {@code listener} runs after {@link #pollBatch} has found nothing, once that may have changed.
   */
  public SliceReaders(
      RouteWatcher routes,
      String sinkName,
      boolean isFollowing,
      Function<ReaderOptions, AsyncReader> readerFactory,
      Runnable listener) {
    this.listener = listener;
    firstGenerationId = routes.getSink(sinkName).generations().get(0).groupId();
    this.routes = routes;
    this.isFollowing = isFollowing;
    this.readerFactory = readerFactory;
  }

  /** Returns whether the member still holds all slices that it reads. */
  boolean areHeld(List<GroupSlice> newSlices) {
    return newSlices.stream().map(GroupSlice::leaseId).toList().containsAll(readers.keySet());
  }

  /** Takes all slices of the group, and reads those of {@code memberId}. */
  public void adoptSlices(List<GroupSlice> newSlices, long memberId) {
    slices = newSlices;
    parsedPositions.keySet().retainAll(Set.copyOf(slices));
    Set<Long> leaseIds = slices.stream().map(GroupSlice::leaseId).collect(Collectors.toSet());
    remainder = remainder.filter(rest -> leaseIds.contains(rest.leaseId));
    for (long leaseId : List.copyOf(readers.keySet())) {
      if (!leaseIds.contains(leaseId)) {
        requireNonNull(readers.remove(leaseId)).close();
      }
    }
    for (GroupSlice slice : slices) {
      if (slice.memberId() == memberId) {
        readers.computeIfAbsent(slice.leaseId(), unused -> openReader(slice));
      }
    }
    isWaitingForSlices = false;
    List.copyOf(readers.values()).forEach(AsyncReader::retryHeldRecords);
  }

  /** Returns whether records wait for the commits of other slices. */
  public boolean isWaitingForSlices() {
    return isWaitingForSlices;
  }

  /** Returns whether readers that do not follow have returned their last batches. */
  public boolean isAtEnd() {
    return remainder.isEmpty() && readers.values().stream().allMatch(AsyncReader::isAtEnd);
  }

  /** Returns whether stored records may lie ahead that no reader has fetched yet. */
  public boolean isCatchingUp() {
    return readers.values().stream()
        .anyMatch(reader -> reader.isCatchingUp() || !reader.haveAllPartitionsResponded());
  }

  /** Forgets finished partitions. {@link #listPositionsBefore} then takes only later batches. */
  void compactPositions() {
    if (remainder.isEmpty()) {
      readers.values().forEach(AsyncReader::compactPositions);
    }
  }

  /** Returns a fetched batch of the slice whose turn it is, or throws a reader's failure. */
  public Optional<LeasedBatch> pollBatch(int maxRecordCount) {
    Optional<LeasedBatch> next = remainder.or(this::pollReaders);
    remainder = Optional.empty();
    if (next.isEmpty() || next.get().batch.recordCount() <= maxRecordCount) {
      return next;
    }
    LeasedBatch whole = next.get();
    SinkBatch prefix = whole.batch.takeRecords(maxRecordCount);
    remainder = Optional.of(new LeasedBatch(whole.leaseId, whole.batch.removePrefix(prefix)));
    return Optional.of(new LeasedBatch(whole.leaseId, prefix));
  }

  private Optional<LeasedBatch> pollReaders() {
    for (long leaseId : List.copyOf(readers.keySet())) {
      AsyncReader reader = requireNonNull(readers.remove(leaseId));
      readers.put(leaseId, reader);
      Optional<SinkBatch> batch = reader.pollBatch();
      if (batch.isPresent()) {
        return Optional.of(new LeasedBatch(leaseId, batch.get()));
      }
      if (!reader.isAtEnd() && awaitedReaders.add(reader)) {
        Futures.onCompletion(
            reader.whenReadable(),
            (unused, cause) -> {
              awaitedReaders.remove(reader);
              listener.run();
            },
            routes.getConnection().getLoop());
      }
    }
    return Optional.empty();
  }

  /** Returns the positions before {@code batches}, which are the last ones returned. */
  public List<MemberState.Position> listPositionsBefore(List<LeasedBatch> batches) {
    List<MemberState.Position> positions = new ArrayList<>();
    for (GroupSlice slice : slices) {
      AsyncReader reader = readers.get(slice.leaseId());
      if (reader != null && reader.sink != null) {
        // A reader that does not follow passes the current generation without finishing it.
        List<JobEndpoints.Generation> generations = reader.sink.generations();
        int readerGenerationId =
            generations.get(Math.min(reader.generationIndex, generations.size() - 1)).groupId();
        List<SinkBatch> own =
            Stream.concat(batches.stream(), remainder.stream())
                .filter(each -> each.leaseId == slice.leaseId())
                .map(LeasedBatch::batch)
                .toList();
        int generationId =
            own.stream().mapToInt(SinkBatch::groupId).reduce(readerGenerationId, Math::min);
        positions.add(
            new MemberState.Position(
                slice.leaseId(), reader.getCursorBefore(own).encode(), generationId));
      }
    }
    return positions;
  }

  /** Stops fetching. The positions remain. */
  public void stopReaders() {
    List.copyOf(readers.values()).forEach(AsyncReader::close);
  }

  /** Forgets all positions, so that the next slices are read from their committed cursors. */
  void discardReaders() {
    stopReaders();
    readers.clear();
    remainder = Optional.empty();
  }

  private AsyncReader openReader(GroupSlice slice) {
    AsyncReader reader =
        readerFactory.apply(
            new ReaderOptions(isFollowing, SlicePosition.parseCursor(slice))
                .withHashRange(slice.range()));
    reader.setGate(
        (task, range, endOffset, isIndivisible) -> {
          boolean mayPass =
              slices.stream()
                  .filter(other -> !other.range().overlaps(slice.range()))
                  .allMatch(
                      other ->
                          hasReachedGeneration(other, task)
                              && (!isIndivisible
                                  || hasCommittedEarlierRecords(
                                      slice, other, task, range, endOffset)));
          isWaitingForSlices |= !mayPass;
          return mayPass;
        });
    return reader;
  }

  /** A migration may give a key another hash, so all slices change generations together. */
  private boolean hasReachedGeneration(GroupSlice other, TaskId task) {
    return other.generationId() >= task.groupId() || task.groupId() == firstGenerationId;
  }

  /**
   * Records without hashes go to the slice with their partition's first hash. That waits until the
   * others have finished the partition's predecessors, and they wait until it has committed them.
   */
  private boolean hasCommittedEarlierRecords(
      GroupSlice own, GroupSlice other, TaskId task, HashRange range, long endOffset) {
    if (!other.range().overlaps(range)) {
      return true;
    }
    SlicePosition position =
        parsedPositions.computeIfAbsent(other, unused -> SlicePosition.parse(other, task.jobId()));
    if (own.range().containsHash((int) range.start())) {
      return task.partition() < routes.getLayout(task.groupId()).initialPartitionCount()
          || position.hasBegun(task, range);
    }
    return !other.range().containsHash((int) range.start())
        || position.hasFinished(task, range)
        || position.getOffset(task) >= endOffset;
  }
}
