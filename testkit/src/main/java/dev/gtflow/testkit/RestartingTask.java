package dev.gtflow.testkit;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.StateConflict;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.chain.ChainCalls;
import dev.gtflow.runtime.chain.ChainEnvironment;
import dev.gtflow.runtime.chain.ChainInput;
import dev.gtflow.runtime.chain.IsolatedStage;
import dev.gtflow.runtime.chain.OperatorChain;
import dev.gtflow.runtime.chain.StageFailure;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.evolution.StateMigration;
import dev.gtflow.runtime.evolution.UpgradeChecks;
import dev.gtflow.runtime.state.KeyedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;

/** An operator chain that checkpoints at random points, and is then often restored from its log. */
final class RestartingTask {

  /** Checkpoints become rarer as a run gets longer, so that restores take linear time in all. */
  private static final int INTERVAL_GROWTH_DIVISOR = 16;

  private final SplittableRandom random;
  private final CallClock callClock;
  private final Supplier<LoadedJob> jobLoader;
  private final ChainPlan chainPlan;
  private final HashRange range;
  private final Function<KeyedStore, OperatorChain> chainFactory;
  private final List<Bytes> sections = new ArrayList<>();
  private KeyedStore store;
  private OperatorChain chain;
  private int snapshotStartIndex;
  private int stepCount;

  RestartingTask(
      ExecutionPlan plan,
      int groupId,
      int partition,
      Supplier<LoadedJob> jobLoader,
      ChainEnvironment environment,
      CallClock callClock,
      SplittableRandom random) {
    this.callClock = callClock;
    this.random = random;
    this.jobLoader = jobLoader;
    chainPlan = plan.getChain(groupId);
    range = environment.getRangeMap(chainPlan).getRange(partition);
    this.chainFactory =
        newStore ->
            new OperatorChain(plan, groupId, partition, jobLoader.get(), environment, newStore);
    restoreChain();
  }

  void processRecord(Function<OperatorChain, ChainInput> inputSelector, byte[] record) {
    Encoder batch = new Encoder();
    Codecs.BYTES.write(batch, record);
    while (inputSelector.apply(chain).processRecords(batch.getArray(), 0, batch.getLength()) == 0) {
      if (!runCallbacks() && !callClock.tryAwaitCalls(List.of(getCalls()))) {
        throw new IllegalStateException("a chain without pending calls refused a record");
      }
    }
    finishStep();
  }

  /** Runs some resumptions or due timers, and returns whether there were any. */
  boolean runCallbacks() {
    boolean hasRun = chain.runResumptions() || chain.runTimers();
    if (hasRun) {
      finishStep();
    } else if (getCalls().countPendingCalls() > 0 && store.getLog().hasChanges()) {
      // Calls start only after a checkpoint.
      writeCheckpoint();
      return true;
    }
    return hasRun;
  }

  ChainCalls getCalls() {
    return chain.getCalls();
  }

  long getNextTimerMillis() {
    return Math.min(chain.getNextTimerMillis(), chain.getNextIdleTimerMillis());
  }

  void migrateFrom(
      RestartingTask oldTask,
      ChainPlan oldChain,
      ChainPlan newChain,
      int partition,
      MigrationRules rules) {
    KeyedStore oldStore = createStore();
    StateMigration migration = new StateMigration(oldChain, oldStore, newChain, store, rules);
    oldTask.exportState(oldStore, partition, newChain.partitionCount());
    migration.convertState().join();
  }

  /** Takes over state that needs no conversion, as a repartitioning does. */
  void importFrom(RestartingTask oldTask, int partition, int partitionCount) {
    oldTask.exportState(store, partition, partitionCount);
    store.getLog().finishImport().join();
    store.getLog().finishReplay();
  }

  void checkUpgrade(List<StateConflict> conflicts) {
    try {
      UpgradeChecks checks = new UpgradeChecks(chainPlan, store);
      checks.checkConflicts(conflicts);
      chain.finishRestore();
      checks.checkAddedProducers(jobLoader.get(), range);
    } catch (StageFailure e) {
      throw new JobRejectedException(List.of(String.valueOf(e.getMessage())));
    }
  }

  private void exportState(KeyedStore target, int partition, int partitionCount) {
    writeCheckpoint();
    sections.forEach(
        section ->
            target
                .getLog()
                .importSection(
                    section,
                    hash -> Partitioner.selectPartition(hash, partitionCount) == partition));
  }

  void writeSnapshot() {
    store.getLog().beginSnapshot();
    while (!store.getLog().isSnapshotComplete()) {
      writeCheckpoint();
    }
  }

  private KeyedStore createStore() {
    return IsolatedStage.createStore(random.nextLong());
  }

  private void finishStep() {
    if (random.nextInt(2 + stepCount++ / INTERVAL_GROWTH_DIVISOR) == 0) {
      writeCheckpoint();
      if (random.nextBoolean()) {
        getCalls().close();
        store.close();
        restoreChain();
      }
    }
  }

  private void writeCheckpoint() {
    if (store.getLog().isSnapshotComplete() && random.nextInt(4) == 0) {
      store.getLog().beginSnapshot();
      snapshotStartIndex = sections.size();
    }
    if (store.getLog().hasChanges() || !store.getLog().isSnapshotComplete()) {
      CheckpointSection section = store.getLog().writeSection();
      sections.add(Bytes.concatenate(section.parts()));
      section.onDurable().run();
    }
    if (store.getLog().isSnapshotComplete()) {
      sections.subList(0, snapshotStartIndex).clear();
      snapshotStartIndex = 0;
    }
  }

  private void restoreChain() {
    store = createStore();
    chain = chainFactory.apply(store);
    sections.forEach(store.getLog()::restoreSection);
    store.getLog().finishReplay();
    chain.finishRestore();
    snapshotStartIndex = 0;
  }
}
