package dev.gtflow.simulation;

import dev.gtflow.client.backup.BackupRepository;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Backs up a workload's job while faults and other commands go on. Every backup must succeed. */
final class Backups {
  private static final Logger LOG = LoggerFactory.getLogger(Backups.class);

  /** A backup, and how many lines of each input were acknowledged before it began. */
  record Backup(
      BackupRepository repository, String id, Map<ProducerInput, Integer> coveredCounts) {}

  private final SimulatedCluster cluster;
  private final String jobName;
  private final List<ProducerInput> inputs;
  private final BackupRepository repository = new BackupRepository(new MemoryStore());
  private final List<Backup> completeBackups = new ArrayList<>();
  private CompletableFuture<?> lastBackup = CompletableFuture.completedFuture(null);

  Backups(SimulatedCluster cluster, String jobName, List<ProducerInput> inputs) {
    this.jobName = jobName;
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
              return cluster
                  .startBackupClient(repository)
                  .backUpJob(jobName)
                  .thenAccept(
                      result -> {
                        LOG.info(
                            "backup {} has {}",
                            result.manifest().id(),
                            result.manifest().cut().logs());
                        completeBackups.add(
                            new Backup(repository, result.manifest().id(), coveredCounts));
                      });
            });
    return lastBackup;
  }

  List<Backup> getCompleteBackups() {
    return completeBackups;
  }
}
