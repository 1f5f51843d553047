package dev.gtflow.server.relay;

import static java.util.concurrent.TimeUnit.MINUTES;

import dev.gtflow.protocol.env.ClusterClock;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.task.TaskComponent;
import dev.gtflow.server.relay.EntryNodeMonitor.Status;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The nodes that have recently passed requests to one relay task, and the recent producers of
 * those. A request may wait inside such a node, unknown to the relay, so the time in which one
 * cannot reach the relay is no idle time. See journal/idle-timers-behind-broken-links.md.
 */
final class EntryNodes implements CheckpointParticipant, TaskComponent {
  private static final int FORMAT_VERSION = 1;

  /** Has a second part, which only a relay with Kafka producers writes. */
  private static final int KAFKA_FORMAT_VERSION = 2;

  /** A node or producer without a request for this long is no longer expected to have one. */
  private static final long RECENT_MILLIS = MINUTES.toMillis(10);

  /** A producer's time is logged at this precision. An earlier one can only delay timers. */
  private static final long PRECISION_MILLIS = 10_000;

  /** Checks follow each other within 10 s for as long as any idle timer waits. */
  private static final long STALL_LIFETIME_MILLIS = 30_000;

  /**
   * @param nodes all of them, if they have changed
   * @param millisByProducer the steady time of some producers' last requests
   */
  private record Section(
      int version, Optional<List<Peer>> nodes, Map<String, Long> millisByProducer) {}

  /** The Kafka clients of {@code node} repeat a request elsewhere within {@code retryMillis}. */
  private record KafkaNode(Peer node, long retryMillis) {}

  private record KafkaSection(List<KafkaNode> nodes) {}

  private record Contact(long millis, long loggedMillis) {}

  private static final WireFormat<Section> FORMAT = WireFormat.of(Section.class);

  private final ClusterClock clock;
  private final Map<Peer, Long> requestMillisByNode = new LinkedHashMap<>();

  /** In the order of their last requests. */
  private final Map<String, Contact> contactsByProducer = new LinkedHashMap<>();

  private final Map<String, Long> unloggedMillisByProducer = new LinkedHashMap<>();
  private final Map<Peer, KafkaNode> kafkaNodes = new LinkedHashMap<>();
  private long checkMillis;
  private boolean hasChangedNodes;
  private boolean isSnapshotComplete = true;
  private Optional<String> stallCause = Optional.empty();

  EntryNodes(ClusterClock clock) {
    this.clock = clock;
  }

  void recordRequest(Peer node, String producerName) {
    long nowMillis = clock.getSteadyMillis();
    hasChangedNodes |= requestMillisByNode.put(node, nowMillis) == null;
    Contact previous = contactsByProducer.remove(producerName);
    boolean isLogged = previous != null && nowMillis - previous.loggedMillis < PRECISION_MILLIS;
    contactsByProducer.put(
        producerName,
        new Contact(nowMillis, previous != null && isLogged ? previous.loggedMillis : nowMillis));
    if (!isLogged) {
      unloggedMillisByProducer.put(producerName, nowMillis);
    }
    // The margin leaves time for the first check after a node's failure.
    Iterator<Contact> oldest = contactsByProducer.values().iterator();
    while (getStallCause().isEmpty() && nowMillis - oldest.next().millis > 2 * RECENT_MILLIS) {
      oldest.remove();
    }
  }

  /** A Kafka client has no name of its own, and need not return to this relay after a failure. */
  void recordKafkaRequest(Peer node, long retryMillis) {
    hasChangedNodes |= requestMillisByNode.put(node, clock.getSteadyMillis()) == null;
    KafkaNode known = kafkaNodes.get(node);
    if (known == null || known.retryMillis < retryMillis) {
      kafkaNodes.put(node, new KafkaNode(node, retryMillis));
      hasChangedNodes = true;
    }
  }

  List<Peer> listNodes() {
    return List.copyOf(requestMillisByNode.keySet());
  }

  /** Returns whether no node can be holding a request, and forgets those that no longer matter. */
  boolean applyStatuses(Map<Peer, Status> statuses) {
    checkMillis = clock.getSteadyMillis();
    stallCause = Optional.empty();
    for (Peer node : listNodes()) {
      Status status = statuses.getOrDefault(node, new Status.Reachable());
      Optional<String> cause = describeWait(node, status);
      stallCause = stallCause.or(() -> cause);
      boolean isInUse =
          status instanceof Status.Reachable
              && clock.getSteadyMillis() - requestMillisByNode.getOrDefault(node, 0L)
                  < RECENT_MILLIS;
      if (cause.isEmpty() && !isInUse) {
        requestMillisByNode.remove(node);
        kafkaNodes.remove(node);
        hasChangedNodes = true;
      }
    }
    return stallCause.isEmpty();
  }

