package dev.gtflow.control.time;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.gtflow.protocol.cluster.ClockReading;
import dev.gtflow.protocol.env.ClusterClock;
import dev.gtflow.protocol.env.EventLoop;

/** A node's copy of the cluster's time, which advances by the monotonic clock. */
final class LocalClock implements ClusterClock {
  /** Drift is corrected only beyond this, so that the time almost never decreases. */
  private static final long MAX_DRIFT_MILLIS = 20;

  private final EventLoop loop;

  /** The reading at monotonic time 0. */
  private volatile ClockReading origin;

  private volatile boolean isProvisional;
  private volatile long maxLagMillis;
  private volatile long tickOffsetNanos;

  LocalClock(EventLoop loop, long wallClockMillis) {
    this.loop = loop;
    long originMillis = wallClockMillis - getMonotonicMillis();
    origin = new ClockReading(originMillis, originMillis);
    tickOffsetNanos = MILLISECONDS.toNanos(wallClockMillis) - loop.nowNanos();
  }

  @Override
  public long getTimeMillis() {
    return origin.timeMillis() + getMonotonicMillis();
  }

  @Override
  public long getSteadyMillis() {
    return origin.steadyMillis() + getMonotonicMillis();
  }

  @Override
  public boolean isProvisional() {
    return isProvisional;
  }

  void setProvisional(boolean isProvisional) {
    this.isProvisional = isProvisional;
  }

  @Override
  public long getMaxLagMillis() {
    return isProvisional ? maxLagMillis : 0;
  }

  void setMaxLagMillis(long maxLagMillis) {
    this.maxLagMillis = maxLagMillis;
  }

  @Override
  public long getOffsetMillis() {
    ClockReading current = origin;
    return current.timeMillis() - current.steadyMillis();
  }

  @Override
  public long getTickOffsetNanos() {
    return tickOffsetNanos;
  }

  /**
   * Changes the ticks' time only as far as it lies outside the bounds. A slow exchange has wide
   * bounds, and so never undoes a fast one.
   */
  void clampTickOffset(long minNanos, long maxNanos) {
    tickOffsetNanos = Math.max(minNanos, Math.min(tickOffsetNanos, maxNanos));
  }

  /** Keeps the ticks' time near {@code range}, which is relative to the steady time. */
  void followWallClocks(MajorityRange range) {
    long steadyOriginMillis = origin.steadyMillis();
    clampTickOffset(
        MILLISECONDS.toNanos(steadyOriginMillis + range.lowMillis() - 2 * MAX_DRIFT_MILLIS),
        MILLISECONDS.toNanos(steadyOriginMillis + range.highMillis() + 2 * MAX_DRIFT_MILLIS));
  }

  ClockReading getReading() {
    long steadyMillis = getSteadyMillis();
    return new ClockReading(steadyMillis + getOffsetMillis(), steadyMillis);
  }

  void setOffsetMillis(long offsetMillis) {
    long steadyOriginMillis = origin.steadyMillis();
    origin = new ClockReading(steadyOriginMillis + offsetMillis, steadyOriginMillis);
  }

  void setReading(ClockReading reading) {
    long nowMillis = getMonotonicMillis();
    origin = new ClockReading(reading.timeMillis() - nowMillis, reading.steadyMillis() - nowMillis);
  }

  /** Follows another node's reading, which is at most {@code maxAgeMillis} old. */
  void followReading(ClockReading reading, long maxAgeMillis) {
    long leadMillis = getSteadyMillis() - reading.steadyMillis();
    if (leadMillis < -MAX_DRIFT_MILLIS || leadMillis > maxAgeMillis + MAX_DRIFT_MILLIS) {
      long ageMillis = leadMillis < 0 ? 0 : maxAgeMillis;
      setReading(
          new ClockReading(reading.timeMillis() + ageMillis, reading.steadyMillis() + ageMillis));
    } else {
      setOffsetMillis(reading.timeMillis() - reading.steadyMillis());
    }
  }

  private long getMonotonicMillis() {
    return NANOSECONDS.toMillis(loop.nowNanos());
  }
}
