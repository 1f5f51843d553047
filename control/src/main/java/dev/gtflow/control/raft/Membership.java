package dev.gtflow.control.raft;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The voters. A change takes two entries (joint consensus): after the first, every decision needs a
 * majority of {@code voters} and a majority of {@code previousVoters}; the second drops the latter.
 */
record Membership(List<Voter> voters, List<Voter> previousVoters) {
  static Membership of(List<Voter> voters) {
    return new Membership(List.copyOf(voters), List.of());
  }

  boolean isJoint() {
    return !previousVoters.isEmpty();
  }

  boolean contains(Voter voter) {
    return voters.contains(voter) || previousVoters.contains(voter);
  }

  List<Voter> listAllVoters() {
    return isJoint()
        ? Stream.concat(voters.stream(), previousVoters.stream()).distinct().toList()
        : voters;
  }

  boolean isQuorum(Predicate<Voter> isIncluded) {
    return computeQuorumValue(voter -> isIncluded.test(voter) ? 1 : 0) == 1;
  }

  /** Returns the highest value that a quorum has reached. */
  long computeQuorumValue(ToLongFunction<Voter> values) {
    long value = computeMajorityValue(voters, values);
    return isJoint() ? Math.min(value, computeMajorityValue(previousVoters, values)) : value;
  }

  private static long computeMajorityValue(List<Voter> voters, ToLongFunction<Voter> values) {
    int majorityCount = voters.size() / 2 + 1;
    return voters.stream().mapToLong(values).sorted().toArray()[voters.size() - majorityCount];
  }

  /**
   * Returns the joint membership that leads to {@code nextVoters}. Vacancies are filled from the
   * end, so that the other voters keep their index, and with it their {@link RelayGrid} neighbors.
   */
  Membership startChange(Set<Voter> nextVoters) {
    List<Voter> ordered =
        new ArrayList<>(Stream.concat(voters.stream(), nextVoters.stream()).distinct().toList());
    for (int index = ordered.size() - 1; index >= 0; index--) {
      if (!nextVoters.contains(ordered.get(index))) {
        Collections.swap(ordered, index, ordered.size() - 1);
        ordered.remove(ordered.size() - 1);
      }
    }
    return new Membership(List.copyOf(ordered), voters);
  }
}
