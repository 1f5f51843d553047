package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import org.junit.jupiter.api.Test;

class InternalColumnsTest {
  @Test
  void aRestoreSkipsAColumnThatAnUpgradeHasRemoved() {
    KeyedStore previous = createStore(1);
    SharedColumn entries = previous.getInternalColumns().createSharedEntries("#interruptions");
    ValueState<String> previousValue = openValue(previous);
    previous.selectKey(new byte[1], 0, 1);
    previousValue.set("balance");
    entries.setEntry(Text.of("interval"), 0L);
    KeyedStore store = createStore(2);
    ValueState<String> value = openValue(store);

    store.restoreSection(Bytes.concatenate(previous.writeSection().parts()));
    store.finishReplay();

    store.selectKey(new byte[1], 0, 1);
    assertThat(value.get()).isEqualTo("balance");
    assertThat(store.getKeyCount()).isOne();
  }

  @Test
  void transientValuesLeaveMostMemoryToDeclaredState() {
    KeyedStore store = createStore(1);
    ValueState<Integer> value =
        store.getInternalColumns().createValueWithFallback("sender", Codecs.INT);
    store.open();

    for (int index = 0; index < 20_000; index++) {
      byte[] key = Codecs.INT.encode(index);
      store.selectKey(key, 0, key.length);
      value.set(index);
      assertThat(value.get()).isEqualTo(index);
      store.writeSection().onDurable().run();
    }

    assertThat(store.getUsedBytes()).isLessThan(store.getNodeMemory().getLimitBytes() / 3);
  }

  private static KeyedStore createStore(long seed) {
    return new KeyedStore(
        new StateMemory(1 << 20), new SpillFile(new Simulator(0).createDisk(), "spill"), seed);
  }

  private static ValueState<String> openValue(KeyedStore store) {
    ValueState<String> value = store.createValueState("value", Codecs.STRING);
    store.open();
    return value;
  }
}
