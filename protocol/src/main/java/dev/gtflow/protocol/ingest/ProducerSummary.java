package dev.gtflow.protocol.ingest;

/**
 * What a source knows of one producer id.
 *
 * @param recordCount the number after the producer's last stored record
 * @param idleMinutes how long the job has run since the producer last contacted it
 */
public record ProducerSummary(String id, boolean usesHttp, long recordCount, long idleMinutes) {
  /** Combines the summaries of two partitions. */
  public ProducerSummary merge(ProducerSummary other) {
    return new ProducerSummary(
        id,
        usesHttp || other.usesHttp,
        Math.max(recordCount, other.recordCount),
        Math.min(idleMinutes, other.idleMinutes));
  }

  public ProducerSummary addIdleMinutes(long addedMinutes) {
    return new ProducerSummary(id, usesHttp, recordCount, idleMinutes + addedMinutes);
  }
}
