package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.metadata.NodeRecord;
import dev.gtflow.control.metadata.NodeTable;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Running nodes that some client cannot reach. The reports end as soon as the node has no tasks, so
 * it is kept free of them for a fixed time. One badly connected client can affect only a few nodes.
 */
final class ClientLinkTable {
  private static final Logger LOG = LoggerFactory.getLogger(ClientLinkTable.class);
  private static final long ISOLATION_NANOS = MINUTES.toNanos(10);
  private static final long MAX_REPORT_GAP_NANOS = SECONDS.toNanos(6);
  private static final int NODES_PER_ISOLATED_NODE = 8;

  private record ReportSeries(long firstNanos, long lastNanos) {}

  /** Keyed by the whole record, so that an entry ends when its node fails or restarts. */
  private final Map<NodeRecord, ReportSeries> reports = new HashMap<>();

  private final Map<NodeRecord, Long> isolationEndNanos = new HashMap<>();

  /** Returns whether the report isolates the node, after reports for {@code delayNanos}. */
  boolean addReport(NodeRecord node, int nodeCount, long nowNanos, long delayNanos) {
    removeEndedSeries(nowNanos);
    ReportSeries series =
        reports.merge(
            node,
            new ReportSeries(nowNanos, nowNanos),
            (previous, latest) -> new ReportSeries(previous.firstNanos(), nowNanos));
    boolean isIsolated =
        nowNanos - series.firstNanos() >= delayNanos
            && isolationEndNanos.size() <= nodeCount / NODES_PER_ISOLATED_NODE
            && isolationEndNanos.putIfAbsent(node, nowNanos + ISOLATION_NANOS) == null;
    if (isIsolated) {
      LOG.warn("moving the tasks of node {}, which clients cannot reach", node.info().id());
    }
    return isIsolated;
  }

  /** Returns the nodes that clients are reporting now, whether isolated or not. */
  Set<String> listReportedIds(long nowNanos) {
    removeEndedSeries(nowNanos);
    return toNodeIds(reports.keySet());
  }

  boolean isEmpty() {
    return isolationEndNanos.isEmpty() && reports.isEmpty();
  }

  Set<String> listIsolatedIds(NodeTable nodes, long nowNanos) {
    isolationEndNanos.values().removeIf(endNanos -> endNanos < nowNanos);
    isolationEndNanos
        .keySet()
        .removeIf(node -> !nodes.findRecord(node.info().id()).equals(Optional.of(node)));
    return toNodeIds(isolationEndNanos.keySet());
  }

  private void removeEndedSeries(long nowNanos) {
    reports.values().removeIf(series -> nowNanos - series.lastNanos() > MAX_REPORT_GAP_NANOS);
  }

  private static Set<String> toNodeIds(Set<NodeRecord> nodes) {
    return nodes.stream().map(node -> node.info().id()).collect(Collectors.toSet());
  }
}
