package dev.gtflow.protocol.admin;

import org.jspecify.annotations.Nullable;

/**
 * A job that reads a sink, which keeps the records that it has yet to read.
 *
 * @param heldRecordCount null if a task did not answer in time
 */
public record SinkConsumer(String sink, String job, @Nullable Long heldRecordCount) {
  public String describeHold() {
    return "Sink \"%s\" is read by job \"%s\", which holds %s"
        .formatted(
            sink,
            job,
            heldRecordCount == null
                ? "the records that it has not read"
                : heldRecordCount + " records");
  }
}
