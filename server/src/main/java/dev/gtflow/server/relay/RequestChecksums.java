package dev.gtflow.server.relay;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.ingest.RunningPosition;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checksums of the latest requests of a relay's HTTP producers, against which repeats are verified.
 * A repeat can be verified if the running checksum is known at both of its ends. That is so at the
 * boundaries of each producer's last requests, and after every record of the most recent ones.
 */
final class RequestChecksums implements CheckpointParticipant {
  static final int MIN_REQUESTS_PER_PRODUCER = 8;
  static final int MAX_REQUESTS_PER_PRODUCER = 256;
  static final int MAX_HASHES_PER_PRODUCER = 128 << 10;
  static final int MAX_HASH_COUNT = 512 << 10;

  /** The heap cost of a request's objects, in hashes. */
  private static final int REQUEST_OVERHEAD = 32;

  private static final int FORMAT_VERSION = 1;
  private static final WireFormat<Section> FORMAT = WireFormat.of(Section.class);

  /** How the repeated part of a request compares with the stored records. */
  enum Comparison {
    EQUAL,
    DIFFERENT,
    UNKNOWN
  }

  /**
   * The new records of one request.
   *
   * @param start where the request began, if that is known, or else its new records
   * @param isContinuation whether it is a later slice of its request
   * @param hashes the running checksum after each of its last records, four bytes each
   */
  record Row(
      String producerId,
      StreamPosition start,
      StreamPosition end,
      boolean isContinuation,
      Bytes hashes) {
    /** Returns the lowest record count from which every position up to the end is known. */
    long getFirstHashedCount() {
      return end.recordCount() - Math.max(0, hashes.length() / Integer.BYTES - 1);
    }

    StreamPosition findNearestHashedPosition(long recordCount) {
      long count = Math.max(recordCount, getFirstHashedCount());
      if (count >= end.recordCount()) {
        return end;
      }
      int offset = (int) (count - getFirstHashedCount()) * Integer.BYTES;
      return new StreamPosition(count, hashes.asByteBuffer().getInt(hashes.offset() + offset));
    }

    Row withHashes(Bytes newHashes) {
      return new Row(producerId, start, end, isContinuation, newHashes);
    }

    int computeCost() {
      return hashes.isEmpty() ? 0 : hashes.length() / Integer.BYTES + REQUEST_OVERHEAD;
    }
  }

  record Section(int formatVersion, boolean isSnapshot, List<String> removedIds, List<Row> rows) {}

  private static final class ProducerRows {
    /** Oldest first, like {@link #hashedRows}, which follow these. */
    final Deque<Row> unhashedRows = new ArrayDeque<>(1);

    final Deque<Row> hashedRows = new ArrayDeque<>(1);

    /**
     * The running checksum of replayed records at both ends of the last such request. Not stored.
     */
    List<StreamPosition> replayedPositions = List.of();

    int hashCost;
    int unhashedRequestCount;

    Stream<Row> streamRows() {
      return Stream.concat(unhashedRows.stream(), hashedRows.stream());
    }
  }

  private record RowKey(String producerId, long endCount) {
    RowKey(Row row) {
      this(row.producerId(), row.end().recordCount());
    }
  }

  private final Map<String, ProducerRows> producers = new LinkedHashMap<>();

  /** Oldest first. */
  private final Map<RowKey, Row> hashedRowsByAge = new LinkedHashMap<>();

  private final List<Row> addedRows = new ArrayList<>();
  private final List<String> removedIds = new ArrayList<>();
  private int hashCost;
  private boolean isSnapshotDue;

  /**
   * Records the new records of a request, and returns the position after them.
   *
   * @param bodySequence where the request began, with records that were stored already
   */
  StreamPosition addRequest(
      String producerId, long bodySequence, StreamPosition start, NumberedRecords request) {
    StreamPosition bodyStart =
        bodySequence == start.recordCount()
            ? start
            : streamPositions(producerId, bodySequence, bodySequence, List.of())
                .findAny()
                .orElse(start);
    Bytes records = request.records();
    int recordCount = request.recordCount();
    int hashCount = Math.min(recordCount, MAX_HASHES_PER_PRODUCER - REQUEST_OVERHEAD);
    ByteBuffer hashes = ByteBuffer.allocate(hashCount * Integer.BYTES);
    RunningPosition position = new RunningPosition(start);
    RecordCursor cursor = new RecordCursor(records);
    for (int index = 0, offset = records.offset(); cursor.advance(); index++) {
      int endOffset = cursor.getOffset() + cursor.getLength();
      position.addRecords(records.array(), offset, endOffset - offset, 1);
      offset = endOffset;
      if (index >= recordCount - hashCount) {
        hashes.putInt(position.toPosition().hash());
      }
    }
    Row row =
        new Row(
            producerId,
            bodyStart,
            position.toPosition(),
            request.isContinuation(),
            Bytes.wrap(hashes.array()));
    addedRows.add(row);
    addRow(row);
    return row.end();
  }

