package dev.gtflow.client.producer;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.RangeSequence;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeTable;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Divides a producer's numbered stream among the current hash ranges, without the records that
 * those have already, and maps their acknowledgments back onto a prefix of the stream. It exists
 * from the first handshake on. See journal/producer-sequences.md.
 */
final class ProducerSequence {

  private final ProducerSession session;
  private final ProducerSettings settings;
  private final int sourceGroupId;
  private final CountedOverlap counted;
  private final StreamVerifier verifier;
  private final Deque<Span> spans = new ArrayDeque<>();

  /** See {@link StreamCoverage#sequences}. It lacks the streams' own, which change more often. */
  private final RangeTable<Long> acknowledgedSequences = new RangeTable<>(0L);

  /** What replaced tasks have acknowledged, also beyond the prefix. Their children must have it. */
  private final RangeTable<Long> replacedSequences = new RangeTable<>(0L);

  /**
   * Bounds the new records that are held during an overlap. The earlier instance had them in its
   * buffer too, so the same input needs no more than that, and a margin for other batch sizes.
   */
  private final long maxPinnedBytes;

  private StoredRanges stored;
  private Map<TaskId, PartitionStream> streams = Map.of();
  private BatchSplitter splitter;
  private StreamPosition acknowledged;
  private long appendedCount;
  private long spanBytes;

  /** Whether all streams are. */
  private boolean isExclusive;

  /** Whether the last append ended before the stored records did. */
  private boolean isSpanOpen;

  ProducerSequence(
      ProducerSession session,
      ProducerSettings settings,
      JobEndpoints.Endpoint source,
      Map<TaskId, ProducerRequest.Response> states) {
    this.session = session;
    this.settings = settings;
    sourceGroupId = source.generations().get(0).groupId();
    maxPinnedBytes =
        Math.max(settings.bufferBytes(), ProducerSettings.DEFAULT_BUFFER_BYTES)
            + ProducerSettings.DEFAULT_BUFFER_BYTES / 2;
    SequencePrefix start = settings.start();
    appendedCount = start.recordCount();
    acknowledged =
        new StreamPosition(appendedCount, start.coverage().map(StreamCoverage::checksum).orElse(0));
    start
        .coverage()
        .ifPresent(
            coverage ->
                coverage
                    .sequences()
                    .forEach(each -> raiseAcknowledgedSequence(each.range(), each.sequence())));
    stored = new StoredRanges(session.routes, states);
    counted = createCountedOverlap();
    verifier = new StreamVerifier(session, acknowledged, counted);
    createStreams(source, states);
  }

  long getAppendedCount() {
    return appendedCount;
  }

  long getAcknowledgedCount() {
    return acknowledged.recordCount();
  }

  /** Returns the memory that acknowledgments will free, which is none during an overlap. */
  long getBufferedBytes() {
    return getOverlapCount() == 0 ? countRetainedBytes() : 0;
  }

  /** Returns how many records of earlier instances have not been appended again yet. */
  long getOverlapCount() {
    return settings.hasOwnSequences() ? 0 : verifier.getOverlapCount();
  }

  Collection<PartitionStream> getStreams() {
    return streams.values();
  }

  ProducerPosition getLatestStoredPosition() {
    return stored.getLatestPosition();
  }

  long getLowestStoredSequence() {
    return stored.getLowestSequence(HashRange.FULL);
  }

  SequencePrefix getAcknowledgedPrefix() {
    List<RangeSequence> sequences = listAcknowledgedSequences();
    if (!sequences.isEmpty()) {
      return new SequencePrefix(
          getAcknowledgedCount(),
          Map.of(),
          Optional.of(new StreamCoverage(sourceGroupId, acknowledged.hash(), sequences)));
    }
    boolean isAtStart = getAcknowledgedCount() == settings.start().recordCount();
    return new SequencePrefix(
        getAcknowledgedCount(),
        isAtStart ? getCountedStart() : counted.getStoredPositions(),
        Optional.empty());
  }

