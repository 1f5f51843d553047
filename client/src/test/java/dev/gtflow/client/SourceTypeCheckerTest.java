package dev.gtflow.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.graph.KeySpec;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.plan.JobEndpoints;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SourceTypeCheckerTest {
  enum Currency {
    EUR,
    USD
  }

  record Payment(String account, long cents, Optional<Currency> currency, List<Double> rates) {}

  private static final Codec<Payment> CODEC = Codecs.ofRecord(Payment.class);

  private final SourceTypeChecker checker =
      new SourceTypeChecker(
          new JobEndpoints.Endpoint(
              "in",
              CODEC.getSchema(),
              Optional.of(new KeySpec("account", Codecs.STRING.getSchema())),
              SourceKeyRule.PRODUCER_SUPPLIED,
              List.of()));

  @Test
  void refusesAKeyCodecOfAnotherSchema() {
    checker.checkKeyCodec(Codecs.TEXT);

    assertThatThrownBy(() -> checker.checkKeyCodec(Codecs.LONG))
        .hasMessage("source \"in\" takes keys of type string, not long");
  }

  @Test
  void acceptsExactlyOneEncodedValue() {
    byte[] record = CODEC.encode(new Payment("a", -300, Optional.of(Currency.USD), List.of(1.5)));
    byte[] padded = Arrays.copyOf(record, record.length + 2);

    checker.checkEncodedRecord(padded, 0, record.length);

    assertThatThrownBy(() -> checker.checkEncodedRecord(padded, 0, padded.length))
        .hasMessageContaining("2 bytes follow the value");
    assertThatThrownBy(() -> checker.checkEncodedRecord(padded, 0, record.length - 1))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
