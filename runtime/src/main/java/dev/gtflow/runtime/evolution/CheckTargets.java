package dev.gtflow.runtime.evolution;

import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.runtime.chain.CallPort;
import dev.gtflow.runtime.chain.ChainEnvironment;
import dev.gtflow.runtime.chain.ChainOutput;
import dev.gtflow.runtime.chain.IsolatedStage;
import dev.gtflow.runtime.chain.OperatorChain;
import dev.gtflow.runtime.chain.StageFailure;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.ValueCheck;
import dev.gtflow.runtime.state.ValueRefusal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Creates the operators of a migration's new code outside any task, for their states' codecs. */
public final class CheckTargets {
  /** The environment of a chain that never gets a record. */
  private static final class IdleEnvironment implements ChainEnvironment, ChainOutput, CallPort {
    @Override
    public ChainOutput getChannelOutput(ChannelPlan channel) {
      return this;
    }

    @Override
    public ChainOutput getSinkOutput(String sinkName) {
      return this;
    }

    @Override
    public CallPort getCallPort() {
      return this;
    }

    @Override
    public long getCurrentTimeMillis() {
      return 0;
    }

    @Override
    public long nowNanos() {
      return 0;
    }

    @Override
    public long requestIdleLimitMillis(long timeoutMillis) {
      return 0;
    }

    @Override
    public MetricCounter getCounter(String stageName, String counterName) {
      return amount -> {};
    }

    @Override
    public void write(int index, byte[] array, int offset, int length) {}

    @Override
    public boolean hasCapacity() {
      return false;
    }

    @Override
    public RandomGenerator createRandom() {
      return new SplittableRandom(0);
    }

    @Override
    public void wakeUp() {}

    @Override
    public void requestCheckpoint() {}
  }

  private CheckTargets() {}

  /** Returns a target for each new chain that gets state of the old chain {@code groupId}. */
  public static List<ValueCheck.Target> listTargets(
      ExecutionPlan oldPlan,
      int groupId,
      ExecutionPlan newPlan,
      LoadedJob newJob,
      MigrationRules rules) {
    List<ValueCheck.Target> targets = new ArrayList<>();
    for (ChainPlan newChain : newPlan.chains()) {
      for (ChainPlan oldChain : StateMigration.listSources(oldPlan, newChain, rules)) {
        if (oldChain.groupId() == groupId) {
          KeyedStore store = IsolatedStage.createStore(0);
          runJobCode(newJob, () -> declareStates(newPlan, newChain, newJob, store));
          for (ValueCheck.Target target :
              StateMigration.listCheckTargets(oldChain, newChain, store, rules)) {
            targets.add(
                new ValueCheck.Target(target.store(), () -> runJobCode(newJob, target.action())));
          }
        }
      }
    }
    return targets;
  }

  private static void declareStates(
      ExecutionPlan plan, ChainPlan chain, LoadedJob job, KeyedStore store) {
    try {
      new OperatorChain(plan, chain.groupId(), 0, job, new IdleEnvironment(), store)
          .getCalls()
          .close();
    } catch (StageFailure e) {
      throw new ValueRefusal("its start", e);
    }
  }

  /** Libraries in the job's jar find their services and resources through the context loader. */
  private static void runJobCode(LoadedJob job, Runnable action) {
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(job.classLoader());
    try {
      action.run();
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }
}
