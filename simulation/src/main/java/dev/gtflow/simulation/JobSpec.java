package dev.gtflow.simulation;

import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.server.artifact.ArtifactLoader;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The job of a {@link Workload}: its code, its input, its changes and the checks of its output. */
interface JobSpec {
  String HTTP_PRODUCER_ID = "http";

  String getJobName();

  /** Returns the jobs whose sinks this one reads, and then this one. They share its loader. */
  default List<JobSpec> listJobs() {
    return List.of(this);
  }

  /** The job calls {@code onRecord} in stages that {@link Fault#SLOW_STAGES} slows down. */
  ArtifactLoader createLoader(Simulator simulator, Runnable onRecord);

  /** Returns an empty history. A job that is restored from a backup gets another one. */
  JobHistory createHistory(Simulator simulator);

  /** The first input is sent as by an HTTP client, and all others with the Java client. */
  List<ProducerInput> createInputs(Simulator simulator, ClusterShape shape, JobHistory history);

  DeployOptions drawDeployOptions(ClusterShape shape, RandomGenerator random);

  /** Returns the options of an upgrade to other code, which must not change the output. */
  UpgradeOptions drawUpgradeOptions(RandomGenerator random);

  /** Returns the partition counts of some stages, for a repartitioning. */
  Map<String, Integer> drawStageCounts(RandomGenerator random);

  StateRewrite drawStateRewrite(RandomGenerator random);

  /** Returns the causes of a bottleneck that only some jobs can have. */
  default Set<String> getWaitCauses() {
    return Set.of();
  }

  /** Returns how long the job's idle timers may delay its output after progress has resumed. */
  default Duration getIdleTimerDelay() {
    return Duration.ZERO;
  }
}
