package dev.gtflow.control.leader;

import dev.gtflow.control.follower.LeaderInput;
import dev.gtflow.protocol.net.Network;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Partial partitions: pairs of running nodes that cannot reach each other. Tasks on both ends of
 * such a link would stall, so one end of each is kept free of tasks while the reports continue.
 */
final class BrokenLinkTable {
  /** A larger cover suggests congestion, which moving tasks would worsen, unless it lasts. */
  private static final int MAX_PROMPTLY_ISOLATED_COUNT = 8;

  private record Report(List<String> nodeIds, long expiryNanos) {}

  private final Map<String, Report> reportsByReporterId = new TreeMap<>();
  private Set<String> isolatedIds = Set.of();
  private long largeCoverSinceNanos = Network.NEVER;

  void addReport(LeaderInput.BrokenLinks report, long expiryNanos) {
    reportsByReporterId.put(report.reporterId(), new Report(report.nodeIds(), expiryNanos));
  }

  boolean isEmpty() {
    return reportsByReporterId.isEmpty();
  }

  /** Returns a small set of nodes that covers every broken link between usable nodes. */
  Set<String> chooseIsolatedNodes(
      Predicate<String> isUsable, long nowNanos, long largeCoverDelayNanos) {
    reportsByReporterId.values().removeIf(report -> report.expiryNanos() < nowNanos);
    Map<String, Set<String>> links = new TreeMap<>();
    reportsByReporterId.forEach(
        (reporterId, report) -> {
          for (String nodeId : report.nodeIds()) {
            if (isUsable.test(reporterId) && isUsable.test(nodeId)) {
              links.computeIfAbsent(reporterId, key -> new HashSet<>()).add(nodeId);
              links.computeIfAbsent(nodeId, key -> new HashSet<>()).add(reporterId);
            }
          }
        });
    // Greedily by link count; on a tie, the node whose tasks have already moved.
    Comparator<Map.Entry<String, Set<String>>> order =
        Comparator.<Map.Entry<String, Set<String>>>comparingInt(node -> node.getValue().size())
            .thenComparing(node -> isolatedIds.contains(node.getKey()));
    Set<String> chosenIds = new HashSet<>();
    while (!links.isEmpty()) {
      String nodeId = Collections.max(links.entrySet(), order).getKey();
      chosenIds.add(nodeId);
      links.remove(nodeId);
      links.values().removeIf(peers -> peers.remove(nodeId) && peers.isEmpty());
    }
    if (chosenIds.size() <= MAX_PROMPTLY_ISOLATED_COUNT) {
      largeCoverSinceNanos = Network.NEVER;
    } else if (largeCoverSinceNanos == Network.NEVER) {
      largeCoverSinceNanos = nowNanos;
    }
    if (nowNanos - largeCoverSinceNanos < largeCoverDelayNanos) {
      chosenIds.retainAll(isolatedIds);
    }
    isolatedIds = chosenIds;
    return chosenIds;
  }
}
