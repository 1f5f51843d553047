package dev.gtflow.runtime.spec;

import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.Reconfiguration;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;

/** Converts between a {@link JobDefinition} and the form in which the controller stores it. */
public final class JobDefinitions {
  private static final WireFormat<JobDefinition> FORMAT = WireFormat.of(JobDefinition.class);

  /** Every metadata change and route request needs the definitions, which seldom change. */
  private static final Map<Bytes, JobDefinition> DECODED =
      Collections.synchronizedMap(new WeakHashMap<>());

  private JobDefinitions() {}

  public static JobDefinition decodeDefinition(JobInfo job) {
    return DECODED.computeIfAbsent(job.definition(), encoded -> decodeUncached(job));
  }

  /** Returns the definition's first component: its format version, which is also the level. */
  public static int getFormatLevel(JobInfo job) {
    return (int) new WireReader(job.definition()).readSignedVarLong();
  }

  private static JobDefinition decodeUncached(JobInfo job) {
    int version = getFormatLevel(job);
    FormatVersions.requireVersion("job " + job.name(), version, 1, FormatLevel.CURRENT);
    return FORMAT.decode(job.definition(), version);
  }

  /** Omits the components that the {@link FormatLevel} {@code level} lacks. */
  public static Bytes encodeDefinition(JobDefinition definition, int level) {
    WireReader encoded = new WireReader(FORMAT.encode(definition, level));
    encoded.readSignedVarLong();
    WireWriter writer = new WireWriter();
    writer.writeSignedVarLong(level);
    writer.writeRaw(encoded.readRaw(encoded.getRemaining()));
    return writer.toBytes();
  }

  /** Returns the groups that a committed repartitioning or migration has replaced. */
  public static List<TaskGroup> listRetiredGroups(JobInfo job) {
    JobDefinition definition = decodeDefinition(job);
    Optional<ExecutionPlan> nextPlan =
        definition
            .reconfiguration()
            .filter(change -> job.state().isReconfiguring())
            .map(Reconfiguration::plan);
    return job.groups().stream()
        .filter(
            group ->
                group.kind() == TaskGroup.Kind.CHAIN
                    && definition.plan().findChain(group.id()).isEmpty()
                    && nextPlan.flatMap(plan -> plan.findChain(group.id())).isEmpty())
        .toList();
  }

  /** Returns the task groups that run {@code plan}. */
  public static List<TaskGroup> listChainGroups(ExecutionPlan plan) {
    return plan.chains().stream()
        .map(chain -> new TaskGroup(chain.groupId(), TaskGroup.Kind.CHAIN, chain.partitionCount()))
        .toList();
  }
}
