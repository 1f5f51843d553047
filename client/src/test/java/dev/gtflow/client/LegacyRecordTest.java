package dev.gtflow.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.read.HistoryRun;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.testsupport.KnownIssue;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.1.0 wrote the first two records of a partition, and a later release the third. */
class LegacyRecordTest {
  private static final TaskId TASK = new TaskId(1, 0, 0);
  private static final Codec<String> CUSTOM_CODEC = new DelegatingCodec();

  /** Two of these look like a length and a text. */
  private static final List<String> VALUES = List.of("\1a", "AB-123", "\1b");

  private record DelegatingCodec() implements Codec<String> {
    @Override
    public Schema getSchema() {
      return Codecs.STRING.getSchema();
    }

    @Override
    public void write(Encoder encoder, String value) {
      Codecs.STRING.write(encoder, value);
    }

    @Override
    public String read(Decoder decoder) {
      return Codecs.STRING.read(decoder);
    }
  }

  @Test
  @KnownIssue(
      title = "Custom-codec records of the first release show a length byte",
      failurePattern = "AB-123")
  void jsonOmitsTheLengthOfACustomCodec() {
    WireWriter records = new WireWriter();
    records.writeBytes(Bytes.wrap(CUSTOM_CODEC.encode("AB-123")));
    SinkBatch batch = new SinkBatch(0, 0, 0, 1, records.toBytes(), CUSTOM_CODEC.getSchema());

    assertThat(batch.withLegacyEndOffset(1).toJson()).containsExactly("\"AB-123\"");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCustomCodecReadsTheRecordsOfBothReleases(boolean wasSinkCodecCustom) {
    WireWriter records = new WireWriter();
    for (int index = 0; index < VALUES.size(); index++) {
      Codec<String> codec = wasSinkCodecCustom && index < 2 ? CUSTOM_CODEC : Codecs.STRING;
      records.writeBytes(Bytes.wrap(codec.encode(VALUES.get(index))));
    }
    ReadHistory history = new ReadHistory(Optional.empty());
    history.addResponse(
        TASK,
        new ReadRequest.Response(
            1,
            List.of(),
            3,
            List.of(new HistoryRun(0, HistoryRun.INITIAL_HISTORY_ID), new HistoryRun(2, 7)),
            false,
            0,
            Long.MIN_VALUE));
    SinkBatch batch =
        new SinkBatch(0, 0, 0, 3, records.toBytes(), CUSTOM_CODEC.getSchema())
            .withLegacyEndOffset(history.findLegacyEndOffset(TASK));

    assertThat(batch.decode(CUSTOM_CODEC)).isEqualTo(VALUES);
    assertThat(batch.removePrefix(batch.takePrefix(1)).decode(CUSTOM_CODEC))
        .isEqualTo(VALUES.subList(1, 3));
  }
}