  @Override
  public Optional<String> getStallCause() {
    return stallCause.filter(
        cause -> clock.getSteadyMillis() - checkMillis < STALL_LIFETIME_MILLIS);
  }

  @Override
  public boolean hasChanges() {
    return hasChangedNodes || !unloggedMillisByProducer.isEmpty();
  }

  @Override
  public CheckpointSection writeSection() {
    if (!isSnapshotComplete) {
      contactsByProducer.forEach(
          (name, contact) -> unloggedMillisByProducer.put(name, contact.millis));
    }
    Optional<List<Peer>> nodes =
        hasChangedNodes || !isSnapshotComplete ? Optional.of(listNodes()) : Optional.empty();
    boolean hasKafkaPart = nodes.isPresent() && !kafkaNodes.isEmpty();
    int version = hasKafkaPart ? KAFKA_FORMAT_VERSION : FORMAT_VERSION;
    WireWriter section = new WireWriter();
    FORMAT.write(section, new Section(version, nodes, unloggedMillisByProducer));
    if (hasKafkaPart) {
      WireFormat.of(KafkaSection.class)
          .write(section, new KafkaSection(List.copyOf(kafkaNodes.values())));
    }
    unloggedMillisByProducer.clear();
    hasChangedNodes = false;
    isSnapshotComplete = true;
    return new CheckpointSection(section.toBytes());
  }

  @Override
  public void restoreSection(Bytes encoded) {
    WireReader reader = new WireReader(encoded);
    Section section = FORMAT.read(reader);
    FormatVersions.requireVersion(
        "a relay's entry nodes", section.version, FORMAT_VERSION, KAFKA_FORMAT_VERSION);
    section.nodes.ifPresent(
        nodes -> {
          requestMillisByNode.clear();
          kafkaNodes.clear();
          nodes.forEach(node -> requestMillisByNode.put(node, clock.getSteadyMillis()));
        });
    if (section.version == KAFKA_FORMAT_VERSION) {
      WireFormat.of(KafkaSection.class)
          .read(reader)
          .nodes
          .forEach(each -> kafkaNodes.put(each.node, each));
    }
    section.millisByProducer.forEach(
        (name, millis) -> {
          contactsByProducer.remove(name);
          contactsByProducer.put(name, new Contact(millis, millis));
        });
  }

  @Override
  public void beginSnapshot() {
    isSnapshotComplete = requestMillisByNode.isEmpty() && contactsByProducer.isEmpty();
  }

  @Override
  public boolean isSnapshotComplete() {
    return isSnapshotComplete;
  }

  private Optional<String> describeWait(Peer node, Status status) {
    if (status instanceof Status.Unreachable unreachable) {
      return Optional.of(
          "idle timers wait for node %s, which accepts HTTP requests and does not answer this node; repair their link, or stop it"
              .formatted(unreachable.nodeId()));
    }
    if (status instanceof Status.Silent silent) {
      KafkaNode kafka = kafkaNodes.get(node);
      if (kafka != null && clock.getSteadyMillis() - silent.sinceMillis() < kafka.retryMillis) {
        return Optional.of(
            "idle timers wait up to %d s for the Kafka clients of node %s, which is down"
                .formatted(kafka.retryMillis / 1000, silent.nodeId()));
      }
      return findUnheardProducer(silent.sinceMillis())
          .map(
              name ->
                  "idle timers wait for node %1$s, which is down and may hold an HTTP request of producer %2$s; start it, or run \"gtflow cluster remove %1$s\""
                      .formatted(silent.nodeId(), name));
    }
    return Optional.empty();
  }

  /** A load balancer may have sent any producer's next request to the node that failed. */
  private Optional<String> findUnheardProducer(long failureMillis) {
    return contactsByProducer.entrySet().stream()
        .filter(
            producer -> {
              long ageMillis = failureMillis - producer.getValue().millis;
              return ageMillis >= 0 && ageMillis < RECENT_MILLIS;
            })
        .map(Map.Entry::getKey)
        .findFirst();
  }
}
