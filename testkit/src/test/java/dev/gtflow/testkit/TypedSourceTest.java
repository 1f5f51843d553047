package dev.gtflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.operator.DeadLetter;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TypedSourceTest {
  record Payment(long account, String payer, long seq) {}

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
