package dev.gtflow.server.relay;

import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import java.util.ArrayList;
import java.util.List;

/**
 * What a relay remembers of one HTTP producer.
 *
 * @param boundaries the positions around its first record, and around its latest requests
 * @param relaySequence the relay's record count after this producer's last record
 */
record HttpProducerState(List<StreamPosition> boundaries, long relaySequence) {
  static final HttpProducerState INITIAL = new HttpProducerState(List.of(StreamPosition.START), 0);

  private static final int MAX_BOUNDARY_COUNT = 11;
  private static final int PERMANENT_BOUNDARY_COUNT = 2;

  StreamPosition getPosition() {
    return boundaries.get(boundaries.size() - 1);
  }

  HttpProducerState addRecords(Bytes records, int recordCount, long newRelaySequence) {
    List<StreamPosition> latest = new ArrayList<>(boundaries);
    // Remembering the first record detects an id that is reused for new input from sequence 0.
    if (boundaries.size() == 1 && recordCount > 1) {
      latest.add(StreamPosition.START.advance(RecordCursor.takeRecords(records, 1), 1));
    }
    latest.add(getPosition().advance(records, recordCount));
    if (latest.size() > MAX_BOUNDARY_COUNT) {
      latest.remove(PERMANENT_BOUNDARY_COUNT);
    }
    return new HttpProducerState(latest, newRelaySequence);
  }

  /** Returns whether {@code request} covers one of the latest requests with different records. */
  boolean contradicts(RelayRequest request) {
    for (int index = 1; index < boundaries.size(); index++) {
      StreamPosition start = boundaries.get(index - 1);
      StreamPosition end = boundaries.get(index);
      if (start.recordCount() >= request.sequence()
          && end.recordCount() <= request.sequence() + request.recordCount()) {
        int recordCount = (int) (end.recordCount() - start.recordCount());
        Bytes rest =
            RecordCursor.skipRecords(request.records(), start.recordCount() - request.sequence());

        if (!start.advance(RecordCursor.takeRecords(rest, recordCount), recordCount).equals(end)) {
          return true;
        }
      }
    }
    return false;
  }
}
