package dev.gtflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.DeadLetter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The dead-letter sinks that parameters add to a job which declares none. */
class DeadLetterTest {
  private static final Key<String> KEY = Key.ofString("key");
  private static final String LONG_LINE = "a," + "x".repeat(600_000);

  /** Emits the concatenation of a key's lines so far. A line without a comma has no key. */
  private static final Job CONCATENATION =
      (pipeline, parameters) ->
          pipeline
              .readLines("lines", KEY, ',', 0)
              .map("parse", Codecs.STRING, line -> requireValid(line.toString()))
              .keyBy(KEY, line -> line.substring(0, line.indexOf(',')))
              .reduceCommutative("concatenate", String::concat)
              .writeTo("output", Guarantee.unordered().exactlyOnce());

  @Test
  void aRecordOnWhichAFunctionThrowsIsKeptInTheSink() {
    JobTester.forEachSeed(
        CONCATENATION,
        enableStages("parse"),
        tester -> {
          tester.sendLines("lines", "a,1", "a,invalid", "a,2");
          tester.flush();
          assertThat(tester.readSink("output", Codecs.STRING))
              .containsExactlyInAnyOrder("a,1", "a,1a,2");
          assertThat(readDeadLetters(tester, "parse"))
              .containsExactly(
                  new DeadLetter(
                      "parse", "java.lang.IllegalArgumentException: a,invalid", "a,invalid"));
        });
  }

  @Test
  void oversizedOutputRollsBackTheInvocation() {
    JobTester tester = new JobTester(CONCATENATION, enableStages("concatenate"), 0);
    tester.sendLines("lines", LONG_LINE, LONG_LINE, "a,1");
    tester.flush();

    assertThat(tester.readSink("output", Codecs.STRING))
        .extracting(String::length)
        .containsExactlyInAnyOrder(600_002, 600_005);
    assertThat(readDeadLetters(tester, "concatenate"))
        .singleElement()
        .matches(letter -> letter.error().contains("1200004 bytes"))
        .matches(letter -> letter.record().endsWith("(truncated from 600002 characters)"));
  }

  @Test
  void aRecordWithoutAKeyIsADeadLetterOfTheStageThatSelectsItsKey() {
    JobTester.forEachSeed(
        CONCATENATION,
        enableStages("parse", "concatenate"),
        tester -> {
          tester.sendLines("lines", "a,1", "a", "a,2");
          tester.flush();
          assertThat(tester.readSink("output", Codecs.STRING))
              .containsExactlyInAnyOrder("a,1", "a,1a,2");
          assertThat(readDeadLetters(tester, "parse", "concatenate"))
              .extracting(DeadLetter::record)
              .containsExactly("a");
        });
  }

