package dev.gtflow.protocol.system;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/**
 * The share of the CPU time that a virtual machine has lately demanded, and that its hypervisor has
 * withheld. Unlike the share of all time, it depends little on the machine's own load.
 */
final class StealMeter {
  private static final long MIN_INTERVAL_NANOS = SECONDS.toNanos(2);
  private static final long HALF_LIFE_NANOS = SECONDS.toNanos(10);

  /** The columns of the first line of /proc/stat: user, nice, system, irq, softirq and steal. */
  private static final int[] DEMAND_COLUMNS = {1, 2, 3, 6, 7, 8};

  private static final int STEAL_COLUMN = 8;

  /** Added to the demand, so that a few ticks of an idle machine prove nothing. */
  private static final int MIN_DEMAND_TICKS = 20;

  private final Path statFile;
  private boolean hasSample;
  private long sampleNanos;
  private long totalDemandTicks;
  private long totalStealTicks;
  private double recentDemandTicks;
  private double recentStealTicks;

  /** {@code statFile} has the format of Linux's /proc/stat. Without it, the share is 0. */
  StealMeter(Path statFile) {
    this.statFile = statFile;
  }

  int samplePercent(long nowNanos) {
    if (!hasSample || nowNanos - sampleNanos >= MIN_INTERVAL_NANOS) {
      String[] columns = readColumns();
      if (columns.length > STEAL_COLUMN) {
        addSample(columns, nowNanos - sampleNanos);
      }
      hasSample = true;
      sampleNanos = nowNanos;
    }
    return (int) (100 * recentStealTicks / (recentDemandTicks + MIN_DEMAND_TICKS));
  }

  private String[] readColumns() {
    try (BufferedReader reader = Files.newBufferedReader(statFile)) {
      return Objects.requireNonNullElse(reader.readLine(), "").split(" +", -1);
    } catch (IOException e) {
      return new String[0];
    }
  }

  private void addSample(String[] columns, long elapsedNanos) {
    long demandTicks = 0;
    for (int column : DEMAND_COLUMNS) {
      demandTicks += Long.parseLong(columns[column]);
    }
    long stealTicks = Long.parseLong(columns[STEAL_COLUMN]);
    if (totalDemandTicks > 0) {
      double weight = Math.pow(0.5, (double) elapsedNanos / HALF_LIFE_NANOS);
      recentDemandTicks = weight * recentDemandTicks + Math.max(0, demandTicks - totalDemandTicks);
      recentStealTicks = weight * recentStealTicks + Math.max(0, stealTicks - totalStealTicks);
    }
    totalDemandTicks = demandTicks;
    totalStealTicks = stealTicks;
  }
}
