package dev.gtflow.examples.wordcount;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.examples.wordcount.WordCountJob.WordCount;
import dev.gtflow.testkit.JobTester;
import org.junit.jupiter.api.Test;

class WordCountJobTest {
  @Test
  void emitsEachWordsRunningCountInOrder() {
    JobTester.forEachSeed(
        new WordCountJob(),
        tester -> {
          tester.sendLines("lines", "To be, or", "to BE!");
          tester.flush();

          assertThat(tester.readSink("counts", WordCount.class))
              .hasSize(5)
              .contains(new WordCount("or", 1))
              .containsSubsequence(new WordCount("to", 1), new WordCount("to", 2))
              .containsSubsequence(new WordCount("be", 1), new WordCount("be", 2));
        });
  }
}
