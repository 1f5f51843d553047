package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.Simulator;
import org.junit.jupiter.api.Test;

class SpillFileTest {
  @Test
  void failedWritesDoNotEnlargeTheFile() {
    SimulatedDisk disk = new Simulator(0).createDisk();
    SpillFile file = new SpillFile(disk, "spill");
    Bytes block = Bytes.wrap(new byte[4096]);
    disk.failWritesIf(path -> true);
    for (int index = 0; index < 10; index++) {
      assertThat(file.writeBlock(block)).isNegative();
    }

    disk.failWritesIf(path -> false);

    assertThat(file.writeBlock(block)).isZero();
    assertThat(file.getSize()).isEqualTo(block.length());
  }
}
