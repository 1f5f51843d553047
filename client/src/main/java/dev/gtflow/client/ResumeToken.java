package dev.gtflow.client;

import dev.gtflow.client.producer.StreamCoverage;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.Since;
import dev.gtflow.protocol.wire.WireFormat;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A producer's acknowledged prefix. A new instance that is opened with it continues with the record
 * that has index {@code recordCount}, instead of sending everything again.
 *
 * @param clusterId needed because every cluster numbers its jobs from 1; 0 if unknown
 * @param positions without {@code coverage}, how that prefix divides among partitions that stored
 *     it at format level 3 or lower
 * @param coverage present once the prefix has a record that was stored by its number
 */
public record ResumeToken(
    long clusterId,
    long jobId,
    String sourceName,
    String producerId,
    long recordCount,
    Map<TaskId, StreamPosition> positions,
    @Since(FormatLevel.V4) Optional<StreamCoverage> coverage) {
  private static final int FORMAT_VERSION = 3;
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

  public ResumeToken(
      long clusterId,
      long jobId,
      String sourceName,
      String producerId,
      long recordCount,
      Map<TaskId, StreamPosition> positions) {
    this(clusterId, jobId, sourceName, producerId, recordCount, positions, Optional.empty());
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
            2,
            WireFormat.of(ResumeToken.class)::decode,
            FORMAT_VERSION,
            content -> WireFormat.of(ResumeToken.class).decode(content, FormatLevel.V4)));
  }

  /** Returns URL-safe text. */
  public String encode() {
    return TokenText.encode(ResumeToken.class, FORMAT_VERSION, FormatLevel.V4, this);
  }

  public boolean hasRecords() {
    return recordCount > 0 || !positions.isEmpty();
  }

  /** Returns the task groups of the source that this token names. */
  IntStream streamGroupIds() {
    return IntStream.concat(
        positions.keySet().stream().mapToInt(TaskId::groupId),
        coverage.stream().mapToInt(StreamCoverage::sourceGroupId));
  }

  /**
   * Throws a {@link RequestException} if this is a token of another source, job or cluster. One
   * without records is valid for any job.
   */
  public void checkSource(long expectedClusterId, long expectedJobId, String expectedSourceName) {
    if (hasRecords() && clusterId != UNKNOWN_CLUSTER_ID && clusterId != expectedClusterId) {
      throw new RequestException(
          ProducerErrors.POSITION_AHEAD,
          "the resume token is for another cluster, or for this one before it was created again");
    }
    if ((hasRecords() && jobId != expectedJobId) || !sourceName.equals(expectedSourceName)) {
      throw new RequestException(
          ProducerErrors.POSITION_AHEAD,
          "the resume token is for source \"%s\" of job %s, not source \"%s\" of job %s"
              .formatted(sourceName, jobId, expectedSourceName, expectedJobId));
    }
  }
}
