package dev.gtflow.server.salvage;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkConversion;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.raft.StoredMetadata;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.SegmentList;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.identity.WriteCounts;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.sink.PartitionSalvage;
import dev.gtflow.server.identity.DirectoryOwner;
import dev.gtflow.storage.journal.OfflineJournal;
import dev.gtflow.storage.log.OfflineLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads a sink's committed records from servers' disks, without a cluster, and writes nothing. */
public final class SinkSalvage {
  private final Map<LogId.Kind, List<OfflineJournal>> journals = new EnumMap<>(LogId.Kind.class);
  private final List<String> damages = new ArrayList<>();
  private final Metadata metadata;
  private final JobInfo job;
  private final boolean isMetadataComplete;

  /**
   * Loads the disks, whose keys name them in messages.
   *
   * @throws IllegalArgumentException if none knows the job, or they belong to different clusters or
   *     histories
   */
  public SinkSalvage(Map<String, Disk> disksByName, String jobName) throws IOException {
    List<Metadata> candidates = new ArrayList<>();
    Map<String, Metadata> committedByName = new LinkedHashMap<>();
    Map<Member, WriteCounts> witnessedCounts =
        DirectoryOwner.readWitnessedCounts(disksByName.values());
    Map<Long, String> namesByClusterId = new LinkedHashMap<>();
    for (Map.Entry<String, Disk> disk : disksByName.entrySet()) {
      StoredMetadata.readCommittedVersion(disk.getValue())
          .ifPresent(committed -> committedByName.put(disk.getKey(), committed));
      Optional<Member> member = DirectoryOwner.findJournalMember(disk.getValue());
      WriteCounts counts = member.map(witnessedCounts::get).orElse(WriteCounts.ZERO);
      StoredMetadata.readVersions(disk.getValue()).stream()
          .filter(stored -> !stored.getJobTable().getJobs().isEmpty())
          .forEach(
              stored -> {
                candidates.add(stored);
                namesByClusterId.putIfAbsent(stored.getClusterId(), disk.getKey());
              });
      for (LogId.Kind kind : LogId.Kind.JOURNAL_KINDS) {
        OfflineJournal journal = new OfflineJournal(disk.getValue(), kind, member);
        long witnessedPosition =
            kind == LogId.Kind.CHECKPOINT ? counts.checkpoint() : counts.output();
        if (journal.findDamage().isEmpty() && journal.getPosition() < witnessedPosition) {
          journal.markTruncated(witnessedPosition);
        }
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
    requireOneHistory(committedByName);
    // An archived Raft store may be of a history that a restore has replaced.
    candidates.removeIf(
        stored ->
            committedByName.values().stream().anyMatch(committed -> isFork(stored, committed)));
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
    isMetadataComplete =
        StoredMetadata.containsEveryCommit(
            committedByName.entrySet().stream()
                .filter(entry -> entry.getValue().getClusterId() == metadata.getClusterId())
                .map(entry -> requireNonNull(disksByName.get(entry.getKey())))
                .toList());
  }

  private static void requireOneHistory(Map<String, Metadata> committedByName) {
    for (Map.Entry<String, Metadata> first : committedByName.entrySet()) {
      for (Map.Entry<String, Metadata> second : committedByName.entrySet()) {
        if (isFork(first.getValue(), second.getValue())) {
          throw new IllegalArgumentException(
              "%s and %s hold different histories, as after a restore from older copies; salvage them separately"
                  .formatted(first.getKey(), second.getKey()));
        }
      }
    }
  }

  private static boolean isFork(Metadata first, Metadata second) {
    return first.getClusterId() == second.getClusterId()
        && first
            .getLineage()
            .differsAt(Math.min(first.getIndex(), second.getIndex()), second.getLineage());
  }

  /** Describes the damaged journals, which may have lost their latest records without a trace. */
  public List<String> listDamages() {
    return List.copyOf(damages);
  }

  /**
   * Passes on the records, each key's in order, and the description of each gap. Returns a
   * description of each part of the result that the disks cannot prove to be committed and
   * complete.
   */
  public List<String> salvageSink(
      String sinkName, Consumer<SinkBatch> onRecords, Consumer<String> onGap) {
    JobEndpoints.Endpoint sink =
        RouteService.describeEndpoints(job).sinks().stream()
            .filter(endpoint -> endpoint.name().equals(sinkName))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "job \"%s\" has no sink \"%s\"".formatted(job.name(), sinkName)));
    List<String> uncertainties = new ArrayList<>();
    if (!isMetadataComplete) {
      uncertainties.add(
          "the missing servers are a majority, and may have continued the job without these");
    }
    for (JobEndpoints.Generation generation : sink.generations()) {
      // Parents have lower numbers than their children.
      for (int partition :
          job.getGroup(generation.groupId()).getLayout().collectReadableRanges().keySet()) {
        uncertainties.addAll(
            salvagePartition(
                sink, new TaskId(job.id(), generation.groupId(), partition), onRecords, onGap));
      }
    }
    return uncertainties;
  }

  private List<String> salvagePartition(
      JobEndpoints.Endpoint sink,
      TaskId task,
      Consumer<SinkBatch> onRecords,
      Consumer<String> onGap) {
    SinkConversion conversion =
        new SinkConversion(
            sink.schema(), RouteService.describeEndpoints(job).listSchemaChanges(sink.name()));
    String prefix = "partition %d of group %d: ".formatted(task.partition(), task.groupId());
    return new PartitionSalvage(
            chunk -> onRecords.accept(conversion.createBatch(task, chunk)),
            gap -> onGap.accept(prefix + gap))
            .salvageRecords(
                sink.name(),
                openLog(new LogId(task, LogId.Kind.CHECKPOINT)),
                openLog(new LogId(task, LogId.Kind.OUTPUT, sink.name())))
            .stream()
            .map(prefix::concat)
            .toList();
  }

  private OfflineLog openLog(LogId id) {
    return new OfflineLog(
        id,
        metadata.getJobTable().getSegmentLists().getOrDefault(id, SegmentList.EMPTY).segments(),
        journals.getOrDefault(id.kind(), List.of()));
  }
}
