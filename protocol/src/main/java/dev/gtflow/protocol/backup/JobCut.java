package dev.gtflow.protocol.backup;

import dev.gtflow.protocol.cluster.JobInfo;
import java.util.List;

/**
 * What a job would restart from if all its machines had lost power at one instant.
 *
 * @param lineageId equal for a job and all that were restored from its backups
 * @param timeMillis the cluster time of the cut
 * @param maxEpoch no entry names a higher task epoch
 */
public record JobCut(
    long clusterId,
    long lineageId,
    JobInfo job,
    long timeMillis,
    long maxEpoch,
    List<LogRange> logs) {}
