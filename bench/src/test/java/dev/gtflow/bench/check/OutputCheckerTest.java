package dev.gtflow.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gtflow.bench.check.OutputRecord.RetiredTruck;
import dev.gtflow.bench.workload.EventFunction;
import dev.gtflow.bench.workload.LineConsumer;
import dev.gtflow.bench.workload.LineSyntax;
import dev.gtflow.bench.workload.Source;
import dev.gtflow.bench.workload.WorkloadOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Alters correct output in one respect, and expects a violation exactly if the type forbids it. */
class OutputCheckerTest {
  private static final String PLAN = "T1,7,C1,200,41,-88,42,-86";
  private static final List<String> TELEMETRY =
      List.of(
          "T1,1,1000,41,-87,100,10,130,1,,7",
          "T1,2,1100,41,-87,110,11,130,0,,7",
          "T1,3,1200,41,-87,130,13,130,0,,7",
          "T1,invalid",
          "T2,invalid",
          "T1,1,1000,41,-87,100,10,130,1,,7",
          "T1,2,1100,41,-87,110,11,130,0,,7",
          "T3,9,1000,41,-87,100,10,50,0,,0");
  private static final JobSettings SETTINGS =
      new JobSettings(1000, 1000, 1000, LineSyntax.CSV, new EventFunction(new WorkloadOptions()));

  @ParameterizedTest
  @EnumSource
  void detectsDroppedRecord(Sink sink) {
    assertThat(checkAlteredSink(sink, records -> {})).isEmpty();
    assertThat(checkAlteredSink(sink, records -> records.remove(0))).isNotEmpty();
    assertThat(checkAlteredSink(sink, records -> records.remove(records.size() - 1))).isNotEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void detectsDuplicateUnlessSinkIsAtLeastOnce(Sink sink) {
    List<String> violations = checkAlteredSink(sink, records -> records.add(records.get(1)));

    assertThat(violations.isEmpty()).isEqualTo(sink == Sink.ALERTS);
  }

  /** The two records of {@code retired} belong to different trucks. */
  @ParameterizedTest
  @EnumSource
  void detectsSwapUnlessSinkIsUnordered(Sink sink) {
    List<String> violations = checkAlteredSink(sink, records -> Collections.swap(records, 0, 1));

    assertThat(violations.isEmpty())
        .isEqualTo(List.of(Sink.ALERTS, Sink.REJECTS, Sink.RETIRED).contains(sink));
  }

  @ParameterizedTest
  @EnumSource
  void detectsEveryChangedMissingOrAdditionalField(Sink sink) {
    for (var field : createCorrectRecords(sink).get(1).properties()) {
      String name = field.getKey();
      long changedValue = field.getValue().asLong() + 1;
      assertThat(checkAlteredSink(sink, records -> records.get(1).put(name, changedValue)))
          .as(name)
          .isNotEmpty();
      assertThat(checkAlteredSink(sink, records -> records.get(1).remove(name)))
          .as(name)
          .isNotEmpty();
    }
    assertThat(checkAlteredSink(sink, records -> records.get(1).put("extra", 1))).isNotEmpty();
  }

  @Test
  void checksArchiveContentAndOrderWithinEachKey() {
    assertThat(checkAlteredArchive(lines -> Collections.swap(lines, 3, 4))).isEmpty();
    assertThat(checkAlteredArchive(lines -> Collections.swap(lines, 0, 1))).isNotEmpty();
    assertThat(checkAlteredArchive(lines -> lines.set(4, "T2,changed"))).isNotEmpty();
    assertThat(checkAlteredArchive(lines -> lines.add(lines.get(4)))).isNotEmpty();
    assertThat(checkAlteredArchive(lines -> lines.remove(2))).isNotEmpty();
  }

  private static List<String> checkAlteredSink(Sink sink, Consumer<List<ObjectNode>> alteration) {
    return checkOutput(sink, alteration, TELEMETRY);
  }

  private static List<String> checkAlteredArchive(Consumer<List<String>> alteration) {
    List<String> archive = new ArrayList<>(TELEMETRY);
    alteration.accept(archive);
    return checkOutput(Sink.SEGMENTS, records -> {}, archive);
  }

  private static List<String> checkOutput(
      Sink alteredSink, Consumer<List<ObjectNode>> alteration, List<String> archive) {
    OutputChecker checker = new OutputChecker(SETTINGS, true, true, () -> Long.MAX_VALUE);
    writeInput(checker.createInput());
    for (Sink sink : Sink.values()) {
      List<ObjectNode> records = createCorrectRecords(sink);
      if (sink == alteredSink) {
        alteration.accept(records);
      }
      records.forEach(record -> checker.checkRecord(sink, record.toString()));
    }
    archive.forEach(line -> checker.addArchivedLine(line.getBytes(UTF_8), 0, line.length()));
    checker.checkCompleteness();
    return checker.getViolations().getDescriptions();
  }

  private static List<ObjectNode> createCorrectRecords(Sink sink) {
    List<ObjectNode> records = new ArrayList<>();
    ObjectMapper mapper = new ObjectMapper();
    writeInput(
        new ReferenceModel(
            SETTINGS,
            new RetirementChecker(new Violations()),
            (target, expected) -> {
              if (target == sink) {
                records.add(mapper.valueToTree(expected.record()));
              }
            },
            alert -> {}));
    if (sink == Sink.RETIRED) {
      records.add(mapper.valueToTree(new RetiredTruck("T1", 2, 3)));
      records.add(mapper.valueToTree(new RetiredTruck("T3", 1, 9)));
    }
    if (sink == Sink.BILLING) {
      records.get(0).put("lineNo", 1).put("balanceMillicents", 2000);
      records.get(1).put("lineNo", 2).put("balanceMillicents", 6000);
    }
    return records;
  }

  private static void writeInput(LineConsumer consumer) {
    consumer.acceptLine(Source.PLANS, 0, PLAN.getBytes(UTF_8), 0, PLAN.length());
    TELEMETRY.forEach(
        line -> consumer.acceptLine(Source.TELEMETRY, 0, line.getBytes(UTF_8), 0, line.length()));
    consumer.flush();
  }
}
