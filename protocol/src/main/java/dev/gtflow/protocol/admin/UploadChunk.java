package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.wire.Bytes;

/** Sends the part of a jar at {@code offset} to the node that will get the {@link DeployJob}. */
@MessageType(id = 500)
public record UploadChunk(long operationId, int totalBytes, int offset, Bytes content)
    implements Message {
  public static final int MAX_JAR_BYTES = 64 << 20;

  /** The response: the length of the prefix that the node has. */
  public record Receipt(int receivedBytes) {}
}
