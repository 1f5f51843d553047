package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.MessageType;

/** Complete when the job has committed the output of all input acknowledged so far. */
@MessageType(id = 502)
public record FlushJob(long operationId, String name) implements Operation {}
