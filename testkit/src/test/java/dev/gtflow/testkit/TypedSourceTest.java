package dev.gtflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.internal.plan.UpgradeChecker;
import dev.gtflow.api.operator.DeadLetter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TypedSourceTest {
  record Payment(long account, String payer, long seq) {}

  record ExtendedPayment(Optional<String> note, String payer, long account, long seq) {}

  private static final Key<Long> ACCOUNT = new Key<>("account", Codecs.LONG);
  private static final Key<String> PAYER = Key.ofString("payer");

  @Test
  void jsonKeysKeepTheirOrderInEverySpelling() {
    List<String> templates =
        List.of(
            "{\"account\":70,\"payer\":\"A\",\"seq\":#}",
            "{ \"seq\": #, \"payer\": \"\\u0041\", \"account\": 7e1 }",
            "{\"x\":{\"account\":1,\"payer\":\"B\"},\"seq\":#,\"account\":70.0,\"payer\":\"A\"}");
    for (Key<?> key : List.of(ACCOUNT, PAYER)) {
      JobTester.forEachSeed(
          createJob(RecordFormat.ofJson(Payment.class), key),
          tester -> {
            for (int seq = 0; seq < 30; seq++) {
              tester.sendLines(
                  "payments", templates.get(seq % 3).replace("#", Integer.toString(seq)));
            }
            tester.sendLines("payments", "{\"seq\":1}", " ");

            checkOutput(
                tester, new DeadLetter("payments", "field \"account\" is missing", "{\"seq\":1}"));
          });
    }
  }

  @Test
  void csvKeysKeepTheirOrderUnderEveryHeader() {
    for (Key<?> key : List.of(ACCOUNT, PAYER)) {
      JobTester.forEachSeed(
          createJob(RecordFormat.ofCsv(Payment.class), key),
          tester -> {
            for (int seq = 0; seq < 30; seq += 2) {
              tester.sendLines("payments", "70,A," + seq);
              tester.sendCsv(
                  "payments", "seq,unused,account,payer", (seq + 1) + ",\",\", 070 ,\"A\"");
            }
            tester.sendCsv("payments", "seq,payer,account", "x,A,70", ",,", " ");

            checkOutput(
                tester,
                new DeadLetter("payments", "field \"seq\": \"x\" is not a number", "x,A,70"));
          });
    }
  }

  @Test
  void readsSourceWithoutKey() {
    RecordFormat<Payment> format =
        RecordFormat.ofCsv(Payment.class).withDelimiter('\t').withoutHeader().withProducerParsing();
    JobTester.forEachSeed(
        (pipeline, parameters) ->
            pipeline
                .readRecords("payments", format)
                .writeTo("output", Guarantee.unordered().exactlyOnce()),
        tester -> {
          tester.sendLines("payments", "1\t\"a\"\"\tb\"\t2", "3\t\t4", "5");
          tester.flush();

          assertThat(tester.readSink("output", Payment.class))
              .containsExactlyInAnyOrder(new Payment(1, "a\"\tb", 2), new Payment(3, "", 4));
          assertThat(tester.readSink("payments-dead-letters", DeadLetter.class))
              .extracting(DeadLetter::record)
              .containsExactly("5");
        });
  }

  @Test
  void upgradeMayChangeJsonFieldsButNotCsvColumns() {
    UpgradeChecker.checkUpgrade(
        createPlan(RecordFormat.ofJson(Payment.class)),
        createPlan(RecordFormat.ofJson(ExtendedPayment.class)).graph());

    ExecutionPlan parsing = createPlan(RecordFormat.ofJson(Payment.class).withProducerParsing());
    JobGraph extended =
        createPlan(RecordFormat.ofJson(ExtendedPayment.class).withProducerParsing()).graph();
    assertThatThrownBy(() -> UpgradeChecker.checkUpgrade(parsing, extended))
        .hasMessageContaining("that producers parse");

    ExecutionPlan running = createPlan(RecordFormat.ofCsv(Payment.class));
    JobGraph reordered = createPlan(RecordFormat.ofCsv(ExtendedPayment.class)).graph();
    assertThatThrownBy(() -> UpgradeChecker.checkUpgrade(running, reordered))
        .hasMessageContaining("columns [account, payer, seq]");
  }

  private static ExecutionPlan createPlan(RecordFormat<?> format) {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readRecords("payments", format, PAYER, "payer")
                .map("format", Codecs.STRING, Object::toString)
                .writeTo("output", Guarantee.orderedBy(PAYER).exactlyOnce());
    return Planner.createPlan(
        Jobs.build(job, Map.of()).graph(), new PlanOptions(2, Map.of(), true, 0));
  }

  private static void checkOutput(JobTester tester, DeadLetter expectedDeadLetter) {
    tester.flush();
    assertThat(tester.readSink("output", Payment.class))
        .isEqualTo(LongStream.range(0, 30).mapToObj(seq -> new Payment(70, "A", seq)).toList());
    assertThat(tester.readSink("payments-dead-letters", DeadLetter.class))
        .containsExactly(expectedDeadLetter);
  }

  /** The deduplication drops any record that is overtaken. */
  private static <K> Job createJob(RecordFormat<Payment> format, Key<K> key) {
    return (pipeline, parameters) ->
        pipeline
            .readRecords("payments", format, key, key.name())
            .deduplicate("increasing", Payment::seq)
            .writeTo("output", Guarantee.orderedBy(key).exactlyOnce());
  }
}
