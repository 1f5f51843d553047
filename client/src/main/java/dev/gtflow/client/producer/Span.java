package dev.gtflow.client.producer;

import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.range.HashRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Consecutive records of a producer's stream that are acknowledged as a unit. */
final class Span {
  /** The approximate heap cost of a {@link Part}. */
  private static final int PART_BYTES = 32;

  /** Each record retains its routing hash, and its share of an array of gaps. */
  private static final int RECORD_BYTES = Integer.BYTES + 1;

  /** Those records of one append that no range had. The stream is at {@code end} after it. */
  record Append(StreamPosition end, RecordHashes hashes) {}

  /** The span's records for {@code stream} are numbered below {@code endSequence}. */
  private record Part(PartitionStream stream, long endSequence) {}

  final List<Append> appends = new ArrayList<>(1);

  /** For each range that has stored records apart from the parts, the number after its last one. */
  final Map<HashRange, Long> storedSequences = new LinkedHashMap<>();

  StreamPosition end = StreamPosition.START;
  private final List<Part> parts = new ArrayList<>();
  private int acknowledgedPartCount;
  private long recordCount;

  /** Returns the memory that this span retains apart from its batches. */
  long computeCost() {
    return recordCount * RECORD_BYTES + (long) parts.size() * PART_BYTES;
  }

  void addAppend(RecordBuffer records) {
    appends.add(new Append(end, records.copyHashes()));
    recordCount += records.getRecordCount();
  }

  void addPart(PartitionStream stream, long endSequence) {
    parts.add(new Part(stream, endSequence));
  }

  void recordStored(HashRange range, long endSequence) {
    storedSequences.merge(range, endSequence, Math::max);
  }

  boolean isAcknowledged() {
    for (; acknowledgedPartCount < parts.size(); acknowledgedPartCount++) {
      Part part = parts.get(acknowledgedPartCount);
      if (part.stream().sender.getAcknowledgedSequence() < part.endSequence()) {
        return false;
      }
    }
    return true;
  }

  /** Notes in each part's stream that this span has joined the acknowledged prefix. */
  void finishParts() {
    for (Part part : parts) {
      part.stream().prefixSequence = part.endSequence();
    }
  }

  /**
   * Keeps only what {@code streams} have acknowledged, since their other records are routed again.
   */
  void removeParts(Set<PartitionStream> streams) {
    for (Part part : parts) {
      if (streams.contains(part.stream())) {
        recordStored(
            part.stream().range,
            Math.min(part.endSequence(), part.stream().sender.getAcknowledgedSequence()));
      }
    }
    parts.removeIf(part -> streams.contains(part.stream()));
    acknowledgedPartCount = 0;
  }
}
