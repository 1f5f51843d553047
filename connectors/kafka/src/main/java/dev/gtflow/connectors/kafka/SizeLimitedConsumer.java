package dev.gtflow.connectors.kafka;

import dev.gtflow.api.codec.Codecs;
import java.time.Duration;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.errors.SerializationException;

/**
 * Limits the decompressed size of a poll's values, for which Kafka has no setting. If a
 * deserializer throws, the consumer returns the earlier records, and retries in the next poll.
 */
final class SizeLimitedConsumer extends KafkaConsumer<String, byte[]> {
  private static final long MAX_POLL_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private final AtomicLong polledBytes;

  SizeLimitedConsumer(Properties properties) {
    this(properties, new AtomicLong());
  }

  private SizeLimitedConsumer(Properties properties, AtomicLong polledBytes) {
    super(
        properties,
        (topic, key) -> key == null ? null : Codecs.STRING.decode(key, 0, key.length),
        (topic, value) -> {
          if (polledBytes.getPlain() > MAX_POLL_BYTES) {
            throw new SerializationException("the poll exceeds " + MAX_POLL_BYTES + " bytes");
          }
          polledBytes.setPlain(polledBytes.getPlain() + (value == null ? 0 : value.length));
          return value;
        });
    this.polledBytes = polledBytes;
  }

  /** Returns a polled key's bytes. This codec also preserves those that are not UTF-8. */
  static byte[] getKeyBytes(String key) {
    return Codecs.STRING.encode(key);
  }

  @Override
  public ConsumerRecords<String, byte[]> poll(Duration timeout) {
    polledBytes.setPlain(0);
    return super.poll(timeout);
  }
}
