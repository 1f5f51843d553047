package dev.gtflow.simulation;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class GeneratedJobTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("gtflow.generatedJobCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everySinkMatchesTheModel(long seed) {
    new GeneratedJobRun(seed).runAndVerify(/* combinesFeatures= */ false);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everySinkMatchesTheModelAfterMigrationsAndSuspendedTasks(long seed) {
    new GeneratedJobRun(seed).runAndVerify(/* combinesFeatures= */ true);
  }
}
