package dev.gtflow.runtime.sink;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitTimesTest {
  @Test
  void findsOffsetsWithinOnePercentOfTheirAgeInFewEntries() {
    CommitTimes times = new CommitTimes();
    int commitCount = 100_000;
    for (long index = 0; index < commitCount; index++) {
      times.addCommit(index * 250, index + 1);
    }
    assertThat(times.getEntries()).hasSizeLessThan(2500);
    for (long index = 0; index < commitCount; index += 37) {
      assertThat(times.findOffset(index * 250))
          .isBetween(index - (commitCount - index) / 98 - 1, index);
    }
  }
}
