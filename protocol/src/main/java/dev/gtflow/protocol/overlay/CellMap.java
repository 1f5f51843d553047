package dev.gtflow.protocol.overlay;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.net.Peer;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of one version of the metadata, in cells of about the square root of their number. A
 * cell is a range of the servers, whether they run or not, with their machines' workers; so a
 * failure moves no node to another cell. Nodes need not agree on the map.
 */
final class CellMap {
  /** With fewer servers, relays add more latency than their saved writes are worth. */
  static final int MIN_LARGE_SERVER_COUNT = 64;

  /** With fewer workers on a machine, too few frames are combined to pay for another hop. */
  private static final int MIN_WORKER_COUNT = 4;

  /** Bounds the connections that a node attempts when no server of a cell answers. */
  private static final int MAX_RELAY_COUNT = 8;

  /** A node and its position. A map has one instance for each node. */
  static final class Entry {
    final NodeInfo node;

    // Copies, since each frame would otherwise miss the cache for {@code node} too.
    final long startId;
    final Peer address;
    final boolean isRunning;
    final int cell;
    final int column;

    /** Whether it is one of so many workers on a machine that their server relays. */
    final boolean isCombined;

    private Entry(NodeInfo node, int cell, int column, boolean isCombined) {
      this.node = node;
      startId = node.startId();
      address = node.address();
      isRunning = node.isRunning();
      this.cell = cell;
      this.column = column;
      this.isCombined = isCombined;
    }
  }

  private final List<NodeInfo> nodes;
  private final List<NodeInfo> servers;
  private final Set<String> slowNodeIds;
  private final Set<String> contendedNodeIds;
  private final boolean isSparse;
  private final int columnCount;
  private final List<List<Entry>> serversByCell = new ArrayList<>();
  private final Map<Peer, Entry> entriesByAddress = new HashMap<>();
  private final LongObjectMap<Entry> runningEntries = new LongObjectHashMap<>();
  private final LongObjectMap<List<Entry>> relayLists = new LongObjectHashMap<>();

  CellMap(ClusterView view, Topology topology) {
    nodes = List.copyOf(view.getNodes());
    servers = view.getServers();
    slowNodeIds = Set.copyOf(view.getSlowNodes().keySet());
    contendedNodeIds = Set.copyOf(view.getContendedNodeIds());
    isSparse =
        switch (topology) {
          case AUTO -> servers.size() >= MIN_LARGE_SERVER_COUNT;
          case DIRECT -> false;
          case CELLS -> !servers.isEmpty();
        };
    double cellCount = isSparse ? Math.floor(Math.sqrt(nodes.size())) : servers.size();
    columnCount = Math.max(1, (int) Math.ceil(servers.size() / Math.max(1, cellCount)));
    Map<String, Integer> cellsByMachine = addServers();
    if (!servers.isEmpty()) {
      addOtherNodes(cellsByMachine, topology);
    }
  }

  /** Returns whether {@code view} would give the same map. */
  boolean isCurrent(ClusterView view) {
    return nodes.equals(List.copyOf(view.getNodes()))
        && servers.equals(view.getServers())
        && slowNodeIds.equals(view.getSlowNodes().keySet())
        && contendedNodeIds.equals(view.getContendedNodeIds());
  }

  /** Returns whether all nodes use relays, and so connect only to their neighbors. */
  boolean isSparse() {
    return isSparse;
  }

  int getCellCount() {
    return serversByCell.size();
  }

  /** Returns the process with {@code startId}, unless it is down or superseded. */
  @Nullable Entry findRunningEntry(long startId) {
    return runningEntries.get(startId);
  }

  /** Returns the node at {@code address}, in any state. */
  @Nullable Entry findEntry(Peer address) {
    return entriesByAddress.get(address);
  }

  Iterable<Entry> getRunningEntries() {
    return runningEntries.values();
  }

  /** Returns the servers that may relay for {@code cell} and {@code column}, the best first. */
  List<Entry> listRelays(int cell, int column) {
    long key = (long) cell * columnCount + column % columnCount;
    List<Entry> relays = relayLists.get(key);
    if (relays == null) {
      relays = selectRelays(cell, column % columnCount);
      relayLists.put(key, relays);
    }
    return relays;
  }

  /**
   * Each column prefers the servers at an even distance, and the list alternates with that of the
   * adjacent column. So two adjacent columns have different relays whichever servers are impaired,
   * and each one's relay is the other's second.
   */
  private List<Entry> selectRelays(int cell, int column) {
    List<Entry> own = listEveryOtherServer(cell, column);
    List<Entry> adjacent = listEveryOtherServer(cell, column ^ 1);
    List<Entry> relays = new ArrayList<>();
    for (int index = 0; index < MAX_RELAY_COUNT; index++) {
      for (List<Entry> candidates : List.of(own, adjacent)) {
        if (index < candidates.size()) {
          relays.add(candidates.get(index));
        }
      }
    }
    return relays.stream()
        .sorted(Comparator.comparing(this::isSlow))
        .limit(MAX_RELAY_COUNT)
        .toList();
  }

  private List<Entry> listEveryOtherServer(int cell, int firstColumn) {
    return serversByCell.get(cell).stream()
        .filter(entry -> entry.column % 2 == firstColumn % 2)
        .filter(entry -> entry.isRunning && (isSparse || !isSlow(entry)))
        .sorted(
            Comparator.comparing(this::isSlow)
                .thenComparing(entry -> contendedNodeIds.contains(entry.node.id()))
                .thenComparing(entry -> entry.column < firstColumn))
        .toList();
  }

  private boolean isSlow(Entry entry) {
    return slowNodeIds.contains(entry.node.id());
  }

  private Map<String, Integer> addServers() {
    Map<String, Integer> cellsByMachine = new HashMap<>();
    for (int index = 0; index < servers.size(); index++) {
      Entry entry = new Entry(servers.get(index), index / columnCount, index % columnCount, false);
      if (entry.column == 0) {
        serversByCell.add(new ArrayList<>());
      }
      serversByCell.get(entry.cell).add(entry);
      cellsByMachine.putIfAbsent(entry.node.machine(), entry.cell);
      addEntry(entry);
    }
    return cellsByMachine;
  }

  private void addOtherNodes(Map<String, Integer> cellsByMachine, Topology topology) {
    Set<String> serverIds = servers.stream().map(NodeInfo::id).collect(Collectors.toSet());
    Map<String, Long> workerCounts =
        nodes.stream()
            .filter(node -> node.role() == NodeRole.WORKER && node.isRunning())
            .collect(Collectors.groupingBy(NodeInfo::machine, Collectors.counting()));
    for (NodeInfo node : nodes) {
      if (serverIds.contains(node.id())) {
        continue;
      }
      Integer serverCell = cellsByMachine.get(node.machine());
      addEntry(
          new Entry(
              node,
              serverCell == null
                  ? Math.floorMod(node.machine().hashCode(), getCellCount())
                  : serverCell,
              Math.floorMod(node.id().hashCode(), columnCount),
              topology != Topology.DIRECT
                  && serverCell != null
                  && workerCounts.getOrDefault(node.machine(), 0L) >= MIN_WORKER_COUNT));
    }
  }

  private void addEntry(Entry entry) {
    if (entry.node.isRunning()) {
      runningEntries.put(entry.node.startId(), entry);
      entriesByAddress.put(entry.node.address(), entry);
    } else {
      // Another node may run at the address of one that is down.
      entriesByAddress.putIfAbsent(entry.node.address(), entry);
    }
  }
}
