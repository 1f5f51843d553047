package dev.gtflow.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.bench.check.OutputRecord.Alert;
import dev.gtflow.bench.check.OutputRecord.BillingLine;
import dev.gtflow.bench.check.OutputRecord.FuelTax;
import dev.gtflow.bench.check.OutputRecord.Reject;
import dev.gtflow.bench.check.OutputRecord.Segment;
import dev.gtflow.bench.workload.Source;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceModelTest {
  private final List<ExpectedRecord> output = new ArrayList<>();
  private final ReferenceModel model =
      new ReferenceModel(
          JobSettings.ofWindow(1000),
          new RetirementChecker(new Violations()),
          (sink, record) -> output.add(record),
          alert -> {});
  private long lineNumber;

  @Test
  void waitsForPlanAndBillsOnlyDistanceInsideItsBox() {
    addLine(Source.TELEMETRY, "T1,4,1000,41.0,-87.0,100,10,50,1,,7");
    addLine(Source.TELEMETRY, " T1 , 05 ,1500,42.0000009,-87,130,12,50,1, ,7");
    addLine(Source.TELEMETRY, "T1,6,1999,42.000001,-87.0,135,11,50,0,,7");
    assertThat(output).isEmpty();
    addLine(Source.PLANS, "T1,7,C1,200,41,-88,42,-86");

    long orderHash = ((5 * 1_000_003L + 6) * 1_000_003L + 7) % (1L << 32);
    assertThat(output)
        .containsExactly(
            new ExpectedRecord(
                new Segment("T1", 1, 4, 6, 3, 1000, 1999, 38, 7, 35, 5, 2, orderHash), 4),
            new ExpectedRecord(new FuelTax("T1", 1, 38, 35, 2, 30), 4),
            new ExpectedRecord(new BillingLine("C1", 0, "T1", 1, 6000, 0), 4));
  }

  @Test
  void closesSegmentWhenWindowJurisdictionOrEffectivePlanChanges() {
    addLine(Source.PLANS, "T1,2,first,1,-90,-180,90,180");
    addLine(Source.PLANS, "T1,2,second,9,-90,-180,90,180");
    addLine(Source.TELEMETRY, "T1,0,999,25,-125,0,0,0,1,,2");
    addLine(Source.TELEMETRY, "T1,1,1000,25,-125,0,0,0,1,,2");
    addLine(Source.TELEMETRY, "T1,2,1000,24.999999,-125,3,1,0,1,,2");
    addLine(Source.TELEMETRY, "T1,3,1000,24.999999,-125,3,1,0,0,,1");

    assertThat(output)
        .extracting(ExpectedRecord::record)
        .containsExactly(
            new Segment("T1", 1, 0, 0, 1, 999, 999, 1, 2, 0, 0, 0, 1),
            new Segment("T1", 2, 1, 1, 1, 1000, 1000, 1, 2, 0, 0, 0, 2),
            new Segment("T1", 3, 2, 2, 1, 1000, 1000, 0, 2, 3, 0, 1, 3),
            new FuelTax("T1", 3, 0, 3, 1, 0),
            new BillingLine("first", 0, "T1", 3, 3, 0),
            new Segment("T1", 4, 3, 3, 1, 1000, 1000, 0, 0, 0, 0, 0, 4));
  }

  @Test
  void raisesAlertsOnTruncatedValuesWithoutWaitingForPlan() {
    addLine(Source.TELEMETRY, "T1,1,0,0,0,0,0,120.09,1,8.09,5");
    addLine(Source.TELEMETRY, "T1,2,0,0,0,0,0,120.1,1,8.1,5");

    assertThat(output)
        .extracting(ExpectedRecord::record)
        .containsExactly(new Alert("T1", 2, "speed"), new Alert("T1", 2, "temperature"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        " ",
        ",1,0,0,0,0,0,0,1,,0",
        "T 1,1,0,0,0,0,0,0,1,,0",
        "T1,1,0,0,0,0,0,0,1,",
        "T1,1,0,0,0,0,0,0,1,,0,",
        "T1,-1,0,0,0,0,0,0,1,,0",
        "T1,1,0,90.000001,0,0,0,0,1,,0",
        "T1,1,0,0,0,0000000000000,0,0,1,,0",
        "T1,1,0,0,0,0,0,.5,1,,0",
        "T1,1,0,0,0,0,0,5.,1,,0",
        "T1,1,0,0,0,0,0,00005,1,,0",
        "T1,1,0,0,0,0,0,0,01,,0",
        "T1,1,0,0,0,0,0,0,1,-,0"
      })
  void rejectsInvalidLine(String line) {
    addLine(Source.TELEMETRY, line);

    assertThat(output).containsExactly(new ExpectedRecord(new Reject("telemetry", line), 1));
  }

  private void addLine(Source source, String line) {
    model.acceptLine(source, ++lineNumber, line.getBytes(UTF_8), 0, line.length());
  }
}
