package dev.gtflow.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.bench.check.ExpectedRecord;
import dev.gtflow.bench.check.OutputChecker;
import dev.gtflow.bench.check.OutputRecord;
import dev.gtflow.bench.check.Sink;
import dev.gtflow.bench.workload.LineConsumer;
import dev.gtflow.bench.workload.Source;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BatchCheckerTest {
  private static final OutputRecord.Alert ALERT = new OutputRecord.Alert("T1", 1, "speed");

  private final OutputChecker checker = new OutputChecker(1000, false, true);

  @BeforeEach
  void expectOneAlert() {
    byte[] line = "T1,1,1000,41,-87,100,10,130,1,,0".getBytes(UTF_8);
    LineConsumer input = checker.createInput();
    input.acceptLine(Source.TELEMETRY, 7, line, 0, line.length);
    input.flush();
  }

  @Test
  void comparesDecodedRecordsIfSchemaIsEqual() {
    assertThat(checkAlert(OutputRecord.Alert.class, new OutputRecord.Alert("T1", 2, "speed")))
        .isEmpty();
    assertThat(checkAlert(OutputRecord.Alert.class, ALERT))
        .containsExactly(new ExpectedRecord(ALERT, 7));
    assertThat(checker.getViolations().getDescriptions()).hasSize(1);
  }

  @Test
  void matchesFieldsByNameIfSchemaDiffers() {
    record Alert(String truckId, long number, String kind) {}
    record Warning(String kind, int seq, String truckId) {}

    assertThat(checkAlert(Alert.class, new Alert("T1", 1, "speed"))).isEmpty();
    assertThat(checkAlert(Warning.class, new Warning("speed", 1, "T1")))
        .containsExactly(new ExpectedRecord(ALERT, 7));
    assertThat(checker.getViolations().getDescriptions()).hasSize(1);
  }

  private <T extends Record> List<ExpectedRecord> checkAlert(Class<T> type, T record) {
    Codec<T> codec = Codecs.ofRecord(type);
    WireWriter writer = new WireWriter();
    writer.writeBytes(Bytes.wrap(codec.encode(record)));
    return new BatchChecker(checker, Sink.ALERTS)
        .checkBatch(new SinkBatch(0, 0, 0, 1, writer.toBytes(), codec.getSchema()));
  }
}
