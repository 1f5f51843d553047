package dev.gtflow.client;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * A position in one sink. It stays valid across failovers, upgrades and repartitioning.
 *
 * @param clusterId needed because every cluster numbers its jobs from 1; 0 if unknown
 * @param offsets the next offset of each partition; an absent partition is at offset 0, and {@link
 *     ReadRequest#EARLIEST} marks one that a reader without a cursor has not reached yet
 */
public record Cursor(long clusterId, long jobId, String sinkName, Map<TaskId, Long> offsets) {
  private static final int FORMAT_VERSION = 2;
  private static final long UNKNOWN_CLUSTER_ID = 0;

  private record Version1(long jobId, String sinkName, Map<TaskId, Long> offsets) {}

  public Cursor {
    offsets = Collections.unmodifiableMap(new TreeMap<>(offsets));
  }

  /** Creates a cursor that any cluster accepts. */
  public Cursor(long jobId, String sinkName, Map<TaskId, Long> offsets) {
    this(UNKNOWN_CLUSTER_ID, jobId, sinkName, offsets);
  }

  /** Parses the result of {@link #encode}, or throws {@link IllegalArgumentException}. */
  public static Cursor decode(String text) {
    return TokenText.decode(
        Cursor.class,
        text,
        Map.of(1, Cursor::decodeVersion1, FORMAT_VERSION, WireFormat.of(Cursor.class)::decode));
  }

  /** Returns URL-safe text. */
  public String encode() {
    return TokenText.encode(Cursor.class, FORMAT_VERSION, this);
  }

  /** Throws a {@link RequestException} if this is a cursor of another sink, job or cluster. */
  public void checkSink(long expectedClusterId, long expectedJobId, String expectedSinkName) {
    if (clusterId != UNKNOWN_CLUSTER_ID && clusterId != expectedClusterId) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          "the cursor is for another cluster, or for this one before it was created again");
    }
    if (jobId != expectedJobId || !sinkName.equals(expectedSinkName)) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          "the cursor is for sink \"%s\" of job %s, not sink \"%s\" of job %s"
              .formatted(sinkName, jobId, expectedSinkName, expectedJobId));
    }
  }

  private static Cursor decodeVersion1(Bytes content) {
    Version1 cursor = WireFormat.of(Version1.class).decode(content);
    return new Cursor(cursor.jobId(), cursor.sinkName(), cursor.offsets());
  }
}
