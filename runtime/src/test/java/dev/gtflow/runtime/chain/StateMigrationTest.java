package dev.gtflow.runtime.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ListState;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.SpillFile;
import dev.gtflow.runtime.state.StateMemory;
import dev.gtflow.simulator.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class StateMigrationTest {
  private static final byte[] KEY_BYTES = {'a'};

  @Test
  void boundsTheUnwrittenChangesOfOneKey() {
    AtomicInteger sectionCount = new AtomicInteger();

    KeyedStore target = migrateList(1, 4096, sectionCount::incrementAndGet);

    // The list has 4 MiB, and this store may have 256 KiB of unwritten changes.
    assertThat(sectionCount).hasValueGreaterThanOrEqualTo(15);
    assertThat(target.getListSizes()).containsEntry("collect/list", 4096L);
  }

  @Test
  void anInterruptedSecondImportKeepsTheResultOfTheFirst() {
    List<Bytes> first = writeSnapshot(migrateList(1, 4000, () -> {}));
    List<Bytes> second = writeSnapshot(migrateList(2, 4000, () -> {}));
    assertThat(second).hasSizeGreaterThan(1);

    for (int count = 1; count <= second.size(); count++) {
      KeyedStore restored = createTarget(3);
      first.forEach(restored::restoreSection);
      second.subList(0, count).forEach(restored::restoreSection);
      assertThat(restored.getListSizes()).containsEntry("collect/list", 4000L);
    }
  }

  private static List<Bytes> writeSnapshot(KeyedStore store) {
    List<Bytes> sections = new ArrayList<>();
    store.beginSnapshot();
    while (!store.isSnapshotComplete()) {
      sections.add(Bytes.wrap(Bytes.concatenate(store.writeSection().parts()).toArray().clone()));
    }
    return sections;
  }

  private static KeyedStore migrateList(long seed, int elementCount, Runnable memoryCheck) {
    KeyedStore source = createStore(seed);
    KeyedStore target = createTarget(seed);
    StateMigration migration =
        new StateMigration(createPlan(), source, createPlan(), target, MigrationRules.NONE);
    source.selectKey(KEY_BYTES, 0, 1);
    for (int index = 0; index < elementCount; index++) {
      source.getAccessor("collect/list").adder().accept(List.<Object>of(new byte[1024]));
    }
    migration.convertState(memoryCheck);
    return target;
  }

  private static KeyedStore createTarget(long seed) {
    KeyedStore target = createStore(seed);
    target.createListState("collect/list", Codecs.BYTES);
    Stage stage = createPlan().stages().get(1);
    target.createTimers(StateNames.ofTimers(stage));
    target.createTimers(StateNames.ofResumptions(stage));
    target.open();
    return target;
  }

  private static ChainPlan createPlan() {
    Key<String> key = Key.ofString("key");
    Output<String> output = new Output<>("unused", Codecs.STRING);
    var type = Guarantee.orderedBy(key).exactlyOnce();
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("in", key, ',', 0)
                .keyBy(key, Text::toString)
                .process(
                    "collect",
                    type,
                    context -> {
                      ListState<byte[]> list = context.getListState("list", Codecs.BYTES);
                      return line -> list.add(line.toByteArray());
                    },
                    output)
                .get(output)
                .writeTo("out", type);
    return Planner.createPlan(Jobs.build(job, Map.of()).graph(), PlanOptions.of(1, true))
        .chains()
        .get(0);
  }

  private static KeyedStore createStore(long seed) {
    return new KeyedStore(
        new StateMemory(2 << 20), new SpillFile(new Simulator(0).createDisk(), "spill"), seed);
  }
}
