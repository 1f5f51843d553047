package dev.gtflow.client.producer;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.ingest.WaitingInputReport;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.rpc.Messenger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reports the records that wait for silent tasks through another server, so that a broken link does
 * not make their keys look idle. Main loop only.
 */
final class WaitingInputReporter {
  /**
   * The records of one task that has sent no status for a while.
   *
   * @param node the owner or proxy to which they were sent
   */
  record Wait(TaskId task, Peer node, long ageNanos) {}

  private final ProducerSession session;
  private final Set<TaskId> reportedTasks = new HashSet<>();
  private long intervalEndNanos = Long.MIN_VALUE;

  WaitingInputReporter(ProducerSession session) {
    this.session = session;
  }

  /** Reports each task at once, and then once in an interval. */
  void reportIfDue(Collection<PartitionSender> senders) {
    if (!session.routes.hasIdleTimers()) {
      return;
    }
    long nowNanos = session.connection.getLoop().nowNanos();
    if (nowNanos >= intervalEndNanos) {
      intervalEndNanos = nowNanos + ProduceBatch.BLOCK_REPORT_INTERVAL.toNanos();
      reportedTasks.clear();
    }
    List<Wait> waits = new ArrayList<>();
    senders.forEach(sender -> sender.findUnansweredWait().ifPresent(waits::add));
    List<TaskId> tasks = waits.stream().map(Wait::task).toList();
    if (reportedTasks.addAll(tasks)) {
      long ageNanos = waits.stream().mapToLong(Wait::ageNanos).max().orElseThrow();
      sendReport(new WaitingInputReport(tasks, ageNanos), waits.stream().map(Wait::node).toList());
    }
  }

  /** The server that was last heard from has a connection already. */
  private void sendReport(WaitingInputReport report, List<Peer> silentNodes) {
    Messenger messenger = session.connection.getMessenger();
    session.connection.getDirectory().getServers().stream()
        .max(
            Comparator.comparing((Peer server) -> !silentNodes.contains(server))
                .thenComparingLong(messenger::getLastReceiveNanos))
        .ifPresent(server -> messenger.send(server, report));
  }
}
