package dev.gtflow.client.producer;

import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.range.HashRange;
import java.util.LinkedHashMap;
import java.util.Map;

/** Consecutive records of a producer's stream that are acknowledged as a unit. */
final class Span {
  /** For each range that is known to have stored any of them, the number after its last one. */
  final Map<HashRange, Long> storedSequences = new LinkedHashMap<>();

  StreamPosition end = StreamPosition.START;

  /** How many {@link PartitionStream.Part}s with these records are unacknowledged. */
  int pendingCount;

  /** Its share of the producer's buffer, apart from its records. */
  long byteCount;

  void recordStored(HashRange range, long endSequence) {
    storedSequences.merge(range, endSequence, Math::max);
  }
}
