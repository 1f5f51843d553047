package dev.gtflow.runtime.chain;

import dev.gtflow.api.internal.eventtime.BroadcastJoinOperator;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.StageCode;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One stage outside any task, with empty state and a virtual clock. A {@link StageFailure} from any
 * method leaves it unusable.
 */
public final class IsolatedStage {
  private final StageCode code;
  private final Invocation invocation;
  private final StageRunner runner;
  private final List<Emitter<Object>> inputs;

  /** Runs the operator's factory. {@code outputs} are by output index. */
  public IsolatedStage(
      Stage stage, StageCode code, List<Emitter<Object>> outputs, long startMillis) {
    this.code = code;
    invocation =
        new Invocation(
            createStore(0), 0, RangeMap.createEqual(1), new StageProfiler(List.of(stage), () -> 0));
    invocation.sliceTimeMillis = startMillis;
    runner = new StageRunner(stage, code, invocation, new VirtualEnvironment(), outputs);
    // The table of a broadcast join has no key selector.
    int inputCount = stage.kind() == StageKind.BROADCAST_JOIN ? 1 : stage.inputs().size();
    inputs =
        IntStream.range(0, inputCount).mapToObj(index -> runner.createInput(index, null)).toList();
    invocation.store.open();
    invocation.store.getLog().finishReplay();
  }

  /** Creates a store that has no memory limit and no disk. */
  public static KeyedStore createStore(long hashSeed) {
    return KeyedStore.createInMemory(new StateMemory(Long.MAX_VALUE), hashSeed);
  }

  public Class<?> getOperatorClass() {
    return runner.getOperator().getClass();
  }

  /** Passes a record, in the encoding of the input, to the operator. */
  public void processRecord(int inputIndex, byte[] record) {
    if (inputIndex == 1
        && runner.getOperator() instanceof BroadcastJoinOperator<?, ?, ?, ?, ?> join) {
      join.addEncodedRow(record);
      return;
    }
    inputs
        .get(inputIndex)
        .emit(code.inputCodecs().get(inputIndex).decode(record, 0, record.length));
    invocation.flushInputs();
    invocation.throwIfFailed();
  }

  /**
   * Runs a resumption or else the earliest timer, as if no more input could come, and returns
   * whether there was one.
   */
  public boolean tryRunCallback() {
    if (runner.tryResume() || runner.tryFireEventTimer(Long.MAX_VALUE, false)) {
      return true;
    }
    StageTimers timers = runner.getTimers();
    long deadlineMillis = timers.findEarliestDeadline(Long.MAX_VALUE - 1);
    if (deadlineMillis == Long.MAX_VALUE) {
      return false;
    }
    long timeMillis = Math.max(invocation.sliceTimeMillis, deadlineMillis);
    invocation.sliceTimeMillis = timeMillis;
    return timers.tryFireTimer(timeMillis) || timers.tryFireIdleTimer(timeMillis, Long.MAX_VALUE);
  }

  private final class VirtualEnvironment implements ChainEnvironment {
    @Override
    public ChainOutput getChannelOutput(ChannelPlan channel) {
      throw new UnsupportedOperationException("an isolated stage has no channel");
    }

    @Override
    public ChainOutput getSinkOutput(String sinkName) {
      throw new UnsupportedOperationException("an isolated stage has no sink");
    }

    @Override
    public long getCurrentTimeMillis() {
      return invocation.sliceTimeMillis;
    }

    @Override
    public long nowNanos() {
      return 0;
    }

    @Override
    public long requestIdleLimitMillis(long timeoutMillis) {
      return Long.MAX_VALUE;
    }

    @Override
    public MetricCounter getCounter(String stageName, String counterName) {
      return amount -> {};
    }
  }
}
