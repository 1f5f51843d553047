package dev.gtflow.simulation;

import dev.gtflow.protocol.admin.Bottleneck;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.JobSummary;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The status may name only a bottleneck that the job can have, and none once the job is idle. */
record BottleneckCheck(Simulator simulator, Workload workload, JobSpec job) {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** No simulated job sleeps, and no simulated node collects garbage. */
  private static final Set<String> POSSIBLE_CAUSES =
      Set.of("compute", "state", "commit", "network");

  /** Checks a status that is requested after {@code delay}, unless that request fails. */
  void checkCausesAfter(Duration delay) {
    simulator.schedule(
        delay.toNanos(),
        () ->
            Futures.onCompletion(
                workload.getAdmin().getStatus(),
                (status, cause) -> {
                  if (cause == null) {
                    // A separate event, because a future would swallow a violation.
                    simulator.schedule(0, () -> listBottlenecks(status).forEach(this::checkCause));
                  }
                }));
  }

  /** Follows the last flush. Only events that are held for a later mark may then be a limit. */
  void awaitIdleStatus() {
    long deadlineNanos = simulator.nowNanos() + FaultSchedule.PROGRESS_TIMEOUT.toNanos();
    for (Optional<Bottleneck> limit = findLimit(); limit.isPresent(); limit = findLimit()) {
      if (simulator.nowNanos() >= deadlineNanos) {
        throw new Violation("the status of an idle job keeps naming " + limit.get());
      }
      workload.runFor(POLL_INTERVAL);
    }
  }

  private Optional<Bottleneck> findLimit() {
    CompletableFuture<ClusterStatus> status = workload.getAdmin().getStatus();
    workload.awaitOperation("the status", status);
    List<Bottleneck> bottlenecks = listBottlenecks(status.join());
    bottlenecks.forEach(this::checkCause);
    return bottlenecks.stream().filter(each -> !each.cause().equals("marks")).findFirst();
  }

  private void checkCause(Bottleneck bottleneck) {
    if (!POSSIBLE_CAUSES.contains(bottleneck.cause())
        && !job.getWaitCauses().contains(bottleneck.cause())) {
      throw new Violation("the job cannot have the cause of " + bottleneck);
    }
  }

  private static List<Bottleneck> listBottlenecks(ClusterStatus status) {
    return status.jobs().stream().map(JobSummary::bottleneck).flatMap(Stream::ofNullable).toList();
  }
}
