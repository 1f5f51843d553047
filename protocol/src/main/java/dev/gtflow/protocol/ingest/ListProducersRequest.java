package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.route.TaskResponse;
import java.util.List;

/**
 * Asks a source task or a relay task for the first page of the producer ids after {@code afterId}.
 */
@MessageType(id = 414)
public record ListProducersRequest(SourcePartition partition, String idPrefix, String afterId)
    implements Message {
  public static final int PAGE_SIZE = 10_000;

  /** The producers that are neither retired nor archived, ordered by id. */
  public record Response(long taskEpoch, List<ProducerSummary> producers) implements TaskResponse {}
}
