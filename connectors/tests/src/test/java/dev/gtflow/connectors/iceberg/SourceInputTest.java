package dev.gtflow.connectors.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.plan.JobEndpoints;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SourceInputTest {
  record Position(String truck, long odometer) {}

  private static final JobEndpoints.Endpoint BINARY_SOURCE =
      new JobEndpoints.Endpoint(
          "positions",
          BinaryRecord.CODEC.getSchema(),
          Optional.empty(),
          new SourceKeyRule(SourceKeyRule.Kind.INPUT_PARTITION, 0, 6),
          true,
          List.of());

  @Test
  void namesTheRemedyForDecodedRecordsAndABinarySource() {
    assertThatThrownBy(
            () ->
                new SourceInput(
                    BINARY_SOURCE, Codecs.ofRecord(Position.class).getSchema(), "truck"))
        .hasMessageContainingAll("\"positions\" is a binary source", "RecordFormat.ofJson")
        .hasMessageNotContaining("--default");
  }

  @Test
  void passesUndecodedRecordsToABinarySource() {
    SourceInput input = new SourceInput(BINARY_SOURCE, BinaryRecord.CODEC.getSchema(), "key");
    Text record = Text.of("any bytes");

    assertThat(input.createConverter().apply(record)).isSameAs(record);
  }
}
