package dev.gtflow.protocol.auth;

import java.util.List;

/**
 * What a scoped token allows. It names jobs, so it outlives their deletion and redeployment.
 *
 * @param producerPrefix starts every producer id that the token may use
 * @param eventTimeProducers unless empty, the only keys that its records may have
 */
public record TokenScope(
    List<Grant> grants, String producerPrefix, List<String> eventTimeProducers) {
  /** A use of a job. */
  public enum Access {
    PRODUCE,
    READ,
    READ_STATE,
    /** Includes the others. */
    MANAGE
  }

  /** Allows one use of the source, sink or stage {@code target}, which is empty for MANAGE. */
  public record Grant(Access access, String jobName, String target) {}

  public boolean allows(Access access, String jobName, String target) {
    for (Grant grant : grants) {
      if (grant.jobName().equals(jobName)
          && (grant.access() == Access.MANAGE
              || (grant.access() == access && grant.target().equals(target)))) {
        return true;
      }
    }
    return false;
  }

  public boolean hasGrantOn(String jobName) {
    return grants.stream().anyMatch(grant -> grant.jobName().equals(jobName));
  }

  public boolean hasAccess(Access access) {
    return grants.stream()
        .anyMatch(grant -> grant.access() == access || grant.access() == Access.MANAGE);
  }

  /** A job's status can quote its records, so a gateway does not get it. */
  public boolean allowsStatusOf(String jobName) {
    return grants.stream()
        .anyMatch(grant -> grant.jobName().equals(jobName) && grant.access() != Access.PRODUCE);
  }

  public boolean allowsStatus() {
    return grants.stream().anyMatch(grant -> allowsStatusOf(grant.jobName()));
  }
}
