package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.state.memory.StateMemory;
import org.junit.jupiter.api.Test;

class InternalColumnsTest {
  @Test
  void aRestoreSkipsAColumnThatAnUpgradeHasRemoved() {
    KeyedStore previous = createStore(1);
    TaskMap<String> entries =
        previous.getInternalColumns().getTaskMap("#interruptions", Codecs.STRING);
    ValueState<String> previousValue = openValue(previous);
    previous.selectKey(new byte[1], 0, 1);
    previousValue.set("balance");
    entries.put("interval", 0);
    KeyedStore store = createStore(2);
    ValueState<String> value = openValue(store);

    store.getLog().restoreSection(Bytes.concatenate(previous.getLog().writeSection().parts()));
    store.getLog().finishReplay();

    store.selectKey(new byte[1], 0, 1);
    assertThat(value.get()).isEqualTo("balance");
    assertThat(store.getKeyCount()).isOne();
  }

  @Test
  void transientValuesLeaveMostMemoryToDeclaredState() {
    KeyedStore store = createStore(1);
    TransientValues values = new TransientValues(store);
    for (int index = 0; index < 20_000; index++) {
      byte[] value = Codecs.INT.encode(index);
      values.putValue(Text.of("key-" + index), value);
      assertThat(values.findValue(Text.of("key-" + index))).isEqualTo(value);
    }
    assertThat(store.getUsedBytes()).isLessThan(store.getNodeMemory().getLimitBytes() / 3);
  }

  private static KeyedStore createStore(long seed) {
    return KeyedStore.createInMemory(new StateMemory(1 << 20), seed);
  }

  private static ValueState<String> openValue(KeyedStore store) {
    ValueState<String> value = store.createValueState("value", Codecs.STRING);
    store.open();
    return value;
  }
}
