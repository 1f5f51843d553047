package dev.gtflow.client;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.WireFormat;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * A producer's acknowledged prefix. A new instance that is opened with it continues with the record
 * that has index {@code recordCount}, instead of sending everything again.
 *
 * @param clusterId needed because every cluster numbers its jobs from 1; 0 if unknown
 * @param positions how that prefix divides among the partitions
 */
public record ResumeToken(
    long clusterId,
    long jobId,
    String sourceName,
    String producerId,
    long recordCount,
    Map<TaskId, StreamPosition> positions) {
  private static final int FORMAT_VERSION = 2;
  private static final long UNKNOWN_CLUSTER_ID = 0;

  /** The form without a cluster id, which stored tokens and relay checkpoints may have. */
  public record Version1(
      long jobId,
      String sourceName,
      String producerId,
      long recordCount,
      Map<TaskId, StreamPosition> positions) {
    public ResumeToken toToken() {
      return new ResumeToken(jobId, sourceName, producerId, recordCount, positions);
    }
  }

  public ResumeToken {
    positions = Collections.unmodifiableMap(new TreeMap<>(positions));
  }

  /** Creates a token that names no cluster. */
  public ResumeToken(
      long jobId,
      String sourceName,
      String producerId,
      long recordCount,
      Map<TaskId, StreamPosition> positions) {
    this(UNKNOWN_CLUSTER_ID, jobId, sourceName, producerId, recordCount, positions);
  }

  /** Parses the result of {@link #encode}, or throws {@link IllegalArgumentException}. */
  public static ResumeToken decode(String text) {
    return TokenText.decode(
        ResumeToken.class,
        text,
        Map.of(
            1,
            content -> WireFormat.of(Version1.class).decode(content).toToken(),
            FORMAT_VERSION,
            WireFormat.of(ResumeToken.class)::decode));
  }

  /** Returns URL-safe text. */
  public String encode() {
    return TokenText.encode(ResumeToken.class, FORMAT_VERSION, this);
  }

  /**
   * Throws a {@link RequestException} if this is a token of another source, job or cluster. One
   * without records is valid for any job.
   */
  public void checkSource(long expectedClusterId, long expectedJobId, String expectedSourceName) {
    if (recordCount > 0 && clusterId != UNKNOWN_CLUSTER_ID && clusterId != expectedClusterId) {
      throw new RequestException(
          ProducerErrors.POSITION_AHEAD,
          "the resume token is for another cluster, or for this one before it was created again");
    }
    if ((recordCount > 0 && jobId != expectedJobId) || !sourceName.equals(expectedSourceName)) {
      throw new RequestException(
          ProducerErrors.POSITION_AHEAD,
          "the resume token is for source \"%s\" of job %s, not source \"%s\" of job %s"
              .formatted(sourceName, jobId, expectedSourceName, expectedJobId));
    }
  }
}
