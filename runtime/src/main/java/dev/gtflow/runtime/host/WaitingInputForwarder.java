package dev.gtflow.runtime.host;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.WaitingInputReport;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.task.InputCutoff;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Takes each {@link WaitingInputReport} to the cutoffs of its tasks. Main loop only. */
final class WaitingInputForwarder {
  /** Every producer reports a failed owner, so their reports are combined for this long. */
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final NodeServices services;
  private final LocalTasks tasks;
  private final Map<TaskId, Long> waitNanosByTask = new TreeMap<>();

  WaitingInputForwarder(NodeServices services, LocalTasks tasks) {
    this.services = services;
    this.tasks = tasks;
  }

  void start() {
    services
        .messenger()
        .subscribe(WaitingInputReport.class, Permission.PRODUCE, this::handleReport);
  }

  private void handleReport(Peer sender, WaitingInputReport report) {
    for (TaskId task : report.tasks()) {
      if (tasks.findLive(task) != null) {
        tasks.execute(task, InputCutoff.class, cutoff -> cutoff.recordWait(report.waitNanos()));
      } else if (sender.isClient() && services.cluster().findAssignment(task).isPresent()) {
        if (waitNanosByTask.isEmpty()) {
          services.getMainLoop().schedule(DELAY_NANOS, this::forwardReports);
        }
        waitNanosByTask.merge(task, report.waitNanos(), Math::max);
      }
    }
  }

  private void forwardReports() {
    waitNanosByTask.forEach(
        (task, waitNanos) -> {
          WaitingInputReport report =
              new WaitingInputReport(List.of(task), waitNanos + DELAY_NANOS);
          services
              .cluster()
              .findOwnerAddress(task)
              .ifPresent(owner -> services.messenger().send(owner, report));
        });
    waitNanosByTask.clear();
  }
}
