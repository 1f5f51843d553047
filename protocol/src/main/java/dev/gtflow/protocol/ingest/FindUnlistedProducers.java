package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.route.TaskResponse;
import java.util.List;

/** Asks a source task which of an earlier generation's ids it has since retired or archived. */
@MessageType(id = 419)
public record FindUnlistedProducers(SourcePartition partition, List<String> producerIds)
    implements Message {
  /**
   * The ids that a listing omits.
   *
   * @param uptimeMinutes how long the task's generation has run
   */
  public record Response(long taskEpoch, List<String> producerIds, long uptimeMinutes)
      implements TaskResponse {}
}
