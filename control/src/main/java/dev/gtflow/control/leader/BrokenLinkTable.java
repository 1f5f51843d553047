package dev.gtflow.control.leader;

import static java.util.Objects.requireNonNull;

import dev.gtflow.control.metadata.NodeTable;
import dev.gtflow.protocol.cluster.NodeInfo;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Pairs of running nodes that cannot reach each other. One end of each is blamed. */
final class BrokenLinkTable {
  private record Link(NodeInfo reporter, NodeInfo peer) {}

  private final Map<Link, Long> reportNanosByLink = new HashMap<>();
  private final Set<String> httpNodeIds = new HashSet<>();

  void setHasHttpClients(String nodeId, boolean hasClients) {
    if (hasClients) {
      httpNodeIds.add(nodeId);
    } else {
      httpNodeIds.remove(nodeId);
    }
  }

  void addReport(NodeInfo reporter, NodeInfo peer, long nowNanos) {
    reportNanosByLink.put(new Link(reporter, peer), nowNanos);
  }

  boolean hasBrokenLink(String nodeId) {
    return reportNanosByLink.keySet().stream()
        .anyMatch(link -> link.reporter().id().equals(nodeId) || link.peer().id().equals(nodeId));
  }

  /**
   * Forgets reports before {@code oldestNanos}, and those that merely preceded a node's failure.
   */
  void removeObsoleteReports(NodeTable nodes, long oldestNanos) {
    reportNanosByLink.values().removeIf(reportNanos -> reportNanos < oldestNanos);
    reportNanosByLink
        .keySet()
        .removeIf(
            link ->
                !Stream.of(link.reporter(), link.peer())
                    .allMatch(node -> nodes.isRunning(node.id(), node.startId())));
    httpNodeIds.retainAll(
        reportNanosByLink.keySet().stream()
            .map(link -> link.reporter().id())
            .collect(Collectors.toSet()));
  }

  /**
   * Like {@link #computeCover}, but a blamed node cannot serve its HTTP clients. So those without
   * any are blamed first, if that takes at most twice as many nodes, and at most {@code maxCount}.
   */
  Map<String, Long> chooseBlamedNodes(
      int maxCount, Predicate<NodeInfo> isResponsive, Comparator<String> tieBreak) {
    Map<String, Long> smallest = computeCover(isResponsive, Set.of(), tieBreak);
    Map<String, Long> preferred =
        httpNodeIds.isEmpty() ? smallest : computeCover(isResponsive, httpNodeIds, tieBreak);
    return preferred.size() <= Math.min(maxCount, 2 * smallest.size()) ? preferred : smallest;
  }

  /**
   * Returns a greedy vertex cover of the links between nodes that match {@code isResponsive}, with
   * the time of each node's last report. Of nodes with equally many links, the greatest by {@code
   * tieBreak} is blamed.
   */
  private Map<String, Long> computeCover(
      Predicate<NodeInfo> isResponsive, Set<String> protectedIds, Comparator<String> tieBreak) {
    Map<String, Map<String, Long>> peersById = new TreeMap<>();
    reportNanosByLink.forEach(
        (link, reportNanos) -> {
          if (isResponsive.test(link.reporter()) && isResponsive.test(link.peer())) {
            peersById
                .computeIfAbsent(link.reporter().id(), key -> new HashMap<>())
                .merge(link.peer().id(), reportNanos, Math::max);
            peersById
                .computeIfAbsent(link.peer().id(), key -> new HashMap<>())
                .merge(link.reporter().id(), reportNanos, Math::max);
          }
        });
    Comparator<Map.Entry<String, Map<String, Long>>> order =
        Comparator.<Map.Entry<String, Map<String, Long>>>comparingInt(
                node -> protectedIds.contains(node.getKey()) ? 0 : 1)
            .thenComparingInt(node -> node.getValue().size())
            .thenComparing(Map.Entry::getKey, tieBreak);
    Map<String, Long> reportNanosById = new LinkedHashMap<>();
    while (!peersById.isEmpty()) {
      String nodeId = Collections.max(peersById.entrySet(), order).getKey();
      reportNanosById.put(
          nodeId, Collections.max(requireNonNull(peersById.remove(nodeId)).values()));
      peersById.values().removeIf(peers -> peers.remove(nodeId) != null && peers.isEmpty());
    }
    return reportNanosById;
  }
}
