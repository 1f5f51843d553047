package dev.gtflow.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import org.junit.jupiter.api.Test;

class SampleConversionTest {
  private record Charge(String id, long cents) {}

  private record Product(String id) {}

  private record RenamedCharge(String customerId, long cents, Product product) {}

  private record Customer(String region, String id) {}

  private record WrappedCharge(Customer id, long cents) {}

  @Test
  void aRenamedFieldIsNotTakenForANestedNamesake() {
    assertThat(convertSample(Codecs.ofRecord(RenamedCharge.class)))
        .isEqualTo(new RenamedCharge("c", 5, new Product("1")));
  }

  @Test
  void aWrappedFieldGetsAPlaceholder() {
    assertThat(convertSample(Codecs.ofRecord(WrappedCharge.class)))
        .isEqualTo(new WrappedCharge(new Customer("1", "1"), 5));
  }

  private static <T> T convertSample(Codec<T> to) {
    Codec<Charge> from = Codecs.ofRecord(Charge.class);
    byte[] sample = from.encode(new Charge("c", 5));
    byte[] converted =
        new SchemaResolver(MigrationRules.NONE)
            .resolveSamples("stage", from.getSchema(), to.getSchema())
            .convertRecord(sample, 0, sample.length);
    return to.decode(converted, 0, converted.length);
  }
}