  /**
   * Compares the records of {@code request} that are numbered below {@code stored}, the producer's
   * position, with those that were stored.
   */
  Comparison compareRepeat(String producerId, NumberedRecords request, StreamPosition stored) {
    return compareRepeat(producerId, request, stored, List.of(), /* isReplay= */ false);
  }

  /**
   * Also uses {@code boundaries} from elsewhere. Consecutive replays carry their running checksum
   * along, so that a difference shows when they reach a known position.
   */
  Comparison compareRepeat(
      String producerId,
      NumberedRecords request,
      StreamPosition stored,
      List<StreamPosition> boundaries,
      boolean isReplay) {
    long startCount = request.sequence();
    long endCount = Math.min(startCount + request.recordCount(), stored.recordCount());
    if (startCount >= endCount) {
      return Comparison.EQUAL;
    }
    List<StreamPosition> known =
        streamPositions(
                producerId,
                startCount,
                endCount,
                Stream.concat(Stream.of(StreamPosition.START, stored), boundaries.stream())
                    .toList())
            .sorted(Comparator.comparingLong(StreamPosition::recordCount))
            .collect(Collectors.toCollection(ArrayList::new));
    if (isReplay) {
      continueReplay(producerId, request, known);
    }
    if (known.isEmpty()) {
      return Comparison.UNKNOWN;
    }
    StreamPosition first = known.get(0);
    StreamPosition last = known.get(known.size() - 1);
    int comparedCount = (int) (last.recordCount() - first.recordCount());
    Bytes rest = RecordCursor.skipRecords(request.records(), first.recordCount() - startCount);
    if (!first.advance(RecordCursor.takeRecords(rest, comparedCount), comparedCount).equals(last)) {
      return Comparison.DIFFERENT;
    }
    return comparedCount == endCount - startCount ? Comparison.EQUAL : Comparison.UNKNOWN;
  }

  /** Returns the positions at both ends of a producer's last requests. */
  Set<StreamPosition> listBoundaries(String producerId) {
    List<Row> rows = producers.getOrDefault(producerId, new ProducerRows()).streamRows().toList();
    Set<StreamPosition> boundaries = new LinkedHashSet<>();
    int requestCount = 0;
    for (int index = rows.size() - 1;
        index >= 0 && requestCount < MIN_REQUESTS_PER_PRODUCER;
        index--) {
      if (!rows.get(index).isContinuation()) {
        requestCount++;
        boundaries.add(rows.get(index).start());
        if (index > 0) {
          boundaries.add(rows.get(index - 1).end());
        }
      }
    }
    return boundaries;
  }

  /** Returns whether a retained request of the producer began at or before {@code sequence}. */
  boolean coversSequence(String producerId, long sequence) {
    ProducerRows producer = producers.get(producerId);
    return producer != null
        && producer.streamRows().anyMatch(row -> row.start().recordCount() <= sequence);
  }

  void removeProducer(String producerId) {
    removeRows(producerId);
    removedIds.add(producerId);
  }

  /** Sets a producer's rows from format 1 of the relay's section, which had no other. */
  void restoreBoundaries(String producerId, List<StreamPosition> boundaries) {
    removeRows(producerId);
    for (int index = 1; index < boundaries.size(); index++) {
      addRow(
          new Row(
              producerId,
              boundaries.get(index - 1),
              boundaries.get(index),
              /* isContinuation= */ false,
              Bytes.EMPTY));
    }
  }

  @Override
  public boolean hasChanges() {
    return !addedRows.isEmpty() || !removedIds.isEmpty();
  }

