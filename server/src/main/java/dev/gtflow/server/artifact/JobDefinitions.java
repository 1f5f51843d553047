package dev.gtflow.server.artifact;

import dev.gtflow.api.plan.JobDefinition;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;

/** Converts between a {@link JobDefinition} and the form in which the controller stores it. */
public final class JobDefinitions {
  private static final WireFormat<JobDefinition> FORMAT = WireFormat.of(JobDefinition.class);

  private JobDefinitions() {}

  public static JobDefinition decodeDefinition(JobInfo job) {
    return FORMAT.decode(job.definition());
  }

  public static Bytes encodeDefinition(JobDefinition definition) {
    return FORMAT.encode(definition);
  }
}
