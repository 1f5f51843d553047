package dev.gtflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaSinkCommandTest {
  record Trip(long distance, Optional<String> customer) {}

  @Test
  void findsTheKeyAfterAMemberNameWithInvalidUtf8() {
    String json = "{\"tags\":{\"\\uDCE8\":1},\"customer\":\"a\"}";

    assertThat(KafkaSinkCommand.extractKey(json, Codecs.STRING.getSchema(), "customer"))
        .isEqualTo("a");
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {"null", ""})
  void onlyAnEmptyOptionalGivesNoKey(@Nullable String customer) {
    Codec<Trip> codec = Codecs.ofRecord(Trip.class);
    WireWriter records = new WireWriter();
    records.writeBytes(Bytes.wrap(codec.encode(new Trip(1, Optional.ofNullable(customer)))));
    String json = new SinkBatch(0, 0, 0, 1, records.toBytes(), codec.getSchema()).toJson().get(0);

    assertThat(KafkaSinkCommand.extractKey(json, codec.getSchema(), "customer"))
        .isEqualTo(customer);
  }
}
