package dev.gtflow.simulation;

import dev.gtflow.client.backup.BackupRepository;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Backs up a workload's job while faults and other commands go on. Every backup must succeed. */
final class Backups {
  private static final Logger LOG = LoggerFactory.getLogger(Backups.class);

  /** A backup, and how many lines of each input were acknowledged before it began. */
  record Backup(Map<String, Location> locationsByJob, Map<ProducerInput, Integer> coveredCounts) {}

  /** The backup of one job. */
  record Location(BackupRepository repository, String id) {}

  private final SimulatedCluster cluster;
  private final List<JobSpec> jobs;
  private final List<ProducerInput> inputs;
  private final Map<String, BackupRepository> repositoriesByJob = new HashMap<>();
  private final List<Backup> completeBackups = new ArrayList<>();
  private CompletableFuture<?> lastBackup = CompletableFuture.completedFuture(null);

  Backups(SimulatedCluster cluster, List<JobSpec> jobs, List<ProducerInput> inputs) {
    this.jobs = jobs;
    this.cluster = cluster;
    this.inputs = inputs;
  }

  /** Starts a backup when the previous one has ended, and returns its completion. */
  CompletableFuture<?> startBackup() {
    lastBackup =
        lastBackup.thenCompose(
            previous -> {
              Map<ProducerInput, Integer> coveredCounts = new LinkedHashMap<>();
              inputs.forEach(input -> coveredCounts.put(input, input.getAcknowledgedCount()));
              Map<String, Location> locations = new TreeMap<>();
              CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
              // A consumer comes first, so that its upstream job's backup has what it has read.
              for (int index = jobs.size() - 1; index >= 0; index--) {
                String jobName = jobs.get(index).getJobName();
                result =
                    result
                        .thenCompose(unused -> backUpJob(jobName))
                        .thenAccept(location -> locations.put(jobName, location));
              }
              return result.thenRun(
                  () -> completeBackups.add(new Backup(locations, coveredCounts)));
            });
    return lastBackup;
  }

  private CompletableFuture<Location> backUpJob(String jobName) {
    BackupRepository repository =
        repositoriesByJob.computeIfAbsent(jobName, name -> new BackupRepository(new MemoryStore()));
    return cluster
        .startBackupClient(repository)
        .backUpJob(jobName)
        .thenApply(
            result -> {
              LOG.info("backup {} has {}", result.manifest().id(), result.manifest().cut().logs());
              return new Location(repository, result.manifest().id());
            });
  }

  List<Backup> getCompleteBackups() {
    return completeBackups;
  }
}
