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

  /**
   * One task's part of a summary.
   *
   * @param countedRecordCount those under {@link InheritedPositions#counted}, which add up across
   *     tasks
   */
  public record Item(ProducerSummary summary, long countedRecordCount) {
    public Item merge(Item other) {
      return new Item(summary.merge(other.summary), countedRecordCount + other.countedRecordCount);
    }

    public Item addIdleMinutes(long addedMinutes) {
      return new Item(summary.addIdleMinutes(addedMinutes), countedRecordCount);
    }

    public ProducerSummary toSummary() {
      return summary.merge(
          new ProducerSummary(summary.id(), false, countedRecordCount, Long.MAX_VALUE));
    }
  }

  /** The producers that are neither retired nor archived, ordered by id. */
  public record Response(long taskEpoch, List<Item> producers) implements TaskResponse {}
}
