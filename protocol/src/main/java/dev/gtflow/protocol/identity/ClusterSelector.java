package dev.gtflow.protocol.identity;

import dev.gtflow.protocol.net.Peer;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the cluster that a configured server list means. The list may be outdated, and another
 * cluster may answer at some of its addresses.
 */
public final class ClusterSelector {
  /**
   * A cluster that has answered.
   *
   * @param matchCount the configured addresses that it lists or answers at
   * @param isListing whether it lists a configured address, and is not only reached through one
   */
  private record Candidate(Membership membership, long matchCount, boolean isListing) {}

  private static final Comparator<Candidate> BEST_FIRST =
      Comparator.comparingLong(Candidate::matchCount)
          .thenComparing(candidate -> candidate.membership().isEstablished())
          .reversed();

  private final List<Peer> configuredAddresses;
  private final Map<Peer, Membership> answers = new LinkedHashMap<>();

  public ClusterSelector(List<Peer> configuredAddresses) {
    this.configuredAddresses = configuredAddresses;
  }

  /** Records the answer from {@code address}, in place of any earlier one. */
  public void putAnswer(Peer address, Membership membership) {
    answers.put(address, membership);
  }

  /** Returns the cluster that has most of the configured addresses, so that no other can. */
  public Optional<Membership> findMajorityCluster() {
    return listCandidates().stream()
        .findFirst()
        .filter(this::hasMajority)
        .map(Candidate::membership);
  }

  /** Returns the one cluster that matches best. For use when no more answers are expected. */
  public Optional<Membership> findBestCluster() {
    List<Candidate> plausible =
        listCandidates().stream()
            .filter(candidate -> candidate.isListing() || hasMajority(candidate))
            .toList();
    boolean isTie =
        plausible.size() > 1 && BEST_FIRST.compare(plausible.get(0), plausible.get(1)) == 0;
    return isTie ? Optional.empty() : plausible.stream().findFirst().map(Candidate::membership);
  }

  /** Returns whether any answer came from a founded cluster. */
  public boolean hasAnyCluster() {
    return answers.values().stream().anyMatch(membership -> membership.clusterId() != 0);
  }

  /** Returns the addresses that answered for {@code clusterId}. */
  public List<Peer> listAnsweringAddresses(long clusterId) {
    return answers.entrySet().stream()
        .filter(answer -> answer.getValue().clusterId() == clusterId)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Describes why {@link #findBestCluster} found none, although clusters answered. */
  public String describeAmbiguity() {
    return listCandidates().stream()
        .map(Candidate::membership)
        .map(
            cluster ->
                "%s answered for cluster %d, whose servers include %s"
                    .formatted(
                        listAnsweringAddresses(cluster.clusterId()),
                        cluster.clusterId(),
                        cluster.listAddresses().stream().limit(3).toList()))
        .collect(Collectors.joining("; ", "servers does not identify one cluster: ", ""));
  }

  private boolean hasMajority(Candidate candidate) {
    return 2 * candidate.matchCount() > configuredAddresses.size();
  }

  private List<Candidate> listCandidates() {
    Map<Long, Membership> clusters = new LinkedHashMap<>();
    answers
        .values()
        .forEach(answer -> clusters.merge(answer.clusterId(), answer, Membership::mergeWith));
    clusters.remove(0L);
    return clusters.values().stream().map(this::createCandidate).sorted(BEST_FIRST).toList();
  }

  private Candidate createCandidate(Membership cluster) {
    Set<Peer> addresses = new HashSet<>(cluster.listAddresses());
    boolean isListing = configuredAddresses.stream().anyMatch(addresses::contains);
    addresses.addAll(listAnsweringAddresses(cluster.clusterId()));
    return new Candidate(
        cluster, configuredAddresses.stream().filter(addresses::contains).count(), isListing);
  }
}
