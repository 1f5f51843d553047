package dev.gtflow.client;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.wire.WireFormat;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * A producer's acknowledged prefix. A new instance that is opened with it continues with the record
 * that has index {@code recordCount}, instead of sending everything again.
 *
 * @param positions how that prefix divides among the partitions
 */
public record ResumeToken(
    long jobId,
    String sourceName,
    String producerId,
    long recordCount,
    Map<TaskId, StreamPosition> positions) {
  private static final int FORMAT_VERSION = 1;

  public ResumeToken {
    positions = Collections.unmodifiableMap(new TreeMap<>(positions));
  }

  /** Parses the result of {@link #encode}, or throws {@link IllegalArgumentException}. */
  public static ResumeToken decode(String text) {
    return TokenText.decode(
        ResumeToken.class, text, Map.of(FORMAT_VERSION, WireFormat.of(ResumeToken.class)::decode));
  }

  /** Returns URL-safe text. */
  public String encode() {
    return TokenText.encode(ResumeToken.class, FORMAT_VERSION, this);
  }
}
