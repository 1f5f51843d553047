package dev.gtflow.testkit;

import static dev.gtflow.api.Guarantee.unordered;
import static dev.gtflow.testkit.TestJobs.BY_KEY;
import static dev.gtflow.testkit.TestJobs.ITEMS;
import static dev.gtflow.testkit.TestJobs.KEY;
import static dev.gtflow.testkit.TestJobs.createJob;
import static dev.gtflow.testkit.TestJobs.readValues;
import static dev.gtflow.testkit.TestJobs.sendValues;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Job;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.testkit.TestJobs.Item;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;

/** Values whose classes, codecs or bytes are unusual. */
class RecordValueTest {
  private record Reading(String key, long value) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Reading reading && key.equals(reading.key);
    }

    @Override
    public int hashCode() {
      return key.hashCode();
    }
  }

  private static final class DelegatingCodec implements Codec<String> {
    @Override
    public Schema getSchema() {
      return Codecs.STRING.getSchema();
    }

    @Override
    public void write(Encoder encoder, String value) {
      Codecs.STRING.write(encoder, value);
    }

    @Override
    public String read(Decoder decoder) {
      return Codecs.STRING.read(decoder);
    }
  }

  @Test
  void reduceIdempotentIgnoresAnOverriddenEquals() {
    Job job =
        createJob(
            items ->
                items
                    .map(
                        "convert",
                        Codecs.ofRecord(Reading.class),
                        item -> new Reading(item.key(), item.value()))
                    .keyBy(KEY, Reading::key)
                    .reduceIdempotent(
                        "max", BinaryOperator.maxBy(Comparator.comparingLong(Reading::value))));
    JobTester.forEachSeed(
        job,
        tester -> {
          sendValues(tester, 1, 3, 2, 4);
          assertThat(tester.readSink("out", Reading.class))
              .extracting(Reading::value)
              .containsExactly(1L, 3L, 4L);
        });
  }

  @Test
  void aDelegatingCodecReadsAndWritesPlainText() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readRecords("in", new DelegatingCodec())
                .map("double", new DelegatingCodec(), text -> text + text)
                .writeTo("out", unordered().exactlyOnce());
    JobTester.forEachSeed(
        job,
        tester -> {
          tester.sendLines("in", "ab");
          tester.sendRecord("in", new DelegatingCodec(), "ab");
          tester.flush();
          assertThat(tester.readSink("out", Codecs.STRING)).containsExactly("abab", "abab");
          assertThat(tester.readSink("out", new DelegatingCodec())).containsExactly("abab", "abab");
        });
  }

  @Test
  void aStringKeyWithInvalidUtf8IsAnError() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("in")
                .map("parse", ITEMS.codec(), Item::parseLine)
                .keyBy(KEY, Item::key)
                .reduceCommutative("sum", Item::add)
                .writeTo("out", BY_KEY);
    JobTester.forEachSeed(
        job,
        Map.of(DeadLetter.PARAMETER_PREFIX + "sum", "true"),
        tester -> {
          for (String line : List.of("Müller,1", "Möller,2")) {
            tester.sendRecord(
                "in", Codecs.TEXT, Text.wrap(line.getBytes(ISO_8859_1), 0, line.length()));
          }
          tester.sendLines("in", "M\uFFFDller,4");
          tester.flush();
          assertThat(readValues(tester)).containsExactly(4);
          assertThat(tester.readSink("sum-dead-letters", DeadLetter.class))
              .hasSize(2)
              .doesNotHaveDuplicates()
              .allMatch(letter -> letter.error().contains("is not valid UTF-8"));
        });
  }
}