  /** Returns a new overlap from the producer's start to the counted positions. */
  CountedOverlap createCountedOverlap() {
    long jobId = session.routes.getJobId();
    Map<TaskId, StreamPosition> storedPositions =
        new CountedOverlap(jobId, stored.getCountedPositions(), Map.of()).getStoredPositions();
    Map<TaskId, StreamPosition> start =
        settings.start().coverage().isPresent() ? storedPositions : getCountedStart();
    start.forEach(
        (task, position) -> {
          long storedCount = storedPositions.getOrDefault(task, StreamPosition.START).recordCount();
          if (storedCount < position.recordCount()) {
            throw session.createPositionError("task " + task, storedCount, position.recordCount());
          }
        });
    CountedOverlap overlap = new CountedOverlap(jobId, stored.getCountedPositions(), start);
    if (overlap.hasMismatch()) {
      throw session.createMismatchError("differs from");
    }
    return overlap;
  }

  /** Moves the records that an old generation did not store to the one that has replaced it. */
  void replaceGeneration(
      JobEndpoints.Endpoint source, Map<TaskId, ProducerRequest.Response> states) {
    stored = new StoredRanges(session.routes, states);
    UnacknowledgedRecords unacknowledged = removeStreams(getStreams());
    createStreams(source, states);
    rerouteRecords(unacknowledged);
  }

  /**
   * Follows any number of splits and merges. The records of replaced tasks wait in streams without
   * grants, and all other streams continue.
   */
  void replaceRanges(int groupId, RangeMap rangeMap) {
    Map<TaskId, PartitionStream> replaced = streams;
    streams = new LinkedHashMap<>();
    for (RangeMap.Entry entry : rangeMap.entries()) {
      TaskId task = new TaskId(session.routes.getJobId(), groupId, entry.partition());
      PartitionStream stream = replaced.get(task);
      if (stream == null) {
        stream =
            new PartitionStream(
                session, task, entry.range(), ProducerRequest.NO_GRANT, ProducerPosition.START);
        stream.isExclusive =
            replaced.values().stream()
                .allMatch(parent -> parent.isExclusive || !parent.range.overlaps(entry.range()));
      }
      streams.put(task, stream);
    }
    replaced.keySet().removeAll(streams.keySet());
    UnacknowledgedRecords unacknowledged = removeStreams(replaced.values());
    splitter = new BatchSplitter(rangeMap, getStreams());
    updateExclusiveness();
    rerouteRecords(unacknowledged);
  }

  /**
   * Takes the grant of a new task, or of a suspended one that an earlier instance may have used.
   */
  void acceptGrant(TaskId task, ProducerRequest.Response grant) {
    PartitionStream stream = requireNonNull(streams.get(task));
    UnacknowledgedRecords unacknowledged = removeRecords(List.of(stream));
    stream.acceptGrant(grant);
    updateExclusiveness();
    StoredRanges granted = new StoredRanges();
    granted.addResponse(stream.range, grant);
    requireAcknowledgedRecords(granted, stream.range);
    stored.addResponse(stream.range, grant);
    expectStoredPrefixes(stream.range);
    rerouteRecords(unacknowledged);
  }

  /** Adds at least one record. {@code ownChecksum} applies to records with their own numbers. */
  void appendRecords(RecordBuffer records, int ownChecksum) {
    // A prefix cannot end within the overlap, which may have any number of appends.
    if (!isSpanOpen) {
      spans.add(new Span());
    }
    Span span = spans.getLast();
    appendedCount = records.getSequence(records.getRecordCount() - 1) + 1;
    RecordBuffer remaining =
        settings.hasOwnSequences() ? records : verifier.addRecords(records, !isExclusive);
    span.end =
        settings.hasOwnSequences()
            ? new StreamPosition(appendedCount, ownChecksum)
            : verifier.getPosition();
    spanBytes -= span.computeCost();
    remaining = stored.removeStoredRecords(remaining, span);
    if (remaining.getRecordCount() > 0) {
      span.addAppend(remaining);
      splitter.splitRecords(remaining, span.end, span);
    }
    spanBytes += span.computeCost();
    isSpanOpen = getOverlapCount() > 0;
    if (isSpanOpen && session.batchBytes + spanBytes > maxPinnedBytes) {
      throw new RequestException(
          ProducerErrors.UNVERIFIABLE_REPEAT,
          ("new records have filled the buffer, but %s that producer \"%s\" already sent were not repeated;"
                  + " repeat the same input with a buffer and a heap as large as before, or use a new producer id for new input")
              .formatted(getOverlapCount(), session.producerId));
    }
  }

