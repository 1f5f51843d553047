package dev.gtflow.storage.log;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.metrics.PhaseTimer;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times the consecutive phases of opening a log, for the metrics and the node's log file. */
final class TakeoverTimer {
  private static final Logger LOG = LoggerFactory.getLogger(TakeoverTimer.class);

  /** A new log has only the last two phases. */
  enum Phase {
    SEAL,
    TAIL,
    REWRITE,
    PUBLISH
  }

  private final LogContext context;
  private final LogId log;
  private final Map<Phase, Long> millisByPhase = new EnumMap<>(Phase.class);
  private long phaseStartNanos;

  TakeoverTimer(LogContext context, LogId log) {
    this.context = context;
    this.log = log;
    phaseStartNanos = context.loop().nowNanos();
  }

  /** Only the first end of {@code phase} counts, so a repetition adds to the next phase. */
  void endPhase(Phase phase) {
    long nanos = context.loop().nowNanos() - phaseStartNanos;
    if (millisByPhase.putIfAbsent(phase, NANOSECONDS.toMillis(nanos)) != null) {
      return;
    }
    phaseStartNanos += nanos;
    new PhaseTimer(context.metrics(), "takeover", phase.name().toLowerCase(Locale.ROOT))
        .recordNanos(nanos);
    if (phase == Phase.PUBLISH) {
      LOG.info("opened log {}; milliseconds by phase: {}", log, millisByPhase);
    }
  }
}
