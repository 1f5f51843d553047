package dev.gtflow.server.salvage;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkConversion;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.raft.StoredMetadata;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentList;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.sink.PartitionSalvage;
import dev.gtflow.storage.journal.OfflineJournal;
import dev.gtflow.storage.log.OfflineLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads a sink's committed records from servers' disks, without a cluster, and writes nothing. */
public final class SinkSalvage {
  private final Map<LogId.Kind, List<OfflineJournal>> journals = new EnumMap<>(LogId.Kind.class);
  private final List<String> damages = new ArrayList<>();
  private final Metadata metadata;
  private final JobInfo job;

  /**
   * Loads the disks, whose keys name them in messages.
   *
   * @throws IllegalArgumentException if none knows the job, or they belong to different clusters
   */
  public SinkSalvage(Map<String, Disk> disksByName, String jobName) throws IOException {
    List<Metadata> candidates = new ArrayList<>();
    Map<Long, String> namesByClusterId = new LinkedHashMap<>();
    for (Map.Entry<String, Disk> disk : disksByName.entrySet()) {
      StoredMetadata.readVersions(disk.getValue()).stream()
          .filter(stored -> !stored.getJobTable().getJobs().isEmpty())
          .forEach(
              stored -> {
                candidates.add(stored);
                namesByClusterId.putIfAbsent(stored.getClusterId(), disk.getKey());
              });
      for (LogId.Kind kind : LogId.Kind.values()) {
        OfflineJournal journal = new OfflineJournal(disk.getValue(), kind);
        journals.computeIfAbsent(kind, unused -> new ArrayList<>()).add(journal);
        namesByClusterId.putIfAbsent(journal.getClusterId(), disk.getKey());
        journal.findDamage().ifPresent(damage -> damages.add(disk.getKey() + ": " + damage));
      }
    }
    namesByClusterId.remove(0L);
    if (namesByClusterId.size() > 1) {
      throw new IllegalArgumentException(
          String.join(" and ", namesByClusterId.values()) + " hold data of different clusters");
    }
    metadata =
        candidates.stream()
            .filter(stored -> stored.getJobTable().findJob(jobName).isPresent())
            .max(Comparator.comparingInt(Metadata::getTerm).thenComparingLong(Metadata::getIndex))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        candidates.isEmpty()
                            ? "no job is recorded in "
                                + String.join(", ", disksByName.keySet())
                                + "; name servers' data directories, which contain controller/ and journal/"
                            : "the directories have no job \"" + jobName + "\""));
    job = metadata.getJobTable().findJob(jobName).orElseThrow();
  }

  /** Describes the damaged journals, which may have lost their latest records without a trace. */
  public List<String> listDamages() {
    return List.copyOf(damages);
  }

  /**
   * Passes on the records, each key's in order, and the description of each gap. Returns how many
   * of the records come from checkpoints that no disk knows to be durable.
   */
  public long salvageSink(String sinkName, Consumer<SinkBatch> onRecords, Consumer<String> onGap) {
    JobEndpoints.Endpoint sink =
        RouteService.describeEndpoints(job).sinks().stream()
            .filter(endpoint -> endpoint.name().equals(sinkName))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "job \"%s\" has no sink \"%s\"".formatted(job.name(), sinkName)));
    long unconfirmedCount = 0;
    for (JobEndpoints.Generation generation : sink.generations()) {
      for (int partition = 0; partition < generation.partitionCount(); partition++) {
        unconfirmedCount +=
            salvagePartition(
                sink, new TaskId(job.id(), generation.groupId(), partition), onRecords, onGap);
      }
    }
    return unconfirmedCount;
  }

  private long salvagePartition(
      JobEndpoints.Endpoint sink,
      TaskId task,
      Consumer<SinkBatch> onRecords,
      Consumer<String> onGap) {
    SinkConversion conversion =
        new SinkConversion(
            sink.schema(), RouteService.describeEndpoints(job).listSchemaChanges(sink.name()));
    return new PartitionSalvage(
            chunk -> onRecords.accept(conversion.createBatch(task, chunk)),
            gap ->
                onGap.accept(
                    "partition %d of group %d: %s"
                        .formatted(task.partition(), task.groupId(), gap)))
        .salvageRecords(
            sink.name(),
            openLog(new LogId(task, LogId.Kind.CHECKPOINT)),
            openLog(new LogId(task, LogId.Kind.OUTPUT, sink.name())));
  }

  private OfflineLog openLog(LogId id) {
    return new OfflineLog(
        id,
        metadata.getJobTable().getSegmentLists().getOrDefault(id, SegmentList.EMPTY).segments(),
        journals.getOrDefault(id.kind(), List.of()));
  }
}
