package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;

/** Asks for the id that the next new job will get, which dates a {@link DeployJob}. */
@MessageType(id = 509)
public record GetNextJobId() implements Message {
  /** The response. */
  public record NextJobId(long jobId) {}
}
