package dev.gtflow.api.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.codec.Text;
import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;

/**
 * What producers send to a source of a {@link BinaryFormat}: one record of a partitioned log, such
 * as a Kafka topic. One producer at a time must send a partition's records, in their order.
 *
 * @param partition the log's partition, which is unrelated to those of the job
 * @param timestampMillis the log's time of the record, in milliseconds since the Unix epoch
 * @param value empty for a deletion of the key
 */
public record BinaryRecord(
    int partition, Optional<byte[]> key, long timestampMillis, Optional<byte[]> value) {
  public static final Codec<BinaryRecord> CODEC = Codecs.ofRecord(BinaryRecord.class);

  /** In an event-time source, the value of this key is its partition's mark, as ISO 8601 text. */
  public static final String MARK_KEY = "gtflow.completeBefore";

  private static final byte[] MARK_KEY_BYTES = MARK_KEY.getBytes(UTF_8);

  /** Returns the name of a partition as an event-time producer. */
  public static String formatProducerName(int partition) {
    return "partition-" + partition;
  }

  /** Returns the time that this record states if it is a mark, and throws if that is invalid. */
  public Optional<Instant> findMark() {
    return key.filter(bytes -> Arrays.equals(bytes, MARK_KEY_BYTES))
        .map(bytes -> new String(value.orElseGet(() -> new byte[0]), UTF_8))
        .map(time -> MarkLine.parseTime(Text.of(time.strip())));
  }

  @Override
  public String toString() {
    return "partition "
        + partition
        + ", key "
        + key.map(Encodings::formatBytes).orElse("null")
        + ", value "
        + value.map(Encodings::formatBytes).orElse("null");
  }
}
