package dev.gtflow.runtime.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.MapState;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.SimulatedRuns;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replaces map entries that only runs hold. A line is a key, a map key and the new value. */
class DeferredRecordsTest {
  private static final Key<String> KEY = Key.ofString("key");
  private static final Output<String> REPLACED = new Output<>("replaced", Codecs.STRING);
  private static final int KEY_COUNT = 1000;
  private static final int ENTRY_COUNT = 40;
  private static final String OLD_VALUE = "v".repeat(100);

  private final SimulatedRuns runs = new SimulatedRuns(0);
  private final OperatorChainTest.Sink sink = new OperatorChainTest.Sink();
  private final List<Bytes> sections = new ArrayList<>();
  private Consumer<Runnable> prefetchWrapper = Runnable::run;
  private KeyedStore store;
  private OperatorChain chain;

  DeferredRecordsTest() {
    restoreChain();
    for (int key = 0; key < KEY_COUNT; key++) {
      String prefix = "key" + key + " ";
      sendLines(
          IntStream.range(0, ENTRY_COUNT).mapToObj(id -> prefix + id + " " + OLD_VALUE).toList());
    }
    finishPass();
    sections.clear();
    store.getLog().beginSnapshot();
    finishPass();
    store.close();
    restoreChain();
    sink.records.clear();
  }

  @Test
  void lookupsOfManyKeysOverlap() {
    sendLines(List.of("key0 0 warm"));
    long startNanos = runs.nowNanos();
    sendLines(List.of("key500 39 warm"));
    long serialNanos = runs.nowNanos() - startNanos;

    startNanos = runs.nowNanos();
    sendLines(IntStream.range(0, KEY_COUNT).mapToObj(key -> "key" + key + " 20 new").toList());

    assertThat(sink.records)
        .filteredOn(line -> line.endsWith(" 20 " + OLD_VALUE))
        .hasSize(KEY_COUNT);
    assertThat(runs.nowNanos() - startNanos).isPositive().isLessThan(serialNanos * KEY_COUNT / 20);
  }

  @Test
  void otherKeysOvertakeARecordThatWaitsButItsOwnKeyDoesNot() {
    // Steps grow from one record.
    sendLines(IntStream.range(0, 300).mapToObj(index -> "key0 0 warm").toList());
    sendLines(List.of("key700 0 warm"));
    sink.records.clear();

    sendLines(List.of("key1 7 a", "key0 0 b", "key1 7 c", "key1 99 d", "key0 0 e"));

    assertThat(sink.records)
        .containsExactly(
            "key0 0 warm", "key0 0 b", "key1 7 " + OLD_VALUE, "key1 7 a", "key1 99 null");
  }

  @Test
  void aPrefetchThatCatchesTheAbortOrThrowsChangesNoResult() {
    prefetchWrapper =
        read -> {
          try {
            read.run();
          } catch (Error e) {
            throw new IllegalStateException(e);
          }
        };

    // Several lookups in one map also load it whole.
    sendLines(
        IntStream.range(0, 100 * ENTRY_COUNT)
            .mapToObj(index -> "key" + index % 100 * 10 + " " + index / 100 + " new")
            .toList());

    assertThat(sink.records).hasSize(100 * ENTRY_COUNT).allMatch(line -> line.endsWith(OLD_VALUE));
  }

  private void sendLines(List<String> lines) {
    Encoder batch = new Encoder();
    lines.forEach(line -> Codecs.STRING.write(batch, line));
    DeferredRecords deferred = chain.findDeferredRecords().orElseThrow();
    deferred.begin(runs::nowNanos);
    for (int offset = 0; offset < batch.getLength(); ) {
      offset +=
          chain
              .getSourceInput("in")
              .processRecords(batch.getArray(), offset, batch.getLength() - offset);
    }
    deferred.end();
  }

  private void finishPass() {
    do {
      CheckpointSection section = store.getLog().writeSection();
      sections.add(Bytes.wrap(Bytes.concatenate(section.parts()).toArray().clone()));
      section.onDurable().run();
      runs.runFor(Duration.ofMillis(250));
    } while (!store.getLog().isSnapshotComplete());
  }

  private void restoreChain() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("in", KEY, ' ', 0)
                .keyBy(KEY, line -> line.toString().split(" ", -1)[0])
                .process("replace", Guarantee.orderedBy(KEY).exactlyOnce(), Replacer::new, REPLACED)
                .get(REPLACED)
                .writeTo("out", Guarantee.unordered().exactlyOnce());
    LoadedJob loaded = Jobs.build(job, Map.of());
    ExecutionPlan plan = Planner.createPlan(loaded.graph(), PlanOptions.of(1, true));
    StateMemory memory = new StateMemory(24 << 20);
    store = runs.createStore(memory, memory.limitInlineRuns(RunSettings.DEFAULT), 0);
    chain = new OperatorChain(plan, plan.getChainOf("replace").groupId(), 0, loaded, sink, store);
    sections.forEach(store.getLog()::restoreSection);
    store.getLog().finishReplay();
  }

  private final class Replacer implements OneInputOperator<Text> {
    private final MapState<String, String> values;
    private final Emitter<String> replaced;

    Replacer(KeyedContext<String> context) {
      values = context.getMapState("values", Codecs.STRING, Codecs.STRING);
      replaced = context.getEmitter(REPLACED);
    }

    @Override
    public void prefetch(Text line) {
      prefetchWrapper.accept(() -> values.get(line.toString().split(" ", -1)[1]));
    }

    @Override
    public void process(Text line) {
      String[] fields = line.toString().split(" ", -1);
      replaced.emit(fields[0] + " " + fields[1] + " " + values.get(fields[1]));
      values.put(fields[1], fields[2]);
    }
  }
}
