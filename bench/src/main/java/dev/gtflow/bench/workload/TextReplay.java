package dev.gtflow.bench.workload;

import java.io.IOException;
import java.nio.file.Path;

/** Replays text files, which have no timing: all plans first, then evenly spaced telemetry. */
final class TextReplay implements LineStream {
  private final LineFileReader plans;
  private final LineFileReader telemetry;
  private final double nanosPerEvent;
  private boolean hasMorePlans = true;
  private long eventCount;
  private volatile boolean isEndRequested;

  TextReplay(Path plansFile, Path telemetryFile, double nanosPerEvent) throws IOException {
    this.plans = new LineFileReader(plansFile);
    this.telemetry = new LineFileReader(telemetryFile);
    this.nanosPerEvent = nanosPerEvent;
  }

  @Override
  public boolean readLine(LineConsumer consumer) throws IOException {
    hasMorePlans = hasMorePlans && plans.readLine(Source.PLANS, 0, consumer);
    if (hasMorePlans) {
      return true;
    }
    long scheduledNanos = (long) (nanosPerEvent * (double) eventCount++);
    return !isEndRequested && telemetry.readLine(Source.TELEMETRY, scheduledNanos, consumer);
  }

  @Override
  public void requestEnd() {
    isEndRequested = true;
  }

  @Override
  public void close() throws IOException {
    try (plans) {
      telemetry.close();
    }
  }
}
