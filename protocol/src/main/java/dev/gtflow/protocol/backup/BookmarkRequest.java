package dev.gtflow.protocol.backup;

import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.route.TaskResponse;
import java.util.Optional;

/**
 * Reads the text that a producer keeps in the job, and so in its backups, after replacing it with
 * {@code bookmark} if that is present.
 */
@MessageType(id = 610)
public record BookmarkRequest(
    SourcePartition partition, String producerId, Optional<String> bookmark) implements Message {
  public static final int MAX_LENGTH = 256 << 10;

  /** The producer's bookmark. */
  public record Response(long taskEpoch, Optional<String> bookmark) implements TaskResponse {}

  public BookmarkRequest {
    ProducerRequest.checkProducerId(producerId);
    if (bookmark.orElse("").length() > MAX_LENGTH) {
      throw new IllegalArgumentException(
          "a bookmark may have at most " + MAX_LENGTH + " characters");
    }
  }
}
