package dev.gtflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.CsvColumns;
import dev.gtflow.api.format.FieldName;
import dev.gtflow.api.format.LineValidator;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.protocol.wire.RecordCursor;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lines of typed sources that must give either the right record or a dead letter. */
class UnusualLinesTest {
  record Entry(@FieldName("ДЕБЕТ") long debit, @FieldName("КРЕДИТ") long credit) {}

  record Booking(String key, long debit, long credit, Optional<String> note) {}

  record Sale(@FieldName("скидка") Optional<Long> discount) {}

  record Sample(float value) {}

  record Waveform(List<Double> samples) {}

  record Position(String gateway, long seconds) {}

  record Unkeyed(@Nullable String key) {}

  sealed interface Method permits Card, Cash {}

  record Card() implements Method {}

  record Cash() implements Method {}

  record Payment(Map<String, Method> methods) {}

  @Test
  void recognizesALaterHeaderInCyrillicCapitals() {
    CsvColumns columns =
        CsvColumns.parseHeader(
            RecordFormat.ofCsv(Entry.class).getSourceFormat(), Text.of("ДЕБЕТ,КРЕДИТ"));

    assertThat(columns.isHeader(Text.of("КРЕДИТ,ДЕБЕТ"))).isTrue();
  }

  @Test
  void aCyrillicMemberInAnotherCaseIsADeadLetter() {
    assertDeadLetter(sendLine(createJob(Sale.class), "{'Скидка':15}"), "another letter case");
  }

  @Test
  void roundsAFloatOnce() {
    JobTester tester = sendLine(createJob(Sample.class), "{'value':1.00000005960464478}");

    assertThat(tester.readSink("out", Sample.class)).containsExactly(new Sample(Math.nextUp(1f)));
  }

  @Test
  void aLineWhoseRecordExceedsTheSizeLimitIsADeadLetter() {
    String line = "{'samples':[" + "0,".repeat(140_000) + "0]}";

    assertDeadLetter(
        sendLine(createJob(Waveform.class), line), "the limit is " + RecordCursor.MAX_RECORD_BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'seconds':'n/a'", "'Seconds':1", "'gateway':'south'"})
  void anInvalidRecordIsNoMark(String member) {
    assertDeadLetter(
        sendLine(
            createEventJob(), "{'gateway':'north','completeBefore':'infinity'," + member + "}"),
        "field");
  }

  @Test
  void aMarkMayHaveNullFields() {
    JobTester tester =
        sendLine(
            createEventJob(), "{'gateway':'north','seconds': null,'completeBefore':'infinity'}");

    tester.sendLines("in", "{\"gateway\":\"north\",\"seconds\":1}");
    tester.flush();

    assertThat(tester.readSink("in-late", Position.class))
        .containsExactly(new Position("north", 1));
  }

  private static Job createEventJob() {
    return (pipeline, parameters) ->
        pipeline
            .readEvents(
                "in",
                RecordFormat.ofJson(Position.class),
                "gateway",
                Completeness.of(
                    position -> Instant.ofEpochSecond(position.seconds), List.of("north")))
            .writeTo("out", Guarantee.unordered().exactlyOnce());
  }

  @Test
  void refusesANullableKeyUnlessItIsDeployed() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readRecords("in", RecordFormat.ofJson(Unkeyed.class), TestJobs.KEY, "key")
                .writeTo("out", Guarantee.unordered().exactlyOnce());
    JobGraph graph = Jobs.build(job, Map.of()).graph();

    assertThatThrownBy(() -> Planner.createPlan(graph, PlanOptions.of(1, true)))
        .hasMessageContaining("must not be @Nullable");
    assertThat(
            Planner.createPlan(graph, PlanOptions.of(2, true), graph)
                .getChainOf("in")
                .partitionCount())
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"key,credit,debit,comment", "key,credit,debit", "id,credit,debit,note"})
  void refusesAFirstRowThatNamesSomeFieldsInAnotherOrder(String row) {
    assertThatThrownBy(() -> checkFirstRow(row)).hasMessageContaining("is a header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"key,debit,credit,comment", "debit,1,2,credit", "k,x,2,credit"})
  void acceptsAFirstRowThatShowsNoOtherOrder(String row) {
    assertThat(checkFirstRow(row).addPrefix(Text.of(row))).hasToString(row);
  }

  @Test
  void producersValidateSealedValues() {
    ExecutionPlan plan =
        Planner.createPlan(
            Jobs.build(createJob(Payment.class), Map.of()).graph(), PlanOptions.of(1, true));
    LineValidator validator =
        new LineValidator(
            JobEndpoints.describe(JobDefinition.of(plan))
                .sources()
                .get(0)
                .keyRule()
                .format()
                .orElseThrow());

    assertThat(List.of("'Card':{}", "", "'Cheque':{}", "'Card':{},'Cash':{}"))
        .map(members -> Text.of(("{'methods':{'a':{" + members + "}}}").replace('\'', '"')))
        .map(line -> validator.findError(line).isPresent())
        .containsExactly(false, true, true, true);
  }

  private static CsvColumns checkFirstRow(String row) {
    return CsvColumns.requireDeclaredOrder(
        RecordFormat.ofCsv(Booking.class).getSourceFormat(), Text.of(row));
  }

  private static Job createJob(Class<? extends Record> type) {
    return (pipeline, parameters) ->
        pipeline
            .readRecords("in", RecordFormat.ofJson(type))
            .writeTo("out", Guarantee.unordered().exactlyOnce());
  }

  private static JobTester sendLine(Job job, String line) {
    JobTester tester = new JobTester(job, Map.of(), 0);
    tester.sendLines("in", line.replace('\'', '"'));
    tester.flush();
    return tester;
  }

  private static void assertDeadLetter(JobTester tester, String expectedError) {
    assertThat(tester.readSink("in-dead-letters", DeadLetter.class))
        .map(DeadLetter::error)
        .singleElement()
        .asString()
        .contains(expectedError);
  }
}
