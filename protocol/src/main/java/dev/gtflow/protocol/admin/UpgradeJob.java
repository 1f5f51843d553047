package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.MessageType;

/**
 * Replaces a job's code with the uploaded jar and keeps its state. Complete when every task runs.
 */
@MessageType(id = 507)
public record UpgradeJob(long operationId, FindJob.JobVersion job, UpgradeOptions options)
    implements Operation {}
