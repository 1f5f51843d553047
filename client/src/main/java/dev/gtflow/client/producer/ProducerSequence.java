package dev.gtflow.client.producer;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.RecordCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Maps a producer's single sequence of records onto partition streams, and their acknowledgments
 * back onto a prefix of that sequence.
 *
 * <p>A record belongs to the oldest generation whose partition for it has stored that many records,
 * and otherwise to the current one. The rule depends only on the input and on the final positions
 * of retired tasks, so every instance of the producer divides the sequence alike.
 */
final class ProducerSequence {
  private static final int POSITION_OVERHEAD_BYTES = 80;

  /** Consecutive records that are acknowledged as a unit. */
  private static final class Span {
    final Map<PartitionStream, StreamPosition> endPositions = new LinkedHashMap<>();
    long endSequence;

    /** Of the records that were put into batches, in source order. */
    int[] routingHashes = {};

    long computeCost() {
      return (long) Integer.BYTES * routingHashes.length
          + (long) POSITION_OVERHEAD_BYTES * endPositions.size();
    }
  }

  private final ProducerSession session;
  private final long bufferLimitBytes;
  private final List<StreamGroup> generations = new ArrayList<>();
  private final Deque<Span> spans = new ArrayDeque<>();
  private final Map<TaskId, StreamPosition> acknowledgedPositions = new HashMap<>();

  /**
   * Bounds the new records that are held during an overlap. The earlier instance had them in its
   * buffer too, so the same input needs no more than that, and a margin for other batch sizes.
   */
  private final long maxPinnedBytes;

  private long appendedCount;
  private long acknowledgedCount;
  private long spanBytes;

  ProducerSequence(ProducerSession session, ProducerSettings settings) {
    this.session = session;
    bufferLimitBytes = settings.bufferBytes();
    maxPinnedBytes =
        Math.max(bufferLimitBytes, ProducerSettings.DEFAULT_BUFFER_BYTES)
            + ProducerSettings.DEFAULT_BUFFER_BYTES / 2;
    appendedCount = settings.start().recordCount();
    acknowledgedCount = appendedCount;
    acknowledgedPositions.putAll(settings.start().positions());
  }

  long getAppendedCount() {
    return appendedCount;
  }

  long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  /** Returns the memory that acknowledgments will free, which is none during an overlap. */
  long getBufferedBytes() {
    return getOverlapCount() == 0 ? session.batchBytes + spanBytes : 0;
  }

  /** Returns how many records of earlier instances have not been appended again yet. */
  long getOverlapCount() {
    long overlapCount = 0;
    for (StreamGroup generation : generations) {
      overlapCount += generation.getOverlapCount();
    }
    return overlapCount;
  }

  List<PartitionStream> getCurrentStreams() {
    return generations.isEmpty() ? List.of() : generations.get(generations.size() - 1).getStreams();
  }

  SequencePrefix getAcknowledgedPrefix() {
    return new SequencePrefix(acknowledgedCount, acknowledgedPositions);
  }

  Optional<SequencePrefix> markStoredRecords(int[] routingHashes, BitSet indexes) {
    Map<TaskId, StreamPosition> positions = new HashMap<>();
    for (StreamGroup generation : generations) {
      List<PartitionStream> streams = generation.getStreams();
      long[] overlapCounts = streams.stream().mapToLong(PartitionStream::getOverlapCount).toArray();
      for (int index = 0; index < routingHashes.length; index++) {
        if (!indexes.get(index)
            && overlapCounts[generation.selectPartition(routingHashes[index])]-- > 0) {
          indexes.set(index);
        }
      }
      streams.forEach(stream -> positions.put(stream.task, stream.getStoredPosition()));
    }
    positions.values().removeIf(StreamPosition.START::equals);

    return indexes.cardinality() == getOverlapCount()
        ? Optional.of(new SequencePrefix(appendedCount + indexes.cardinality(), positions))
        : Optional.empty();
  }

  /** Adds the generations that a handshake found, and moves unstored records to the newest. */
  void addGenerations(JobEndpoints.Endpoint source, Map<TaskId, ProducerRequest.Response> states) {
    // The resume token may be that of a job from whose backup this one was restored.
    Map<TaskId, StreamPosition> positions = new TreeMap<>(acknowledgedPositions);
    acknowledgedPositions.clear();
    positions.forEach(
        (task, position) ->
            acknowledgedPositions.put(task.withJobId(session.routes.getJobId()), position));
    int knownCount = generations.size();
    for (JobEndpoints.Generation generation :
        source.generations().subList(knownCount, source.generations().size())) {
      List<PartitionStream> streams = new ArrayList<>();
      for (TaskId task : session.routes.listTasks(generation.groupId())) {
        StreamPosition start = acknowledgedPositions.getOrDefault(task, StreamPosition.START);
        streams.add(new PartitionStream(session, task, start, requireNonNull(states.get(task))));
      }
      generations.add(new StreamGroup(streams, session.routes.getRangeMap(generation.groupId())));
    }
    // A cluster that was restored from older disks may lack a whole generation.
    acknowledgedPositions.forEach(
        (task, position) -> {
          if (!states.containsKey(task)) {
            throw session.createPositionError(task, 0, position.recordCount());
          }
        });
    if (knownCount > 0) {
      rerouteRecords(knownCount - 1, states);
    }
  }

