package dev.gtflow.control.leader;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.cluster.MachineQuota;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.protocol.cluster.StripeGroups;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;

/**
 * Adapts the stripe groups to the servers with as few changes as possible. All groups have one
 * stripe's width, every server within the {@link MachineQuota} is in one, and no group holds more
 * than its share of any zone. A few servers are in two groups, unless the width divides the server
 * count.
 */
final class StripeGroupPlanner {
  private final Map<String, String> zonesById = new HashMap<>();
  private final Map<String, Integer> serverCountsByZone = new HashMap<>();
  private final Map<String, Integer> groupCountsById = new HashMap<>();
  private final List<String> shuffledIds = new ArrayList<>();
  private final Random random;
  private final int maxTolerance;
  private final int width;

  private StripeGroupPlanner(List<NodeInfo> servers, int maxTolerance, long seed) {
    for (NodeInfo server : servers) {
      zonesById.put(server.id(), server.profile().zone());
      serverCountsByZone.merge(server.profile().zone(), 1, Integer::sum);
      shuffledIds.add(server.id());
    }
    random = new Random(seed);
    Collections.shuffle(shuffledIds, random);
    this.maxTolerance = maxTolerance;
    width = new StripeGroups(maxTolerance, List.of()).computeWidth(servers.size());
  }

  /** Returns groups equal to {@code current} if those suit {@code servers}. */
  static StripeGroups planGroups(StripeGroups current, List<NodeInfo> servers, long seed) {
    int maxTolerance = chooseMaxTolerance(servers);
    MachineQuota quota = MachineQuota.computeQuota(servers, maxTolerance);
    return new StripeGroupPlanner(quota.selectServers(servers), maxTolerance, seed)
        .adaptGroups(current.groups());
  }

  /** Takes the highest setting of at least a majority, so that no minority can weaken stripes. */
  private static int chooseMaxTolerance(List<NodeInfo> servers) {
    List<Integer> settings =
        servers.stream()
            .map(NodeInfo::profile)
            .filter(profile -> !profile.equals(NodeProfile.UNKNOWN))
            .map(NodeProfile::getToleranceSetting)
            .toList();
    return settings.size() > servers.size() / 2
        ? Collections.max(settings)
        : StripeGroups.BASE_MAX_TOLERANCE;
  }

  private StripeGroups adaptGroups(List<List<String>> currentGroups) {
    List<Group> groups = new ArrayList<>();
    for (int index = 0; index * width < shuffledIds.size(); index++) {
      Group group = new Group();
      groups.add(group);
      if (index < currentGroups.size()) {
        currentGroups.get(index).stream().filter(zonesById::containsKey).forEach(group::tryAdd);
      }
    }
    // An added group draws from all servers. The newest alone would have adjacent identifiers.
    for (int index = currentGroups.size(); index < groups.size(); index++) {
      List<Group> earlierGroups = groups.subList(0, currentGroups.size());
      int firstIndex = (index - currentGroups.size()) * width;
      for (String serverId :
          shuffledIds.subList(firstIndex, Math.min(firstIndex + width, shuffledIds.size()))) {
        earlierGroups.forEach(group -> group.remove(serverId));
        groups.get(index).tryAdd(serverId);
      }
    }
    for (Group group : groups) {
      if (group.ids.size() < width) {
        shuffledIds.sort(Comparator.comparingInt(this::countGroups));
        shuffledIds.forEach(group::tryAdd);
      }
    }
    for (String serverId : shuffledIds) {
      if (countGroups(serverId) == 0) {
        List<Group> candidates = new ArrayList<>(groups);
        Collections.shuffle(candidates, random);
        candidates.stream()
            .takeWhile(group -> countGroups(serverId) == 0)
            .forEach(group -> group.tryReplaceSharedMember(serverId));
      }
    }
    return new StripeGroups(
        maxTolerance, groups.stream().map(group -> List.copyOf(group.ids)).toList());
  }

  private int countGroups(String serverId) {
    return groupCountsById.getOrDefault(serverId, 0);
  }

  private String getZone(String serverId) {
    return requireNonNull(zonesById.get(serverId));
  }

  private final class Group {
    final Set<String> ids = new LinkedHashSet<>();
    private final Map<String, Integer> memberCountsByZone = new HashMap<>();

    void tryAdd(String serverId) {
      if (ids.size() < width && isBelowShare(getZone(serverId)) && ids.add(serverId)) {
        updateCounts(serverId, 1);
      }
    }

    void remove(String serverId) {
      if (ids.remove(serverId)) {
        updateCounts(serverId, -1);
      }
    }

    /** A member of two groups only fills a vacancy, which a new server takes over. */
    void tryReplaceSharedMember(String serverId) {
      String zone = getZone(serverId);
      Optional<String> sharedId =
          ids.stream()
              .filter(id -> countGroups(id) > 1 && (isBelowShare(zone) || getZone(id).equals(zone)))
              .findFirst();
      if (sharedId.isPresent()) {
        remove(sharedId.get());
        tryAdd(serverId);
      }
    }

    private boolean isBelowShare(String zone) {
      return memberCountsByZone.getOrDefault(zone, 0) * zonesById.size()
          < width * serverCountsByZone.getOrDefault(zone, 0);
    }

    private void updateCounts(String serverId, int change) {
      groupCountsById.merge(serverId, change, Integer::sum);
      memberCountsByZone.merge(getZone(serverId), change, Integer::sum);
    }
  }
}
