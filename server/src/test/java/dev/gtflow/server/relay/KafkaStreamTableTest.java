package dev.gtflow.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.server.relay.KafkaBatch.StreamKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KafkaStreamTableTest {
  private static final int CAPACITY = 3;
  private static final KafkaStream STREAM =
      new KafkaStream(1, 0, 5, Bytes.wrap(new byte[] {5, 0, 0, 0, 77, 0, 0, 0}));

  private long nowNanos;
  private final KafkaStreamTable table = new KafkaStreamTable(CAPACITY, () -> nowNanos);

  @Test
  void fullTableReplacesOnlyAStreamThatIsIdleAndFinished() {
    LongStream.range(0, CAPACITY).forEach(id -> table.putStream(createKey(id), STREAM));
    nowNanos += KafkaStreamTable.MIN_EXPIRY_NANOS - 1;
    assertThat(table.removeExpiredStreams(key -> true)).isFalse();

    table.findStream(createKey(0));
    nowNanos++;

    assertThat(table.removeExpiredStreams(key -> key.producerId() != 1)).isTrue();
    assertThat(listIds(table)).containsExactly(0L, 1L);
  }

  @Test
  void expiryIsLoggedAndAnOutageAddsNoAge() {
    List<Bytes> sections = new ArrayList<>();
    table.putStream(createKey(0), STREAM);
    sections.add(writeSection());
    nowNanos += KafkaStreamTable.EXPIRY_NANOS;
    table.removeExpiredStreams(key -> true);
    table.putStream(createKey(1), STREAM);
    sections.add(writeSection());

    nowNanos += 2 * KafkaStreamTable.EXPIRY_NANOS;
    KafkaStreamTable restored = new KafkaStreamTable(CAPACITY, () -> nowNanos);
    sections.forEach(restored::restoreSection);
    restored.removeExpiredStreams(key -> true);

    assertThat(listIds(restored)).containsExactly(1L);
    assertThat(restored.findStream(createKey(1))).contains(STREAM);
  }

  private Bytes writeSection() {
    return Bytes.concatenate(table.writeSection().parts());
  }

  private static List<Long> listIds(KafkaStreamTable streams) {
    return LongStream.range(0, CAPACITY)
        .filter(id -> streams.findStream(createKey(id)).isPresent())
        .boxed()
        .toList();
  }

  private static StreamKey createKey(long producerId) {
    return new StreamKey(producerId, 0);
  }
}
