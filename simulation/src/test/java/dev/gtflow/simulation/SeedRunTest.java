package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.simulator.Simulator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class SeedRunTest {
  static LongStream listSeeds() {
    return LongStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryPromise(long seed) {
    assertThat(SeedRun.runSimulation(new Simulator(seed)).recordCount()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aSeedReplaysExactly(long seed) {
    assertThat(SeedRun.runSimulation(new Simulator(seed)))
        .isEqualTo(SeedRun.runSimulation(new Simulator(seed)));
  }
}
