package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;

/** Resolves a name, so that a delayed change cannot affect a later job or version of that name. */
@MessageType(id = 504)
public record FindJob(String name) implements Message {
  /** The response. */
  public record JobVersion(long jobId, long version, int definitionChecksum) {
    /** Stands for a job only until its restore has started it. */
    public static JobVersion ofUnfinishedRestore(long jobId) {
      return new JobVersion(jobId, 0, 0);
    }
  }
}
