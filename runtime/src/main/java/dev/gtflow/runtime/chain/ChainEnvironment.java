package dev.gtflow.runtime.chain;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.protocol.env.ClusterClock;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import java.util.function.LongSupplier;

/** What an operator chain needs from the task or the test that runs it. */
public interface ChainEnvironment {
  ChainOutput getChannelOutput(ChannelPlan channel);

  ChainOutput getSinkOutput(String sinkName);

  /** Returns a time that no unprocessed record of a source with marks precedes. */
  default LongSupplier getSourceMark(String sourceName) {
    return () -> Long.MIN_VALUE;
  }

  default SinkAnnotator getSinkAnnotator(String sinkName) {
    return SinkAnnotator.NONE;
  }

  long getCurrentTimeMillis();

  /** Returns a monotonic time, by which the chain divides its work into slices. */
  long nowNanos();

  /**
   * Returns the latest deadline at which an idle timer with this timeout may fire. The chain asks
   * only while such a timer is due.
   */
  long requestIdleLimitMillis(long timeoutMillis);

  MetricCounter getCounter(String stageName, String counterName);

  /**
   * Returns the hash ranges of the tasks of {@code chain}. They include this task, if it is one.
   */
  default RangeMap getRangeMap(ChainPlan chain) {
    return RangeMap.createEqual(chain.partitionCount());
  }

  /** Returns the senders of a channel, until {@link OperatorChain#setSenders} changes them. */
  default RangeLayout getSenders(ChainPlan chain) {
    return RangeLayout.createEqual(chain.partitionCount());
  }

  /** Identifies the deploy or upgrade that supplied the chain's code and parameters. */
  default long getDeploymentId() {
    return 0;
  }

  /** Identifies the last upgrade that allowed a regrouping, or is 0. */
  default long getRegroupingId() {
    return 0;
  }

  /** Returns when an idle timer with this deadline is due, since interruptions do not count. */
  default long postponeIdleDeadline(long deadlineMillis, long timeoutMillis) {
    return deadlineMillis;
  }

  /** Called only for a chain with a {@code mapAsync} stage. */
  default CallPort getCallPort() {
    throw new UnsupportedOperationException("this environment runs no mapAsync stage");
  }

  default StageProfiler createProfiler(ChainPlan chain) {
    return new StageProfiler(chain.stages(), this::nowNanos);
  }

  default ClusterClock getClock() {
    return this::getCurrentTimeMillis;
  }
}
