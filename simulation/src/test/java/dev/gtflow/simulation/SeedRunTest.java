package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.simulator.Simulator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class SeedRunTest {
  static Stream<Arguments> listRuns() {
    return Stream.of(JobKind.values())
        .flatMap(
            kind ->
                LongStream.range(0, kind == JobKind.CHANNEL_TYPES ? 30 : 6)
                    .mapToObj(seed -> Arguments.of(kind, seed)));
  }

  @ParameterizedTest
  @MethodSource("listRuns")
  void keepsEveryPromise(JobKind kind, long seed) {
    RunPlan.Filter filter = new RunPlan.Filter(List.of(kind), List.of());

    assertThat(SeedRun.runSimulation(new Simulator(seed), filter).recordCount()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aSeedReplaysExactly(long seed) {
    assertThat(SeedRun.runSimulation(new Simulator(seed)))
        .isEqualTo(SeedRun.runSimulation(new Simulator(seed)));
  }
}
