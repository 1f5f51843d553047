package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.metadata.StateLimits;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import java.util.HashMap;
import java.util.Map;

/** The nodes that a job's clients cannot reach. They stay eligible for the tasks of other jobs. */
final class ClientLinkTable {
  /** The stall of a task without state when it moves. */
  private static final long MIN_MOVE_NANOS = SECONDS.toNanos(1);

  /** Progress must resume within 30 s, which also include the move. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(20);

  private record Run(String nodeId, long startId) {}

  private static final class Reports {
    long lastNanos;
    long confirmedNanos = Network.NEVER;
  }

  private final EventLoop loop;
  private final long expiryNanos;
  private final LoadTable loads;
  private final Map<Long, Map<Run, Reports>> reportsByJobId = new HashMap<>();
  private final Map<String, Map<String, Long>> clientReportNanosByNodeId = new HashMap<>();

  ClientLinkTable(EventLoop loop, LoadTable loads, long expiryNanos) {
    this.loop = loop;
    this.loads = loads;
    this.expiryNanos = expiryNanos;
  }

  void addReporter(String nodeId, String clientName) {
    clientReportNanosByNodeId
        .computeIfAbsent(nodeId, id -> new HashMap<>())
        .put(clientName, loop.nowNanos());
  }

  /**
   * Returns for how long the node's reporters must wait before its tasks move. A move stalls every
   * client of the node, so it begins when the reporters together have waited as long as all would.
   */
  long computeWaitNanos(String nodeId) {
    int reporterCount =
        Math.max(1, clientReportNanosByNodeId.getOrDefault(nodeId, Map.of()).size());
    double moveNanos =
        MIN_MOVE_NANOS + StateLimits.estimateRestoreNanos(loads.sumStoredBytes(nodeId));
    return (long)
        Math.min(
            (double) MAX_WAIT_NANOS,
            moveNanos * (loads.getClientCount(nodeId) + reporterCount) / reporterCount);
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
    clientReportNanosByNodeId
        .values()
        .forEach(byClient -> byClient.values().removeIf(nanos -> !isRecent(nanos)));
    clientReportNanosByNodeId.values().removeIf(Map::isEmpty);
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
