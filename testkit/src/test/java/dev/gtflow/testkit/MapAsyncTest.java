package dev.gtflow.testkit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.operator.AsyncFunction;
import dev.gtflow.api.operator.AsyncOptions;
import dev.gtflow.api.operator.DeadLetter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MapAsyncTest {
  private static final Key<String> KEY = Key.ofString("key");
  private static final AsyncOptions OPTIONS = AsyncOptions.of(8, Duration.ofMinutes(1));

  @Test
  void keepsAKeysOrderWhenOtherThreadsCompleteTheCalls() {
    List<String> lines = IntStream.range(0, 30).mapToObj(index -> "a," + index).toList();
    JobTester.forEachSeed(
        createJob(
            OPTIONS,
            (line, key) ->
                CompletableFuture.supplyAsync(
                    () -> line,
                    CompletableFuture.delayedExecutor(
                        Math.floorMod(line.hashCode(), 3), TimeUnit.MILLISECONDS))),
        tester -> assertThat(runLines(tester, lines)).isEqualTo(lines));
  }

  @Test
  void acceptsMoreRecordsThanItsQueueHolds() {
    List<String> lines = IntStream.range(0, 3000).mapToObj(index -> "a," + index).toList();
    Job job = createJob(OPTIONS, (line, key) -> completedFuture(line));

    assertThat(runLines(new JobTester(job, Map.of(), 0), lines)).isEqualTo(lines);
  }

  @Test
  void retriesWithTheSameKeyAndGivesEqualRecordsDifferentKeys() {
    Set<String> seenKeys = new HashSet<>();
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readRecords("in", Codecs.STRING)
                .mapAsync(
                    "call",
                    Codecs.STRING,
                    OPTIONS,
                    (line, key) -> {
                      if (seenKeys.add(key)) {
                        throw new IOException("the first attempt fails");
                      }
                      return completedFuture(key);
                    })
                .writeTo("out", Guarantee.unordered().exactlyOnce());
    JobTester.forEachSeed(
        job,
        tester -> {
          seenKeys.clear();
          assertThat(runLines(tester, List.of("same", "same", "same")))
              .hasSize(3)
              .containsExactlyInAnyOrderElementsOf(seenKeys);
        });
  }

  @Test
  void writesEachKindOfFailureAsADeadLetter() {
    List<CompletableFuture<String>> unanswered = new ArrayList<>();
    AsyncFunction<String, String> function =
        (line, key) ->
            switch (line) {
              case "a,unavailable" -> failedFuture(new IOException("status 503"));
              case "a,invalid" -> failedFuture(new IllegalArgumentException("status 400"));
              case "a,null" -> completedFuture(null);
              case "a,large" -> completedFuture("x".repeat(2 << 20));
              case "a,silent" -> {
                unanswered.add(new CompletableFuture<>());
                yield unanswered.get(unanswered.size() - 1);
              }
              default -> completedFuture(line);
            };
    AsyncOptions options =
        AsyncOptions.of(2, Duration.ofMillis(1))
            .withBackoff(Duration.ofMillis(1), Duration.ofMillis(1))
            .withMaxAttempts(3)
            .withRetryIf(failure -> !(failure instanceof IllegalArgumentException))
            .withDeadLetters();
    List<String> lines =
        List.of("a,1", "a,unavailable", "a,invalid", "a,null", "a,large", "a,silent", "a,2");
    JobTester.forEachSeed(
        createJob(options, function),
        tester -> {
          assertThat(runLines(tester, lines)).containsExactly("a,1", "a,2");
          assertThat(tester.readSink("call-dead-letters", DeadLetter.class))
              .map(letter -> letter.record() + ": " + letter.error())
              .satisfiesExactlyInAnyOrder(
                  text -> assertThat(text).contains("a,unavailable", "attempt 3", "status 503"),
                  text -> assertThat(text).contains("a,invalid", "attempt 1", "status 400"),
                  text -> assertThat(text).contains("a,null", "completed with null"),
                  text -> assertThat(text).contains("a,large", "limit"),
                  text -> assertThat(text).contains("a,silent", "attempt 3", "timeout of 1 ms"));
          assertThat(unanswered).isNotEmpty().allMatch(CompletableFuture::isCancelled);
        });
  }

  @Test
  void aFailedCallWithoutDeadLettersFailsTheStage() {
    Job job =
        createJob(OPTIONS.withMaxAttempts(2), (line, key) -> failedFuture(new IOException("503")));

    assertThatThrownBy(() -> runLines(new JobTester(job, Map.of(), 0), List.of("a,1")))
        .hasMessageContainingAll("\"call\"", "failed at attempt 2", "503");
  }

  @Test
  void reportsACallThatIsRetriedWithoutEnd() {
    Job job = createJob(OPTIONS, (line, key) -> failedFuture(new IOException("503")));

    assertThatThrownBy(() -> runLines(new JobTester(job, Map.of(), 0), List.of("a,1")))
        .hasMessageContainingAll("stage \"call\" waits for its calls", "503");
  }

  @Test
  void reportsAServiceErrorOnOneBoundedLine() {
    IOException error = new IOException("503\n\u001b[2J" + "x".repeat(100_000));
    Job job = createJob(OPTIONS, (line, key) -> failedFuture(error));

    assertThatThrownBy(() -> runLines(new JobTester(job, Map.of(), 0), List.of("a,1")))
        .message()
        .contains("waits for its calls", "503")
        .doesNotContain("503\n", "\u001b")
        .hasSizeLessThan(2_000);
  }

  @Test
  void refusesToLoseAnOrderSilently() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readRecords("in", Codecs.STRING, KEY)
                .mapAsync("call", Codecs.STRING, OPTIONS, (line, key) -> completedFuture(line));

    assertThatThrownBy(() -> new JobTester(job, Map.of(), 0))
        .isInstanceOf(JobRejectedException.class)
        .hasMessageContaining("call keyBy before mapAsync");
  }

  private static Job createJob(AsyncOptions options, AsyncFunction<String, String> function) {
    return (pipeline, parameters) ->
        pipeline
            .readLines("in", KEY, ',', 0)
            .map("copy", Codecs.STRING, Object::toString)
            .keyBy(KEY, line -> line.substring(0, 1))
            .mapAsync("call", Codecs.STRING, options, function)
            .writeTo("out", Guarantee.orderedBy(KEY).exactlyOnce());
  }

  private static List<String> runLines(JobTester tester, List<String> lines) {
    tester.sendLines("in", lines.toArray(String[]::new));
    tester.flush();
    return tester.readSink("out", Codecs.STRING);
  }
}