  @Override
  public CheckpointSection writeSection() {
    List<Row> rows = isSnapshotDue ? listRows() : addedRows;
    Bytes section = FORMAT.encode(new Section(FORMAT_VERSION, isSnapshotDue, removedIds, rows));
    addedRows.clear();
    removedIds.clear();
    isSnapshotDue = false;
    return new CheckpointSection(section, () -> {});
  }

  @Override
  public void restoreSection(Bytes data) {
    Section section = FORMAT.decode(data);
    FormatVersions.requireVersion(
        "a section of HTTP request checksums", section.formatVersion(), FORMAT_VERSION);
    (section.isSnapshot() ? List.copyOf(producers.keySet()) : section.removedIds())
        .forEach(this::removeRows);
    for (Row row : section.rows()) {
      addRow(row.withHashes(row.hashes().compact()));
    }
  }

  @Override
  public void beginSnapshot() {
    isSnapshotDue = true;
  }

  @Override
  public boolean isSnapshotComplete() {
    return !isSnapshotDue;
  }

  /**
   * Lists rows with hashes by age, which is the order in which a restored instance discards them.
   */
  private List<Row> listRows() {
    return Stream.concat(
            producers.values().stream().flatMap(producer -> producer.unhashedRows.stream()),
            hashedRowsByAge.values().stream())
        .toList();
  }

  /** Returns known positions between two record counts, among them the lowest and the highest. */
  private Stream<StreamPosition> streamPositions(
      String producerId, long startCount, long endCount, List<StreamPosition> otherPositions) {
    Stream<StreamPosition> rowPositions =
        producers
            .getOrDefault(producerId, new ProducerRows())
            .streamRows()
            .flatMap(
                row ->
                    Stream.of(
                        row.start(),
                        row.findNearestHashedPosition(startCount),
                        row.findNearestHashedPosition(endCount)));
    return Stream.concat(otherPositions.stream(), rowPositions)
        .filter(
            position -> position.recordCount() >= startCount && position.recordCount() <= endCount);
  }

  /** Adds the start of {@code request} to {@code known} if an earlier replay leads there. */
  private void continueReplay(
      String producerId, NumberedRecords request, List<StreamPosition> known) {
    ProducerRows producer = producers.computeIfAbsent(producerId, unused -> new ProducerRows());
    Optional<StreamPosition> start =
        Stream.concat(known.stream(), producer.replayedPositions.stream())
            .filter(position -> position.recordCount() == request.sequence())
            .findFirst();
    if (start.isPresent()) {
      known.add(0, start.get());
      producer.replayedPositions =
          List.of(start.get(), start.get().advance(request.records(), request.recordCount()));
    }
  }

  private void addRow(Row row) {
    ProducerRows producer =
        producers.computeIfAbsent(row.producerId(), unused -> new ProducerRows());
    producer.hashedRows.add(row);
    producer.hashCost += row.computeCost();
    hashCost += row.computeCost();
    hashedRowsByAge.put(new RowKey(row), row);
    while (producer.hashCost > MAX_HASHES_PER_PRODUCER
        || producer.hashedRows.size() > MAX_REQUESTS_PER_PRODUCER) {
      discardOldestHashes(producer);
    }
    while (hashCost > MAX_HASH_COUNT) {
      discardOldestHashes(
          requireNonNull(producers.get(hashedRowsByAge.values().iterator().next().producerId())));
    }
  }

  private void discardOldestHashes(ProducerRows producer) {
    Row row = producer.hashedRows.remove();
    producer.hashCost -= row.computeCost();
    hashCost -= row.computeCost();
    hashedRowsByAge.remove(new RowKey(row));
    producer.unhashedRows.add(row.withHashes(Bytes.EMPTY));
    producer.unhashedRequestCount += row.isContinuation() ? 0 : 1;
    while (producer.unhashedRequestCount > MIN_REQUESTS_PER_PRODUCER
        || producer.unhashedRows.size() > MAX_REQUESTS_PER_PRODUCER) {
      producer.unhashedRequestCount -= producer.unhashedRows.remove().isContinuation() ? 0 : 1;
    }
  }

  private void removeRows(String producerId) {
    ProducerRows producer = producers.remove(producerId);
    while (producer != null && !producer.hashedRows.isEmpty()) {
      discardOldestHashes(producer);
    }
  }
}
