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

  private record ProductCharge(String id, long cents, Product product) {}

  private record Customer(String region, String id) {}

  private record WrappedCharge(Customer id, long cents) {}

  @Test
  void aFieldThatMayBeRenamedOrMovedGetsPlaceholders() {
    assertThat(convertSample(Codecs.ofRecord(RenamedCharge.class)))
        .isEqualTo(new RenamedCharge("1", 5, new Product("1")));
  }

  @Test
  void aRenamedFieldKeepsItsValueBesideAnExistingNamesake() {
    assertThat(
            convertSample(
                Codecs.ofRecord(ProductCharge.class),
                new ProductCharge("c", 5, new Product("p")),
                Codecs.ofRecord(RenamedCharge.class)))
        .isEqualTo(new RenamedCharge("c", 5, new Product("p")));
  }

  @Test
  void aWrappedFieldGetsAPlaceholder() {
    assertThat(convertSample(Codecs.ofRecord(WrappedCharge.class)))
        .isEqualTo(new WrappedCharge(new Customer("1", "1"), 5));
  }

  private static <T> T convertSample(Codec<T> to) {
    return convertSample(Codecs.ofRecord(Charge.class), new Charge("c", 5), to);
  }

  private static <F, T> T convertSample(Codec<F> from, F record, Codec<T> to) {
    byte[] sample = from.encode(record);
    byte[] converted =
        new SchemaResolver(MigrationRules.NONE)
            .resolveSamples("stage", from.getSchema(), to.getSchema())
            .convertRecord(sample, 0, sample.length);
    return to.decode(converted, 0, converted.length);
  }
}
