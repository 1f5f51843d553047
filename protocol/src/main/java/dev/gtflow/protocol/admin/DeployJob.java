package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.MessageType;

/**
 * Checks and starts the uploaded job. Complete when every task runs.
 *
 * @param minJobId the result of {@link GetNextJobId} before the first attempt
 */
@MessageType(id = 501)
public record DeployJob(long operationId, long minJobId, String name, DeployOptions options)
    implements Operation {}
