package dev.gtflow.control.time;

import static java.util.concurrent.TimeUnit.HOURS;

import dev.gtflow.protocol.cluster.ClockReading;
import dev.gtflow.protocol.cluster.ClockSteps;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.env.ClusterClock;
import dev.gtflow.protocol.env.EventLoop;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's decisions about the time, from the servers' wall clocks. Main loop only. */
final class ClockAuthority {
  private static final Logger LOG = LoggerFactory.getLogger(ClockAuthority.class);
  private static final long MIN_STEP_MILLIS = 250;

  /** Only wall clocks measure a full outage, so this is all that they can add to a record's age. */
  private static final long MAX_COUNTED_OUTAGE_MILLIS = HOURS.toMillis(1);

  private static final long NO_DISAGREEMENT = -1;

  /**
   * A first time that awaits its commit.
   *
   * @param baseMillis the local steady time at the instant of {@code reading}
   */
  private record Proposal(
      ClockReading reading, long baseMillis, long maxLagMillis, boolean isProvisional) {}

  private final EventLoop loop;
  private final LocalClock clock;
  private final JobCatalog catalog;
  private CompletableFuture<Void> recording = CompletableFuture.completedFuture(null);
  private Optional<Proposal> proposal = Optional.empty();
  private long disagreementStartNanos = NO_DISAGREEMENT;

  ClockAuthority(EventLoop loop, LocalClock clock, JobCatalog catalog) {
    this.loop = loop;
    this.clock = clock;
    this.catalog = catalog;
  }

  /**
   * Sets the clock when no node has the time, and returns whether it has done so. After an outage
   * it first commits that time, because a later leader could not tell which part of it was the
   * outage.
   *
   * @param offsetsMillis wall clocks minus the local steady time, from which {@code range} follows
   */
  boolean establishTime(MajorityRange range, Collection<Long> offsetsMillis) {
    Optional<ClockReading> recorded = catalog.findRecordedTime();
    if (!recording.isDone()) {
      return false;
    }
    if (proposal.isPresent() && proposal.map(Proposal::reading).equals(recorded)) {
      adoptProposal(proposal.get());
      return true;
    }
    long baseMillis = clock.getSteadyMillis();
    long offsetMillis = range.lowMillis();
    if (range.getWidthMillis() > ClusterClock.MAX_CLOCK_ERROR_MILLIS) {
      // Further servers may decide. Otherwise the recorded time exposes a clock that is behind.
      if (!hasDisagreementLasted()
          || (recorded.isEmpty() && range.getWidthMillis() > MAX_COUNTED_OUTAGE_MILLIS)) {
        return false;
      }
      long minOffsetMillis = recorded.map(ClockReading::timeMillis).orElse(0L) - baseMillis;
      offsetMillis =
          range.clampMillis(
              offsetsMillis.stream()
                  .filter(offset -> offset >= minOffsetMillis)
                  .min(Long::compare)
                  .orElse(range.highMillis()));
    }
    long timeMillis = baseMillis + offsetMillis;
    long steadyMillis =
        recorded.map(last -> continueSteadyTime(last, timeMillis)).orElse(timeMillis);
    ClockReading reading = new ClockReading(timeMillis, steadyMillis);
    boolean isProvisional = range.getWidthMillis() > ClusterClock.MAX_CLOCK_ERROR_MILLIS;
    proposal =
        Optional.of(
            new Proposal(reading, baseMillis, range.highMillis() - offsetMillis, isProvisional));
    // Also if it is not due: this time orders the histories that a restore from copies has forked.
    recording = catalog.recordTime(reading, /* isAfterOutage= */ recorded.isPresent());
    if (recorded.isEmpty()) {
      adoptProposal(proposal.get());
    }
    return recorded.isEmpty();
  }

  private void adoptProposal(Proposal committed) {
    long elapsedMillis = clock.getSteadyMillis() - committed.baseMillis();
    ClockReading reading = committed.reading();
    clock.setMaxLagMillis(committed.maxLagMillis());
    clock.setProvisional(committed.isProvisional());
    clock.setReading(
        new ClockReading(
            reading.timeMillis() + elapsedMillis, reading.steadyMillis() + elapsedMillis));
    clearDisagreement();
  }

  /** Steps the time of day into {@code range}, which is relative to the steady time. */
  void correctTime(MajorityRange range) {
    long offsetMillis = range.clampMillis(clock.getOffsetMillis());
    long stepMillis = offsetMillis - clock.getOffsetMillis();
    if (Math.abs(stepMillis) < MIN_STEP_MILLIS) {
      if (range.getWidthMillis() <= ClusterClock.MAX_CLOCK_ERROR_MILLIS) {
        clock.setProvisional(false);
      }
      clearDisagreement();
    } else if (hasDisagreementLasted()) {
      LOG.warn("the cluster time follows a majority of the servers' clocks by {} ms", stepMillis);
      clock.setOffsetMillis(offsetMillis);
      clearDisagreement();
    }
    clock.setMaxLagMillis(Math.max(0, range.highMillis() - clock.getOffsetMillis()));
    recordTimeIfDue();
  }

  void clearDisagreement() {
    disagreementStartNanos = NO_DISAGREEMENT;
  }

  /** Reports of clocks that were wrong one after another must not add up to a majority. */
  private boolean hasDisagreementLasted() {
    if (disagreementStartNanos == NO_DISAGREEMENT) {
      disagreementStartNanos = loop.nowNanos();
    }
    return loop.nowNanos() - disagreementStartNanos > ClockService.REPORT_LIFETIME_NANOS;
  }

  private void recordTimeIfDue() {
    ClockReading now = clock.getReading();
    if (recording.isDone()
        && catalog.findRecordedTime().filter(last -> isCurrent(last, now)).isEmpty()) {
      recording = catalog.recordTime(now, /* isAfterOutage= */ false);
    }
  }

  private static boolean isCurrent(ClockReading last, ClockReading now) {
    long elapsedMillis = now.steadyMillis() - last.steadyMillis();
    return elapsedMillis < ClockSteps.RECORD_INTERVAL_MILLIS
        && now.timeMillis() - last.timeMillis() == elapsedMillis;
  }

  private static long continueSteadyTime(ClockReading last, long timeMillis) {
    return last.steadyMillis()
        + Math.max(0, Math.min(timeMillis - last.timeMillis(), MAX_COUNTED_OUTAGE_MILLIS));
  }
}
