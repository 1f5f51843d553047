package dev.gtflow.runtime.chain;

import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.plan.ChannelPlan;

/** What an operator chain needs from the task or the test that runs it. */
public interface ChainEnvironment {
  ChainOutput getChannelOutput(ChannelPlan channel);

  ChainOutput getSinkOutput(String sinkName);

  long getCurrentTimeMillis();

  MetricCounter getCounter(String stageName, String counterName);
}
