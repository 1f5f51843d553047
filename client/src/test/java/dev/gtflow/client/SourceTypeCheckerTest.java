package dev.gtflow.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.graph.KeySpec;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.api.internal.plan.Migration;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.internal.plan.Reconfiguration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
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
              /* isKeyEventTimeProducer= */ false,
              List.of(),
              Optional.empty()),
          List.of());

  @Test
  void refusesAKeyCodecOfAnotherSchema() {
    checker.checkKeyCodec(Codecs.TEXT);

    assertThatThrownBy(() -> checker.checkKeyCodec(Codecs.LONG))
        .hasMessage("source \"in\" takes keys of type string, not long");
  }

  @Test
  void acceptsOnlyAFormerNameOfTheSourceClass() {
    record Former(long cents) {}
    record Current(long cents) {}
    record Other(long cents) {}
    JobDefinition deployed = JobDefinition.of(createPlan(Codecs.ofRecord(Former.class), 0));
    var upgrade =
        new Reconfiguration.Upgrade(
            Map.of(),
            Map.of(),
            deployed.artifact(),
            false,
            Optional.of(new Migration(1, MigrationRules.NONE, List.of())),
            true,
            true,
            false,
            List.of(),
            0,
            false);
    var change =
        new Reconfiguration(
            1,
            createPlan(Codecs.ofRecord(Current.class), 1),
            Optional.empty(),
            "",
            Optional.of(upgrade),
            false,
            0,
            1);
    JobEndpoints endpoints =
        JobEndpoints.describe(deployed.withReconfiguration(change).commitReconfiguration());
    var renamed =
        new SourceTypeChecker(endpoints.sources().get(0), endpoints.listSchemaChanges("in"));

    renamed.checkCodec(Codecs.ofRecord(Former.class));
    renamed.checkCodec(Codecs.ofRecord(Current.class));

    assertThatThrownBy(() -> renamed.checkCodec(Codecs.ofRecord(Other.class)))
        .hasMessageContaining("not Other");
  }

  private static ExecutionPlan createPlan(Codec<?> codec, int firstGroupId) {
    Job job =
        (pipeline, parameters) ->
            pipeline.readRecords("in", codec).writeTo("out", Guarantee.unordered().exactlyOnce());
    return Planner.createPlan(
        Jobs.build(job, Map.of()).graph(), new PlanOptions(1, Map.of(), true, firstGroupId));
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