  @Test
  void aRecordWithAnotherPartitionsKeyIsADeadLetter() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("lines", KEY, ',', 0)
                .map("parse", Codecs.STRING, Object::toString)
                .keyBy(KEY, line -> line.substring(2))
                .reduceCommutative("concatenate", String::concat)
                .writeTo("output", Guarantee.unordered().exactlyOnce());
    String[] lines = IntStream.range(0, 20).mapToObj(index -> "a," + index).toArray(String[]::new);
    List<DeadLetter> allLetters = new ArrayList<>();
    JobTester.forEachSeed(
        job,
        enableStages("concatenate"),
        tester -> {
          tester.sendLines("lines", lines);
          tester.flush();
          List<String> records = new ArrayList<>(tester.readSink("output", Codecs.STRING));
          List<DeadLetter> letters = readDeadLetters(tester, "concatenate");
          letters.forEach(letter -> records.add(letter.record()));
          assertThat(records).containsExactlyInAnyOrder(lines);
          allLetters.addAll(letters);
        });
    assertThat(allLetters)
        .isNotEmpty()
        .allMatch(letter -> letter.error().contains("does not belong to partition"));
  }

  @Test
  void aRecordWithoutATextFormIsKeptAsItsEncoding() {
    Codec<long[]> codec =
        Codecs.ofConverted(Codecs.LONG, value -> new long[] {value}, array -> array[0]);
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readRecords("numbers", codec)
                .map("select", Codecs.LONG, array -> array[1])
                .writeTo("output", Guarantee.unordered().exactlyOnce());
    JobTester tester = new JobTester(job, enableStages("select"), 0);
    tester.sendRecord("numbers", codec, new long[] {3});
    tester.flush();

    assertThat(readDeadLetters(tester, "select"))
        .extracting(DeadLetter::record)
        .containsExactly("0x06");
  }

  @Test
  void aSourceKeepsTheBytesThatItCannotDecode() {
    Codec<Long> codec =
        Codecs.ofConverted(Codecs.LONG, value -> value * value / value, value -> value);
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readRecords("numbers", codec)
                .map("format", Codecs.STRING, String::valueOf)
                .writeTo("output", Guarantee.unordered().exactlyOnce());
    JobTester.forEachSeed(
        job,
        enableStages("numbers"),
        tester -> {
          Stream.of(3L, 0L, 6L).forEach(value -> tester.sendRecord("numbers", codec, value));
          tester.flush();
          assertThat(tester.readSink("output", Codecs.STRING)).containsExactlyInAnyOrder("3", "6");
          assertThat(readDeadLetters(tester, "numbers"))
              .extracting(DeadLetter::record)
              .containsExactly("0x00");
        });
  }

  @SuppressWarnings("ArrayRecordComponent") // The component type is under test.
  record Packet(int id, byte[] payload) {}

  @Test
  void aRecordWithAByteArrayKeepsItsBytes() {
    Codec<Packet> codec = Codecs.ofRecord(Packet.class);
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readRecords("packets", codec)
                .keyBy(KEY, packet -> requireValid(packet.id() == 1 ? "invalid" : "a"))
                .reorder("sort", Packet::id, 10, 10)
                .writeTo("output", Guarantee.unordered().exactlyOnce());
    JobTester.forEachSeed(
        job,
        enableStages("packets", "sort"),
        tester -> {
          tester.sendRecord("packets", codec, new Packet(1, new byte[] {0x12}));
          tester.sendRecord("packets", codec, new Packet(2, new byte[] {0x34}));
          tester.flush();
          assertThat(readDeadLetters(tester, "packets", "sort"))
              .extracting(DeadLetter::record)
              .containsOnly("0x020112", "0x040134");
        });
  }

  @Test
  void aKeyWithAnUnpairedSurrogateSharesNoState() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("lines")
                .map("initial", Codecs.STRING, line -> line.toString().substring(0, 1))
                .keyBy(KEY, initial -> initial)
                .reduceCommutative("concatenate", String::concat)
                .writeTo("output", Guarantee.unordered().exactlyOnce());
    JobTester tester = new JobTester(job, enableStages("initial"), 0);
    tester.sendLines("lines", "?", "😀");
    tester.flush();

    assertThat(tester.readSink("output", Codecs.STRING)).containsExactly("?");
    assertThat(readDeadLetters(tester, "initial"))
        .extracting(DeadLetter::record)
        .containsExactly("😀");
  }

  @Test
  void aDeadLetterEscapesUnpairedSurrogates() {
    assertThat(new DeadLetter("stage", "😀\uD83D", "\uDE00😀"))
        .extracting(DeadLetter::error, DeadLetter::record)
        .containsExactly("😀\\uD83D", "\\uDE00😀");
  }

  @Test
  void truncationKeepsSurrogatePairsWhole() {
    String text = "😀".repeat(100_000);
    DeadLetter letter = new DeadLetter("stage", text, "a" + text);
    byte[] bytes = DeadLetter.OUTPUT.codec().encode(letter);
    assertThat(DeadLetter.OUTPUT.codec().decode(bytes, 0, bytes.length)).isEqualTo(letter);
  }

  /** Kotlin and Lombok code throws these without declaring them. */
  @Test
  void aCheckedExceptionIsHandledLikeAnyOther() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("lines")
                .filter("check", line -> throwUndeclared(new IOException("failed")))
                .writeTo("output", Guarantee.unordered().exactlyOnce());
    JobTester guarded = new JobTester(job, enableStages("check"), 0);
    guarded.sendLines("lines", "a");
    guarded.flush();
    assertThat(readDeadLetters(guarded, "check"))
        .containsExactly(new DeadLetter("check", "java.io.IOException: failed", "a"));

    JobTester unguarded = new JobTester(job, Map.of(), 0);
    unguarded.sendLines("lines", "a");
    assertThatThrownBy(unguarded::flush).hasMessageStartingWith("stage \"check\" threw");
  }

  @Test
  void aDisabledSinkStaysAndTheStageFailsAgain() {
    JobTester tester =
        new JobTester(CONCATENATION, Map.of(DeadLetter.PARAMETER_PREFIX + "parse", "false"), 0);
    tester.sendLines("lines", "a,invalid");

    assertThatThrownBy(tester::flush).hasMessageContaining("stage \"parse\" threw");
    assertThat(readDeadLetters(tester, "parse")).isEmpty();
  }

  @Test
  void theParameterMustNameAStageThatRunsCode() {
    assertThatThrownBy(() -> Jobs.build(CONCATENATION, enableStages("missing")))
        .hasMessageContaining("the job has no stage \"missing\"");
    assertThatThrownBy(() -> Jobs.build(CONCATENATION, enableStages("output")))
        .hasMessageContaining("names a sink");
  }

  @SuppressWarnings("unchecked") // The cast is erased, and E is inferred as RuntimeException.
  private static <E extends Exception> boolean throwUndeclared(Exception exception) throws E {
    throw (E) exception;
  }

  private static String requireValid(String line) {
    if (line.contains("invalid")) {
      throw new IllegalArgumentException(line);
    }
    return line;
  }

  private static Map<String, String> enableStages(String... stages) {
    return Stream.of(stages)
        .collect(Collectors.toMap(stage -> DeadLetter.PARAMETER_PREFIX + stage, stage -> "true"));
  }

  private static List<DeadLetter> readDeadLetters(JobTester tester, String... stages) {
    return Stream.of(stages)
        .flatMap(stage -> tester.readSink(stage + "-dead-letters", DeadLetter.class).stream())
        .toList();
  }
}
