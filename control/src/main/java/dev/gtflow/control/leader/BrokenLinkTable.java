package dev.gtflow.control.leader;

import static java.util.Objects.requireNonNull;

import dev.gtflow.control.metadata.NodeTable;
import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.net.Network;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * Partial partitions: pairs of running nodes that cannot reach each other. Tasks on both ends of
 * such a link would stall, so one end of each is kept free of tasks while the reports continue.
 */
final class BrokenLinkTable {
  /** A larger cover suggests congestion, which moving tasks would worsen, unless it lasts. */
  private static final int MIN_PROMPTLY_ISOLATED_COUNT = 8;

  private static final int SERVERS_PER_PROMPTLY_ISOLATED_NODE = 8;
  private static final int TIMEOUTS_BEFORE_MASS_ISOLATION = 5;
  private static final int TIMEOUTS_UNTIL_EXPIRY = 4;

  /**
   * One end of every reported link.
   *
   * @param isolatedIds nodes that lose their tasks
   * @param suspectedIds those nodes, and the ones whose links are not confirmed yet
   */
  record Cover(Set<String> isolatedIds, Set<String> suspectedIds) {}

  private record Link(String reporterId, long reporterStartId, String peerId, long peerStartId) {}

  private record Reports(long confirmationNanos, long lastNanos) {
    boolean isConfirmed() {
      return lastNanos >= confirmationNanos;
    }
  }

  private final Timeouts timeouts;
  private final Map<Link, Reports> reportsByLink = new HashMap<>();
  private Set<String> isolatedIds = Set.of();
  private long largeCoverSinceNanos = Network.NEVER;

  BrokenLinkTable(Timeouts timeouts) {
    this.timeouts = timeouts;
  }

  void addReport(NodeInfo reporter, NodeInfo peer, long nowNanos) {
    boolean isBetweenServers = reporter.role() == NodeRole.SERVER && peer.role() == NodeRole.SERVER;
    reportsByLink.merge(
        new Link(reporter.id(), reporter.startId(), peer.id(), peer.startId()),
        new Reports(nowNanos + timeouts.getLinkConfirmationNanos(isBetweenServers), nowNanos),
        (previous, latest) -> new Reports(previous.confirmationNanos(), nowNanos));
  }

  /** Reports that merely preceded a node's failure must not count against it when it returns. */
  void removeLinksOfEndedRuns(NodeTable nodes) {
    reportsByLink
        .keySet()
        .removeIf(
            link ->
                !nodes.isRunning(link.reporterId(), link.reporterStartId())
                    || !nodes.isRunning(link.peerId(), link.peerStartId()));
  }

  boolean isEmpty() {
    return reportsByLink.isEmpty();
  }

  /** Returns a small set of nodes that covers every reported link between usable nodes. */
  Cover chooseCover(
      Predicate<String> isUsable,
      ToIntFunction<String> taskCounts,
      int serverCount,
      long nowNanos) {
    long oldestNanos = nowNanos - TIMEOUTS_UNTIL_EXPIRY * timeouts.getFailureNanos();
    reportsByLink.values().removeIf(reports -> reports.lastNanos() < oldestNanos);
    List<Link> links =
        reportsByLink.keySet().stream()
            .filter(link -> isUsable.test(link.reporterId()) && isUsable.test(link.peerId()))
            .toList();
    // Unconfirmed links count too, because they show which end of a confirmed one is faulty.
    Map<String, Integer> ranks = rankCoveringNodes(links, taskCounts);
    BinaryOperator<String> firstRanked =
        BinaryOperator.minBy(Comparator.comparing(id -> ranks.getOrDefault(id, Integer.MAX_VALUE)));
    Set<String> chosenIds =
        links.stream()
            .filter(link -> requireNonNull(reportsByLink.get(link)).isConfirmed())
            .map(link -> firstRanked.apply(link.reporterId(), link.peerId()))
            .collect(Collectors.toCollection(HashSet::new));
    if (chosenIds.size()
        <= Math.max(
            MIN_PROMPTLY_ISOLATED_COUNT, serverCount / SERVERS_PER_PROMPTLY_ISOLATED_NODE)) {
      largeCoverSinceNanos = Network.NEVER;
    } else if (largeCoverSinceNanos == Network.NEVER) {
      largeCoverSinceNanos = nowNanos;
    }
    if (nowNanos - largeCoverSinceNanos
        < timeouts.getLinkDelayNanos(TIMEOUTS_BEFORE_MASS_ISOLATION)) {
      chosenIds.retainAll(isolatedIds);
    }
    isolatedIds = chosenIds;
    return new Cover(chosenIds, ranks.keySet());
  }

  /** Chooses greedily by link count; on a tie, the node whose isolation moves the fewest tasks. */
  private Map<String, Integer> rankCoveringNodes(
      List<Link> links, ToIntFunction<String> taskCounts) {
    Map<String, Set<String>> peersById = new TreeMap<>();
    for (Link link : links) {
      peersById.computeIfAbsent(link.reporterId(), key -> new HashSet<>()).add(link.peerId());
      peersById.computeIfAbsent(link.peerId(), key -> new HashSet<>()).add(link.reporterId());
    }
    Comparator<Map.Entry<String, Set<String>>> order =
        Comparator.<Map.Entry<String, Set<String>>>comparingInt(node -> node.getValue().size())
            .thenComparing(node -> isolatedIds.contains(node.getKey()))
            .thenComparingInt(node -> -taskCounts.applyAsInt(node.getKey()));
    Map<String, Integer> ranks = new HashMap<>();
    while (!peersById.isEmpty()) {
      String nodeId = Collections.max(peersById.entrySet(), order).getKey();
      ranks.put(nodeId, ranks.size());
      peersById.remove(nodeId);
      peersById.values().removeIf(peers -> peers.remove(nodeId) && peers.isEmpty());
    }
    return ranks;
  }
}