  /** Returns whether a late grant shows more stored records than this instance has appended. */
  boolean extendOverlap(TaskId task) {
    boolean isExtended = getCurrentStreams().get(task.partition()).extendOverlap();
    if (isExtended) {
      generations.get(generations.size() - 1).recountOverlap();
    }
    return isExtended;
  }

  void appendRecords(RecordBuffer records) {
    // Spans of overlap cannot be acknowledged one by one, and there may be any number of them.
    Span span = spans.peekLast();
    if (span == null || span.routingHashes.length > 0 || getOverlapCount() == 0) {
      span = new Span();
      spans.add(span);
    }
    appendedCount += records.getRecordCount();
    span.endSequence = appendedCount;
    routeRecords(records, 0, span);
    if (session.batchBytes + spanBytes - maxPinnedBytes > 0 && getOverlapCount() > 0) {
      throw new RequestException(
          ProducerErrors.UNVERIFIABLE_REPEAT,
          ("new records have filled the buffer, but %s that producer \"%s\" already sent were not repeated;"
                  + " repeat the same input with a buffer and a heap as large as before, or use a new producer id for new input")
              .formatted(getOverlapCount(), session.producerId));
    }
  }

  /** Extends the acknowledged prefix as far as possible, and returns whether it grew. */
  boolean advancePrefix() {
    long previousCount = acknowledgedCount;
    while (!spans.isEmpty() && isAcknowledged(spans.element())) {
      Span span = spans.remove();
      spanBytes -= span.computeCost();
      span.endPositions.forEach((stream, end) -> acknowledgedPositions.put(stream.task, end));
      acknowledgedCount = span.endSequence;
    }
    session.recordCapacity(getBufferedBytes() < bufferLimitBytes);
    return acknowledgedCount > previousCount;
  }

  private static boolean isAcknowledged(Span span) {
    for (Map.Entry<PartitionStream, StreamPosition> end : span.endPositions.entrySet()) {
      if (!end.getKey().isAcknowledged(end.getValue())) {
        return false;
      }
    }
    return true;
  }

  private void routeRecords(RecordBuffer records, int firstGenerationIndex, Span span) {
    List<StreamGroup> candidates = generations.subList(firstGenerationIndex, generations.size());
    RecordBuffer remaining = records;
    for (StreamGroup generation : candidates) {
      remaining = generation.skipOverlap(remaining);
    }
    candidates.get(candidates.size() - 1).appendRecords(remaining);
    spanBytes -= span.computeCost();
    span.routingHashes = remaining.copyRoutingHashes();
    for (StreamGroup generation : candidates) {
      generation.getStreams().forEach(stream -> stream.reportPosition(span.endPositions));
    }
    spanBytes += span.computeCost();
  }

  /** Routes what a retired generation did not store again, in source order. */
  private void rerouteRecords(int retiredIndex, Map<TaskId, ProducerRequest.Response> states) {
    StreamGroup retired = generations.get(retiredIndex);
    List<PartitionStream> streams = retired.getStreams();
    // For each partition, how many of the spans' records it did store. They come first.
    long[] storedCounts = new long[streams.size()];
    for (Span span : spans) {
      for (int routingHash : span.routingHashes) {
        storedCounts[retired.selectPartition(routingHash)]++;
      }
    }
    List<RecordCursor> unstored = new ArrayList<>();
    for (PartitionStream stream : streams) {
      long previousCount = stream.getAppendedCount();
      unstored.add(
          new RecordCursor(stream.truncateTo(requireNonNull(states.get(stream.task)).position())));
      storedCounts[stream.task.partition()] -= previousCount - stream.getAppendedCount();
    }
    retired.recountOverlap();
    for (Span span : spans) {
      RecordBuffer records = new RecordBuffer();
      for (int routingHash : span.routingHashes) {
        int partition = retired.selectPartition(routingHash);
        RecordCursor cursor = unstored.get(partition);
        if (storedCounts[partition]-- <= 0) {
          if (!cursor.advance()) {
            throw new IllegalStateException(
                "an unstored record of partition " + partition + " is not buffered");
          }
          records.addRecord(routingHash, cursor.getArray(), cursor.getOffset(), cursor.getLength());
        }
      }
      for (PartitionStream stream : streams) {
        StreamPosition stored = stream.getStoredPosition();
        span.endPositions.computeIfPresent(
            stream, (unused, end) -> end.recordCount() > stored.recordCount() ? stored : end);
      }
      routeRecords(records, retiredIndex + 1, span);
    }
  }
}
