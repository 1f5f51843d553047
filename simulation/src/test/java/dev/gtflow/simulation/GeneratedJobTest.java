package dev.gtflow.simulation;

import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Execution(ExecutionMode.CONCURRENT)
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
