package dev.gtflow.runtime.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.operator.MetricCounter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StageProfilerTest {
  private long timeMillis;
  private long recordCount;
  private long clockReadCount;
  private StageProfiler profiler = new StageProfiler(List.of(), () -> 0);

  @Test
  void findsEachStagesRecordsAndTimeFromAFewSamples() {
    ChainInput input = createInput();
    Encoder batch = new Encoder();
    Collections.nCopies(1000, "line").forEach(line -> Codecs.STRING.write(batch, line));
    for (int index = 0; index < 1000; index++) {
      assertThat(input.processRecords(batch.getArray(), 0, batch.getLength()))
          .isEqualTo(batch.getLength());
    }
    profiler.publishTotals();

    List<StageMeter> meters = profiler.getMeters();
    assertThat(meters.get(0).getRecordCount()).isEqualTo(1_000_000);
    assertThat(meters.get(1).getRecordCount()).isCloseTo(1_000_000, withinPercentage(1));
    assertThat(meters.get(3).getRecordCount()).isCloseTo(500_000, withinPercentage(1));
    assertThat(meters.get(2).getWorkNanos()).isCloseTo(4e9, withinPercentage(20));
    assertThat(meters.get(3).getWorkNanos()).isZero();
    // Timing every record would take 4 million.
    assertThat(clockReadCount).isLessThan(120_000);
  }

  private ChainInput createInput() {
    LoadedJob job =
        Jobs.build(
            (pipeline, parameters) ->
                pipeline
                    .readLines("lines")
                    .filter("halve", line -> recordCount++ % 2 == 0)
                    .filter("slow", line -> (timeMillis += recordCount % 250 == 1 ? 1 : 0) >= 0)
                    .filter("fast", line -> false)
                    .writeTo("results", Guarantee.unordered().exactlyOnce()),
            Map.of());
    ExecutionPlan plan = Planner.createPlan(job.graph(), PlanOptions.of(1, true));
    return new OperatorChain(
            plan,
            plan.getChainOf("lines").groupId(),
            0,
            job,
            new VirtualTime(),
            IsolatedStage.createStore(0))
        .getSourceInput("lines");
  }

  private final class VirtualTime implements ChainEnvironment, ChainOutput {
    @Override
    public StageProfiler createProfiler(ChainPlan chain) {
      profiler =
          new StageProfiler(
              chain.stages(),
              () -> {
                clockReadCount++;
                return nowNanos();
              });
      return profiler;
    }

    @Override
    public ChainOutput getChannelOutput(ChannelPlan channel) {
      return this;
    }

    @Override
    public ChainOutput getSinkOutput(String sinkName) {
      return this;
    }

    @Override
    public long getCurrentTimeMillis() {
      return timeMillis;
    }

    @Override
    public long nowNanos() {
      return TimeUnit.MILLISECONDS.toNanos(timeMillis);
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
      return true;
    }
  }
}
