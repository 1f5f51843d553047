package dev.gtflow.connectors.kafka;

import dev.gtflow.client.ResumeToken;
import dev.gtflow.protocol.wire.FormatVersions;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * The Kafka offset at which the records after {@code token} start. Its leader epoch is that of the
 * preceding record, by which the consumer detects a truncated log.
 *
 * @param truncatedOffsetCount how many offsets all accepted truncations have removed. {@code token}
 *     may count a record for each
 */
record SourcePosition(OffsetAndMetadata offset, ResumeToken token, long truncatedOffsetCount) {
  static final int NO_EPOCH = -1;

  /** Also the version of each {@link SendIntent}. Version 1 has only an offset and a token. */
  private static final int FORMAT_VERSION = 2;

  static OffsetAndMetadata createOffset(long offset, int leaderEpoch) {
    return new OffsetAndMetadata(
        offset, Optional.of(leaderEpoch).filter(epoch -> epoch != NO_EPOCH), "");
  }

  static SourcePosition decode(String text) {
    String[] parts = text.split(" ", -1);
    int leaderEpoch = NO_EPOCH;
    if (parts.length > 2) {
      FormatVersions.requireVersion("the position", Long.parseLong(parts[2]), FORMAT_VERSION);
      leaderEpoch = Integer.parseInt(parts[3]);
    }
    return new SourcePosition(
        createOffset(Long.parseLong(parts[0]), leaderEpoch),
        ResumeToken.decode(parts[1]),
        parts.length > 4 ? Long.parseLong(parts[4]) : 0);
  }

  String encode() {
    // Earlier releases ignore the fifth field.
    return "%s %s %s %s"
            .formatted(
                offset.offset(),
                token.encode(),
                FORMAT_VERSION,
                offset.leaderEpoch().orElse(NO_EPOCH))
        + (truncatedOffsetCount == 0 ? "" : " " + truncatedOffsetCount);
  }
}
