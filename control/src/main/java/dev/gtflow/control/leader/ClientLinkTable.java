package dev.gtflow.control.leader;

import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import java.util.HashMap;
import java.util.Map;

/** The nodes that a job's clients cannot reach. They stay eligible for the tasks of other jobs. */
final class ClientLinkTable {
  private record Run(String nodeId, long startId) {}

  private static final class Reports {
    long lastNanos;
    long confirmedNanos = Network.NEVER;
  }

  private final EventLoop loop;
  private final long expiryNanos;
  private final Map<Long, Map<Run, Reports>> reportsByJobId = new HashMap<>();

  ClientLinkTable(EventLoop loop, long expiryNanos) {
    this.loop = loop;
    this.expiryNanos = expiryNanos;
  }

  void addReport(NodeInfo node, long jobId, boolean isConfirmed) {
    Reports reports =
        reportsByJobId
            .computeIfAbsent(jobId, id -> new HashMap<>())
            .computeIfAbsent(new Run(node.id(), node.startId()), run -> new Reports());
    reports.lastNanos = loop.nowNanos();
    if (isConfirmed) {
      reports.confirmedNanos = reports.lastNanos;
    }
  }

  void removeExpiredReports() {
    reportsByJobId
        .values()
        .forEach(
            byRun ->
                byRun
                    .values()
                    .removeIf(reports -> !isRecent(reports.lastNanos) && !isQuarantined(reports)));
    reportsByJobId.values().removeIf(Map::isEmpty);
  }

  Condition getCondition(NodeInfo node, long jobId, int nodeCount) {
    Map<Run, Reports> byRun = reportsByJobId.getOrDefault(jobId, Map.of());
    Reports reports = byRun.get(new Run(node.id(), node.startId()));
    if (reports == null) {
      return Condition.HEALTHY;
    }
    if (isRecent(reports.lastNanos)) {
      return isRecent(reports.confirmedNanos) ? Condition.UNFIT : Condition.SUSPECTED;
    }
    boolean isCommon =
        byRun.values().stream().filter(this::isQuarantined).count() > Math.max(1, nodeCount / 2);
    return isQuarantined(reports) && !isCommon ? Condition.QUARANTINED : Condition.HEALTHY;
  }

  private boolean isRecent(long reportNanos) {
    return loop.nowNanos() - reportNanos <= expiryNanos;
  }

  /** The reports end when the tasks have left, not when the link works again. */
  private boolean isQuarantined(Reports reports) {
    return loop.nowNanos() - reports.confirmedNanos < Tuning.MAX_QUARANTINE_NANOS;
  }
}
