package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.MessageType;

/** Checks and starts the uploaded job. Complete when every task runs. */
@MessageType(id = 501)
public record DeployJob(long operationId, String name, DeployOptions options)
    implements Operation {}
