package dev.gtflow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StorageSimulationTest {
  @Test
  void keepsReleasedEntriesAndResumesUnderRandomFaults() {
    long firstSeed = Long.getLong("gtflow.firstSeed", 0);
    LongStream.range(firstSeed, firstSeed + Long.getLong("gtflow.seedCount", 1000))
        .parallel()
        .forEach(StorageSimulation::runSeed);
  }

  @Test
  void replaysASeedExactly() {
    for (long seed = 0; seed < 10; seed++) {
      assertThat(StorageSimulation.runSeed(seed)).isEqualTo(StorageSimulation.runSeed(seed));
    }
  }
}
