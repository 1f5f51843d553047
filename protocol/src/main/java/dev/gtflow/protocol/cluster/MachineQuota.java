package dev.gtflow.protocol.cluster;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Limits the servers of one machine that count in a majority or belong to one segment, so that a
 * minority of the machines is also a minority of those servers.
 */
public record MachineQuota(int serversPerMachine) {
  public static final MachineQuota UNLIMITED = new MachineQuota(Integer.MAX_VALUE);

  /**
   * Returns the highest quota that tolerates any minority of machines. With fewer than three
   * machines that minority is empty, so every server counts.
   */
  public static MachineQuota computeQuota(List<NodeInfo> servers, int maxTolerance) {
    // The machine of a bootstrap voter is unknown until its first start.
    List<Integer> counts =
        countServersByMachine(servers.stream().filter(server -> server.startId() != 0).toList());
    int minorityCount = (counts.size() - 1) / 2;
    int maxCount = counts.isEmpty() ? 1 : counts.get(0);
    int quota = maxCount;
    while (quota > 1
        && (2 * sumCounts(counts, minorityCount, quota) >= sumCounts(counts, counts.size(), quota)
            || sumCounts(counts, Math.min(minorityCount, maxTolerance), quota) > maxTolerance)) {
      quota--;
    }
    return quota == maxCount ? UNLIMITED : new MachineQuota(quota);
  }

  /** Returns the size of the largest minority of the machines of {@code servers}. */
  public static int countMinorityMachines(Collection<NodeInfo> servers) {
    return (countServersByMachine(servers).size() - 1) / 2;
  }

  /** Returns how many machines, whichever they are, run at most {@code maxServerCount} servers. */
  public static int countMachinesWithin(Collection<NodeInfo> servers, int maxServerCount) {
    int machineCount = 0;
    int serverCount = 0;
    for (int count : countServersByMachine(servers)) {
      serverCount += count;
      if (serverCount <= maxServerCount) {
        machineCount++;
      }
    }
    return machineCount;
  }

  /** Returns the first {@link #serversPerMachine} of each machine's {@code servers}. */
  public List<NodeInfo> selectServers(List<NodeInfo> servers) {
    if (equals(UNLIMITED)) {
      return servers;
    }
    Predicate<String> filter = createMachineFilter();
    return servers.stream().filter(server -> filter.test(server.machine())).toList();
  }

  /** Returns a stateful filter that accepts each machine label {@link #serversPerMachine} times. */
  public Predicate<String> createMachineFilter() {
    Map<String, Integer> countsByMachine = new HashMap<>();
    return machine -> countsByMachine.merge(machine, 1, Integer::sum) <= serversPerMachine;
  }

  /** Returns the counts in descending order. */
  private static List<Integer> countServersByMachine(Collection<NodeInfo> servers) {
    return servers.stream()
        .collect(Collectors.toMap(NodeInfo::machine, server -> 1, Integer::sum))
        .values()
        .stream()
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  private static int sumCounts(List<Integer> counts, int machineCount, int quota) {
    return counts.stream().limit(machineCount).mapToInt(count -> Math.min(count, quota)).sum();
  }
}