  /** Extends the acknowledged prefix as far as possible, and returns whether it grew. */
  boolean advancePrefix() {
    long previousCount = getAcknowledgedCount();
    while (!spans.isEmpty() && spans.element().isAcknowledged() && getOverlapCount() == 0) {
      Span span = spans.remove();
      span.storedSequences.forEach(this::raiseAcknowledgedSequence);
      acknowledged = span.end;
      span.finishParts();
      spanBytes -= span.computeCost();
    }
    verifier.removeHistoryBefore(getAcknowledgedCount());
    session.recordCapacity(getBufferedBytes() < settings.bufferBytes());
    return getAcknowledgedCount() > previousCount;
  }

  private long countRetainedBytes() {
    return session.batchBytes + spanBytes + verifier.getHistoryBytes();
  }

  /** The resume token may be that of a job from whose backup this one was restored. */
  private Map<TaskId, StreamPosition> getCountedStart() {
    Map<TaskId, StreamPosition> positions = new TreeMap<>();
    settings
        .start()
        .countedPositions()
        .forEach(
            (task, position) -> positions.put(task.withJobId(session.routes.getJobId()), position));
    return positions;
  }

  private void createStreams(
      JobEndpoints.Endpoint source, Map<TaskId, ProducerRequest.Response> states) {
    requireAcknowledgedRecords(stored, HashRange.FULL);
    expectStoredPrefixes(HashRange.FULL);
    int groupId = source.getCurrentGeneration().groupId();
    RangeMap rangeMap = session.routes.getRangeMap(groupId);
    streams = new LinkedHashMap<>();
    for (RangeMap.Entry entry : rangeMap.entries()) {
      TaskId task = new TaskId(session.routes.getJobId(), groupId, entry.partition());
      ProducerRequest.Response state = requireNonNull(states.get(task));
      streams.put(
          task,
          new PartitionStream(session, task, entry.range(), state.grantId(), state.position()));
    }
    updateExclusiveness();
    splitter = new BatchSplitter(rangeMap, getStreams());
  }

  private void updateExclusiveness() {
    isExclusive = getStreams().stream().allMatch(stream -> stream.isExclusive);
  }

  private void expectStoredPrefixes(HashRange range) {
    if (!settings.hasOwnSequences()) {
      stored
          .listPositions(range)
          .forEach(position -> verifier.expectPrefix(position.getSentPrefix()));
    }
  }

  /** A range that has lost acknowledged records would take the next batch for complete. */
  private void requireAcknowledgedRecords(StoredRanges positions, HashRange range) {
    for (RangeTable<Long> table : List.of(acknowledgedSequences, replacedSequences)) {
      for (RangeTable.Piece<Long> piece : table.listPieces(range)) {
        long storedSequence = positions.getLowestSequence(piece.range());
        if (storedSequence < piece.value()) {
          throw session.createPositionError(
              "hash range " + piece.range(), storedSequence, piece.value());
        }
      }
    }
  }

  /** Keeps what the replaced streams have acknowledged, and returns their other records. */
  private UnacknowledgedRecords removeStreams(Collection<PartitionStream> removed) {
    for (PartitionStream stream : removed) {
      raiseAcknowledgedSequence(stream.range, stream.prefixSequence);
      replacedSequences.updateValues(
          stream.range, known -> Math.max(known, stream.sender.getAcknowledgedSequence()));
    }
    return removeRecords(removed);
  }

  private UnacknowledgedRecords removeRecords(Collection<PartitionStream> removed) {
    Set<PartitionStream> removedSet = Set.copyOf(removed);
    spans.forEach(span -> span.removeParts(removedSet));
    return new UnacknowledgedRecords(removed);
  }

  private void rerouteRecords(UnacknowledgedRecords unacknowledged) {
    spanBytes = 0;
    for (Span span : spans) {
      for (Span.Append append : span.appends) {
        splitter.splitRecords(
            stored.removeStoredRecords(unacknowledged.takeRecords(append), span),
            append.end(),
            span);
      }
      spanBytes += span.computeCost();
    }
  }

  private List<RangeSequence> listAcknowledgedSequences() {
    getStreams().forEach(stream -> raiseAcknowledgedSequence(stream.range, stream.prefixSequence));
    return RangeSequence.listPieces(acknowledgedSequences, 0);
  }

  private void raiseAcknowledgedSequence(HashRange range, long sequence) {
    acknowledgedSequences.updateValues(range, known -> Math.max(known, sequence));
  }
}
