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
import dev.gtflow.runtime.evolution.StateMigration;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.StateLog;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StateMigrationTest {
  private static final byte[] KEY_BYTES = {'a'};

  @Test
  void flushesWithinOneLargeKey() {
    KeyedStore target = migrateList(1, 4096);

    // The list has 4 MiB, which is twice the state limit.
    assertThat(target.getUsedBytes() - target.getLog().getMeter().getStatistics().heapBytes())
        .isLessThan(1 << 20);
    assertThat(target.getListSizes()).containsEntry("collect/list", 4096L);
  }

  @Test
  void aSecondImportReplacesTheResultOfTheFirst() {
    KeyedStore restored = createTarget(3);
    for (int seed = 1; seed <= 2; seed++) {
      StateLog log = migrateList(seed, 4000).getLog();
      log.beginSnapshot();
      restored.getLog().restoreSection(Bytes.concatenate(log.writeSection().parts()));
    }
    restored.getLog().finishReplay();
    assertThat(restored.getListSizes()).containsEntry("collect/list", 4000L);
  }

  private static KeyedStore migrateList(long seed, int elementCount) {
    KeyedStore source = createStore(seed);
    KeyedStore target = createTarget(seed);
    StateMigration migration =
        new StateMigration(createPlan(), source, createPlan(), target, MigrationRules.NONE);
    source.selectKey(KEY_BYTES, 0, 1);
    for (int index = 0; index < elementCount; index++) {
      source.getAccessor("collect/list").adder().accept(List.<Object>of(new byte[1024]));
    }
    migration.convertState().join();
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
    return KeyedStore.createInMemory(new StateMemory(2 << 20), seed);
  }
}
