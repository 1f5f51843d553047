package dev.gtflow.simulation;

import dev.gtflow.protocol.cluster.NodeRole;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wrong wall clocks on workers and on a minority of servers, and the passing of a retention. */
final class ClockFaults {
  private static final Logger LOG = LoggerFactory.getLogger(ClockFaults.class);
  private static final List<Duration> ERRORS =
      List.of(Duration.ofMinutes(2), Duration.ofDays(60), Duration.ofDays(365));

  private final FaultSchedule schedule;
  private final Workload workload;
  private final Set<SimulatedNode> wrongNodes = new HashSet<>();

  ClockFaults(FaultSchedule schedule) {
    this.schedule = schedule;
    workload = schedule.getWorkload();
  }

  /** Sets the clock of {@code node} for a while, or that of some server until the next repair. */
  void setWrongClock(SimulatedNode node) {
    if (schedule.getRandom().nextInt(3) > 0) {
      schedule.applyFor(
          schedule.drawLongDuration(), () -> offsetClock(node), () -> resetClock(node));
    } else {
      schedule
          .reserveServer()
          .ifPresent(
              server -> {
                offsetClock(server);
                schedule.addLastingFault(server, () -> resetClock(server));
              });
    }
  }

  /** Lets time pass without input, so that some records expire, and then starts a new reader. */
  void awaitExpiry() {
    workload.suspendInput();
    workload.runFor(
        RetainedRead.RETENTION.multipliedBy(schedule.getRandom().nextInt(10)).dividedBy(10));
    workload.resumeInput();
    workload.flushAndRead();
  }

  private void offsetClock(SimulatedNode node) {
    long wrongServerCount =
        Stream.concat(wrongNodes.stream(), Stream.of(node))
            .filter(wrong -> wrong.getRole() == NodeRole.SERVER)
            .count();
    if (wrongServerCount <= schedule.getTolerance()) {
      Duration offset =
          schedule.choose(ERRORS).multipliedBy(schedule.getRandom().nextBoolean() ? 1 : -1);
      LOG.info("the clock of {} is off by {}", node, offset);
      wrongNodes.add(node);
      node.setClockOffset(offset);
    }
  }

  private void resetClock(SimulatedNode node) {
    node.setClockOffset(Duration.ZERO);
    wrongNodes.remove(node);
  }
}
