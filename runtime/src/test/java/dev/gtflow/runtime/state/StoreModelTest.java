package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.runtime.state.StoreModel.States;
import dev.gtflow.simulator.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class StoreModelTest {
  @Property(tries = 100)
  void everyKindOfStateMatchesTheModelAcrossSnapshotsAndRestores(@ForAll long seed) {
    Random random = new Random(seed);
    StoreModel model = new StoreModel(random, random.nextBoolean() ? 3 : 60);
    List<Bytes> log = new ArrayList<>();
    States states = createStates(random);
    int passStart = -1;
    for (int checkpoint = 0; checkpoint < 60; checkpoint++) {
      for (int remaining = random.nextInt(10); remaining > 0; remaining--) {
        model.invokeRandomly(states);
      }
      if (passStart < 0 && random.nextInt(4) == 0) {
        passStart = log.size();
        states.store.beginSnapshot();
      }
      log.add(Bytes.concatenate(states.store.writeSection().parts()));
      if (passStart >= 0 && states.store.isSnapshotComplete()) {
        log.subList(0, passStart).clear();
        passStart = -1;
      }
      if (random.nextInt(15) == 0) {
        states = createStates(random);
        log.forEach(states.store::restoreSection);
        states.store.finishReplay();
        passStart = -1;
        model.assertMatches(states, 0.5, () -> {});
      }
    }
    model.assertMatches(states, 1, () -> {});
    assertThat(states.store.getKeyCount()).isGreaterThanOrEqualTo(model.listKeys().size());
    model.clearAllKeys(states, () -> {});
    states.store.writeSection();
    assertThat(states.store.getKeyCount()).as("only the count's key").isLessThanOrEqualTo(1);
  }

  private static States createStates(Random random) {
    KeyedStore store =
        new KeyedStore(
            new StateMemory(random.nextBoolean() ? 1 : 200_000),
            new SpillFile(new Simulator(0).createDisk(), "spill"),
            random.nextLong(),
            300);
    store.setFormatLevelSource(() -> FormatLevel.CURRENT);
    return new States(store);
  }
}
