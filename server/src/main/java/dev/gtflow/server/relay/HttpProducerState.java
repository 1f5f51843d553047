package dev.gtflow.server.relay;

import dev.gtflow.protocol.ingest.StreamPosition;
import java.util.List;

/**
 * What a relay remembers of one HTTP producer.
 *
 * @param boundaries ends with the producer's position
 * @param relaySequence the relay's record count after this producer's last record
 */
record HttpProducerState(List<StreamPosition> boundaries, long relaySequence) {
  static final HttpProducerState INITIAL = new HttpProducerState(List.of(StreamPosition.START), 0);

  StreamPosition getPosition() {
    return boundaries.get(boundaries.size() - 1);
  }
}
