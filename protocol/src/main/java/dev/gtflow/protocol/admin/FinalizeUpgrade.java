package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.MessageType;

/** Raises the cluster's feature level to that of the release which all its nodes run. */
@MessageType(id = 611)
public record FinalizeUpgrade(long operationId) implements Operation {}
