package dev.gtflow.runtime.monitor;

import dev.gtflow.protocol.admin.StageLoad;
import dev.gtflow.runtime.chain.StageMeter;
import dev.gtflow.runtime.chain.WaitTracker;
import java.util.List;

/** Turns the totals of a chain's stages into their recent loads. Main loop only. */
final class StageSampler {
  private static final double MIN_RECORDS_PER_SECOND = 0.01;

  private static final class StageRates {
    final StageMeter meter;
    double recordCount;
    double workNanos;
    double recordsPerSecond;
    double workShare;
    long eventTimeMillis = Long.MIN_VALUE;
    long markWaitStartNanos = WaitTracker.NO_WAIT;

    StageRates(StageMeter meter) {
      this.meter = meter;
    }
  }

  private final List<StageRates> stages;
  private long sampleNanos;

  /** The weight of all samples so far, by which the first ones are not mixed with zeros. */
  private double totalWeight;

  StageSampler(List<StageMeter> meters, long startNanos) {
    stages = meters.stream().map(StageRates::new).toList();
    sampleNanos = startNanos;
  }

  void takeSample(long nowNanos) {
    double elapsedNanos = (double) (nowNanos - sampleNanos);
    if (elapsedNanos <= 0) {
      return;
    }
    sampleNanos = nowNanos;
    double weight = 1 - Math.exp(-elapsedNanos / TimeAccount.SMOOTHING_NANOS);
    totalWeight += weight * (1 - totalWeight);
    weight /= totalWeight;
    for (StageRates stage : stages) {
      double addedCount = stage.meter.getRecordCount() - stage.recordCount;
      double addedNanos = stage.meter.getWorkNanos() - stage.workNanos;
      stage.recordCount += addedCount;
      stage.workNanos += addedNanos;
      stage.recordsPerSecond += weight * (1e9 * addedCount / elapsedNanos - stage.recordsPerSecond);
      stage.workShare += weight * (addedNanos / elapsedNanos - stage.workShare);
      long eventTimeMillis = stage.meter.getEventTimeMillis();
      if (eventTimeMillis != stage.eventTimeMillis || eventTimeMillis == Long.MAX_VALUE) {
        stage.eventTimeMillis = eventTimeMillis;
        stage.markWaitStartNanos = WaitTracker.NO_WAIT;
      } else if (addedCount >= 1 && stage.meter.getStage().kind().usesEventTime()) {
        stage.markWaitStartNanos = Math.min(stage.markWaitStartNanos, nowNanos);
      }
    }
  }

  List<StageLoad> listLoads(long nowNanos) {
    double totalShare = stages.stream().mapToDouble(stage -> stage.workShare).sum();
    return stages.stream()
        .map(
            stage ->
                new StageLoad(
                    stage.meter.getStage().name(),
                    stage.recordsPerSecond < MIN_RECORDS_PER_SECOND ? 0 : stage.recordsPerSecond,
                    totalShare > 0 ? (int) Math.round(1000 * stage.workShare / totalShare) : 0,
                    WaitTracker.computeWaitMillis(stage.meter.getWaitStartNanos(), nowNanos),
                    WaitTracker.computeWaitMillis(stage.markWaitStartNanos, nowNanos)))
        .toList();
  }
}
