package dev.gtflow.client.admin;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a client needs to query one stage. The type may change in any release.
 *
 * @param hasBareKeys whether an encoded key lacks the length of its field form
 * @param owners by partition, for the tasks that have one
 */
public record StateRoute(
    long jobId,
    long jobVersion,
    int groupId,
    RangeMap ranges,
    Map<Integer, Peer> owners,
    Schema keySchema,
    boolean hasBareKeys,
    Schema imageSchema,
    int schemaChecksum) {
  /** Asks any server for a route. An empty {@code stateNames} selects all states and timers. */
  @MessageType(id = 616)
  public record Request(String jobName, String stageName, List<String> stateNames)
      implements Message {}

  /** Asks any server to encode composite keys, which are JSON. */
  @MessageType(id = 617)
  public record EncodeKeys(String jobName, String stageName, List<String> keys)
      implements Message {}

  /** An encoded key, or the reason why its text is invalid. */
  public record EncodedKey(Bytes key, Optional<String> error) {}

  /**
   * The answer to {@link EncodeKeys}, which is valid for routes with an equal {@code keySchema}.
   */
  public record EncodedKeys(Schema keySchema, List<EncodedKey> keys) {}
}
