package dev.gtflow.connectors.kafka;

import dev.gtflow.client.ResumeToken;
import dev.gtflow.protocol.wire.FormatVersions;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * A Kafka offset before which the job has all records. Its leader epoch is that of the preceding
 * record, by which the consumer detects a truncated log.
 *
 * @param token covers at least those records
 * @param recordCount how many they are; a restored job's replay must find as many
 */
record SourcePosition(
    OffsetAndMetadata offset, ResumeToken token, long recordCount, OffsetNumbering numbering) {
  static final int NO_EPOCH = -1;

  /**
   * Version 1 has only an offset and a token, and version 2 adds the leader epoch. Their tokens
   * count records instead of numbering them by offset.
   */
  private static final int FORMAT_VERSION = 3;

  static OffsetAndMetadata createOffset(long offset, int leaderEpoch) {
    return new OffsetAndMetadata(
        offset, Optional.of(leaderEpoch).filter(epoch -> epoch != NO_EPOCH), "");
  }

  static SourcePosition decode(String text) {
    List<String> parts = List.of(text.split(" ", -1));
    long version = parts.size() > 2 ? Long.parseLong(parts.get(2)) : 1;
    FormatVersions.requireVersion("the position", version, 1, FORMAT_VERSION);
    OffsetAndMetadata offset =
        createOffset(
            Long.parseLong(parts.get(0)), version > 1 ? Integer.parseInt(parts.get(3)) : NO_EPOCH);
    ResumeToken token = ResumeToken.decode(parts.get(1));
    return version < FORMAT_VERSION
        ? new SourcePosition(offset, token, token.recordCount(), OffsetNumbering.IDENTITY)
        : new SourcePosition(
            offset,
            token,
            Long.parseLong(parts.get(4)),
            OffsetNumbering.decode(parts.subList(5, parts.size())));
  }

  /**
   * Returns whether {@link #recordCount} is the token's, and so includes stored {@link
   * SendIntent}s.
   */
  boolean isCounted() {
    return token.coverage().isEmpty() && token.recordCount() > 0;
  }

  String encode() {
    return "%s %s %s %s %s%s"
        .formatted(
            offset.offset(),
            token.encode(),
            FORMAT_VERSION,
            offset.leaderEpoch().orElse(NO_EPOCH),
            recordCount,
            numbering.encode());
  }
}
