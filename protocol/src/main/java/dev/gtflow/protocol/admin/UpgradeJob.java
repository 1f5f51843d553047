package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.MessageType;

/**
 * Replaces a job's code or settings and keeps its state. Complete when every task runs.
 *
 * @param hasJar whether a jar was uploaded; otherwise the job keeps its jar
 */
@MessageType(id = 507)
public record UpgradeJob(
    long operationId, FindJob.JobVersion job, boolean hasJar, UpgradeOptions options)
    implements Operation {}
