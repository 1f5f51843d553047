package dev.gtflow.kafka;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.server.access.Caller;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;

/**
 * Tells clients where to send each partition. Every node accepts every partition, so a leader is
 * only the shortest path: the node of the partition's relay. Main loop only.
 */
final class MetadataHandler {
  private final ClusterView cluster;
  private final TopicDirectory topics;

  MetadataHandler(ClusterView cluster, TopicDirectory topics) {
    this.cluster = cluster;
    this.topics = topics;
  }

  /**
   * Returns empty if no node, not even this one, is known to serve producers.
   *
   * @param singleLeaderKey if present, it selects one leader for all partitions
   */
  Optional<MetadataResponseData> describeCluster(
      Caller caller, MetadataRequest request, Optional<String> singleLeaderKey) {
    List<NodeInfo> brokers =
        cluster.getNodes().stream()
            .filter(node -> node.isRunning() && node.findKafkaAddress().isPresent())
            .toList();
    if (brokers.isEmpty()) {
      return Optional.empty();
    }
    Optional<NodeInfo> singleLeader = singleLeaderKey.map(key -> selectBroker(brokers, key));
    // kafkajs asks the controller for its producer id.
    MetadataResponseData response =
        new MetadataResponseData()
            .setClusterId(Long.toHexString(cluster.getClusterId()))
            .setControllerId(computeBrokerId(singleLeader.orElse(brokers.get(0))));
    for (NodeInfo broker : brokers) {
      Peer address = broker.findKafkaAddress().orElseThrow();
      response
          .brokers()
          .add(
              new MetadataResponseBroker()
                  .setNodeId(computeBrokerId(broker))
                  .setHost(address.host())
                  .setPort(address.port()));
    }
    List<String> names =
        request.isAllTopics()
            ? topics.listNames(caller)
            : request.topics().stream()
                .map(name -> Objects.requireNonNullElse(name, ""))
                .distinct()
                .toList();
    for (String name : names) {
      MetadataResponseTopic description = new MetadataResponseTopic().setName(name);
      try {
        Topic topic = topics.getTopic(caller, name);
        List<Integer> leaderIds = listLeaderIds(topic, brokers, singleLeader);
        for (int partition = 0; partition < topic.getPartitionCount(); partition++) {
          int leaderId = leaderIds.get(topic.selectRelay(partition).task().partition());
          description
              .partitions()
              .add(
                  new MetadataResponsePartition()
                      .setPartitionIndex(partition)
                      .setLeaderId(leaderId)
                      .setReplicaNodes(List.of(leaderId))
                      .setIsrNodes(List.of(leaderId)));
        }
      } catch (ApiException e) {
        description.setErrorCode(Errors.forException(e).code());
      }
      response.topics().add(description);
    }
    return Optional.of(response);
  }

  /** Returns a broker for each relay. */
  private List<Integer> listLeaderIds(
      Topic topic, List<NodeInfo> brokers, Optional<NodeInfo> singleLeader) {
    return topic.relays().stream()
        .map(
            relay ->
                singleLeader
                    .or(() -> cluster.findOwner(relay).filter(brokers::contains))
                    .orElseGet(() -> selectBroker(brokers, relay.toString())))
        .map(MetadataHandler::computeBrokerId)
        .toList();
  }

  /** Rendezvous hashing: all nodes agree, and a key moves only when its broker comes or goes. */
  private static NodeInfo selectBroker(List<NodeInfo> brokers, String key) {
    return brokers.stream()
        .max(Comparator.comparingInt(broker -> hashText(broker.id() + "/" + key)))
        .orElseThrow();
  }

  /** Clients take negative ids for their bootstrap addresses. */
  private static int computeBrokerId(NodeInfo node) {
    return hashText(node.id()) >>> 2;
  }

  private static int hashText(String text) {
    Bytes bytes = Bytes.encodeUtf8(text);
    return Partitioner.computeRoutingHash(bytes.array(), 0, bytes.length());
  }
}
