package dev.gtflow.runtime.run;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RunStoreSimulationTest {
  @Test
  void equalsTheModelUnderRandomFaults() {
    long firstSeed = Long.getLong("gtflow.firstSeed", 0);
    LongStream.range(firstSeed, firstSeed + Long.getLong("gtflow.seedCount", 200))
        .parallel()
        .forEach(RunStoreSimulation::runSeed);
  }
}
