package dev.gtflow.server.upstream;

import dev.gtflow.client.Cursor;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.RecordAttributes;
import java.util.Optional;

/**
 * How far a source has processed the records of some hashes.
 *
 * @param cursor that of a reader of {@code range}, in its stored form. Empty before the first read
 * @param markMillis no later record of these hashes has an earlier event time
 */
record SourcePosition(HashRange range, Optional<String> cursor, long markMillis) {
  static SourcePosition createInitial(HashRange range) {
    return new SourcePosition(range, Optional.empty(), RecordAttributes.NO_MARK);
  }

  SourcePositions.Position decode() {
    return new SourcePositions.Position(range, cursor.map(Cursor::decode), markMillis);
  }
}
