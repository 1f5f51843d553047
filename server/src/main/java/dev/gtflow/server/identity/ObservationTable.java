package dev.gtflow.server.identity;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.identity.DiskClaim;
import dev.gtflow.protocol.identity.Incarnations;
import dev.gtflow.protocol.identity.Observation;
import dev.gtflow.protocol.identity.WriteCounts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * The latest start and the highest write counts seen of each server's recent incarnations. Earlier
 * incarnations are kept, because their disks may return.
 */
final class ObservationTable {
  private static final int MAX_OBSERVATION_COUNT = 8;

  /** The last observation of each list is that of the process accepted last. */
  private final Map<String, List<Observation>> observations = new TreeMap<>();

  /** The servers whose messages come from the process of their last observation. */
  private final Set<String> trackedNodeIds = new HashSet<>();

  void restoreObservations(Map<String, List<Observation>> stored) {
    stored.forEach((nodeId, list) -> observations.put(nodeId, new ArrayList<>(list)));
  }

  void clearObservations() {
    observations.clear();
    trackedNodeIds.clear();
  }

  Map<String, List<Observation>> copyObservations() {
    Map<String, List<Observation>> copy = new TreeMap<>(observations);
    copy.replaceAll((nodeId, list) -> List.copyOf(list));
    return copy;
  }

  List<Observation> listObservations(String nodeId) {
    return List.copyOf(observations.getOrDefault(nodeId, List.of()));
  }

  /** Attributes the server's later counts to {@code claim}, and returns whether that is new. */
  boolean trackClaim(String nodeId, DiskClaim claim) {
    trackedNodeIds.add(nodeId);
    List<Observation> list = observations.computeIfAbsent(nodeId, key -> new ArrayList<>());
    Observation previous =
        list.stream()
            .filter(seen -> seen.incarnations().equals(claim.incarnations()))
            .findFirst()
            .orElse(new Observation(claim.incarnations(), 0, WriteCounts.ZERO));
    list.remove(previous);
    list.add(new Observation(claim.incarnations(), claim.getStartToken(), previous.counts()));
    if (list.size() > MAX_OBSERVATION_COUNT) {
      list.remove(0);
    }
    return previous.startToken() != claim.getStartToken();
  }

  boolean isLatestStart(String nodeId, long startToken) {
    List<Observation> list = observations.getOrDefault(nodeId, List.of());
    return !list.isEmpty() && list.get(list.size() - 1).startToken() == startToken;
  }

  void stopTracking(String nodeId) {
    trackedNodeIds.remove(nodeId);
  }

  /** Raises the counts of the store that {@code store} selects, and returns whether any rose. */
  boolean raiseCounts(Member server, ToLongFunction<Incarnations> store, WriteCounts counts) {
    if (!trackedNodeIds.contains(server.nodeId())) {
      return false;
    }
    List<Observation> list = requireNonNull(observations.get(server.nodeId()));
    Observation last = list.get(list.size() - 1);
    WriteCounts merged = last.counts().mergeWith(counts);
    if (store.applyAsLong(last.incarnations()) != server.incarnation()
        || merged.equals(last.counts())) {
      return false;
    }
    list.set(list.size() - 1, new Observation(last.incarnations(), last.startToken(), merged));
    return true;
  }
}
