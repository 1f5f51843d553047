package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.state.ListState;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StateMemoryTest {
  @Test
  void theListsOfOneKeyShareASnapshotSlice() {
    KeyedStore store =
        new KeyedStore(
            new StateMemory(Long.MAX_VALUE),
            new SpillFile(new Simulator(0).createDisk(), "spill"),
            1,
            4000);
    List<ListState<byte[]>> lists =
        IntStream.range(0, 16)
            .mapToObj(index -> store.createListState("list-" + index, Codecs.BYTES))
            .toList();
    store.open();
    store.selectKey(new byte[1], 0, 1);
    IntStream.range(0, 1600).forEach(index -> lists.get(index % 16).add(new byte[1000]));
    store.writeSection().onDurable().run();
    lists.get(0).add(new byte[100_000]);

    store.beginSnapshot();

    assertThat(Bytes.sumLengths(store.writeSection().parts())).isLessThan(400_000);
  }

  @Test
  void aJobWithinItsShareContinuesUntilTheOverdraftIsUsed() {
    StateMemory large = new StateMemory(1000).forJob("large");
    StateMemory small = large.forJob("small");
    large.addBytes(900);
    assertThat(large.isShareExhausted()).isFalse();

    small.addBytes(350);
    assertThat(large.isShareExhausted()).isTrue();
    assertThat(small.isShareExhausted()).isFalse();

    small.addBytes(1);
    assertThat(small.isShareExhausted()).isTrue();
    assertThat(small.describeLimit()).contains("job \"large\" has 900 of them");
  }
}
