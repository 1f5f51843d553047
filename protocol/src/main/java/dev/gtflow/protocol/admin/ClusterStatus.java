package dev.gtflow.protocol.admin;

import java.util.List;
import java.util.Optional;

/**
 * What an operator sees. The component names are those of the JSON form.
 *
 * @param reportingNode the node whose metadata this is
 * @param connected whether that node is in contact with a controller
 * @param missingServerCount how many more servers must answer that node for a majority, or 0
 */
public record ClusterStatus(
    String reportingNode,
    boolean connected,
    long timeMillis,
    FaultTolerance tolerance,
    int missingServerCount,
    List<String> warnings,
    List<NodeSummary> nodes,
    List<JobSummary> jobs,
    List<FailoverSummary> failovers) {

  /** How many machines may fail at once: by design, and in addition to those failed now. */
  public record FaultTolerance(int configured, int present) {}

  /**
   * One node; {@code controller} is true for the Raft leader, and {@code kafkaAddress} may be
   * empty.
   */
  public record NodeSummary(
      String id,
      String machine,
      String zone,
      String role,
      String address,
      long pid,
      String state,
      String dataDirectory,
      String httpUrl,
      String kafkaAddress,
      boolean controller,
      DiskUsage disk) {
    public NodeSummary withDisk(DiskUsage newDisk) {
      return new NodeSummary(
          id,
          machine,
          zone,
          role,
          address,
          pid,
          state,
          dataDirectory,
          httpUrl,
          kafkaAddress,
          controller,
          newDisk);
    }
  }

  /**
   * A recent reassignment of one node's tasks.
   *
   * @param tasks those that run stages and still exist
   */
  public record FailoverSummary(
      long timeMillis, String node, String cause, int taskCount, List<MovedTask> tasks) {}

  /** A task of a failover, with its present node and state. */
  public record MovedTask(String job, String task, String node, String state) {}

  public Optional<JobSummary> findJob(String name) {
    return jobs.stream().filter(job -> job.name().equals(name)).findFirst();
  }
}
