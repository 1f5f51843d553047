package dev.gtflow.connectors.kafka;

import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.net.RequestException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;

/** Relates what a source connector has saved to its job, which may be restored from a backup. */
final class SourceHistory {
  /** No connector's name contains a colon. */
  private static final String BOOKMARK_ID_PREFIX = "kafka-source:";

  /** Starts the state key of a topic id's name, and the bookmark id of a topic name's id. */
  private static final String TOPIC_PREFIX = "topic:";

  private final GtflowClient client;
  private final String jobName;
  private final String sourceName;
  private final String connectorName;

  /** This job, followed by its origins. */
  private final List<String> jobIds;

  /** The form of both a position's key and a producer id. */
  private record PartitionKey(String name, String topicId, int partition) {
    private static final Pattern PATTERN = Pattern.compile("([^/]+)/([^/]+)/(\\d{1,9})");

    static Optional<PartitionKey> parseKey(String text) {
      return Optional.of(PATTERN.matcher(text))
          .filter(Matcher::matches)
          .map(
              match ->
                  new PartitionKey(
                      match.group(1), match.group(2), Integer.parseInt(match.group(3))));
    }

    boolean isOfTopic(TopicDescription topic) {
      return topicId.equals(topic.topicId().toString());
    }

    String formatTopicKey() {
      return name + "/" + topicId;
    }
  }

  private record SavedPosition(PartitionKey key, ResumeToken token) {}

  SourceHistory(GtflowClient client, String jobName, String sourceName, String connectorName) {
    this.client = client;
    this.jobName = jobName;
    this.sourceName = sourceName;
    this.connectorName = connectorName;
    jobIds =
        StallReporter.reportIfSlow(
            "the cluster of job \"" + jobName + "\"",
            () ->
                Stream.concat(
                        Stream.of(client.identifyJob(jobName)),
                        client.identifyOrigins(jobName).stream())
                    .toList());
  }

  /** A topic that is deleted and created again has a new id, so it is read from its start. */
  static String formatTopicKey(String name, TopicDescription topic) {
    return name + "/" + topic.topicId();
  }

  /**
   * Throws if the connector has fed another source, or a job that shares no backup with this one.
   */
  void requireRelatedJob(TopicDescription topic, Map<String, String> state) {
    List<SavedPosition> positions = listPositions(state, topic);
    for (SavedPosition saved : positions.isEmpty() ? listPositions(state) : positions) {
      ResumeToken token = saved.token();
      if (!token.sourceName().equals(sourceName)
          || (token.hasRecords() && !isRelated(saved, state))) {
        throw new ConnectorException(
            "connector \"%s\" has a position in another job, source or cluster (source \"%s\" of job %d); choose a new --name"
                .formatted(connectorName, token.sourceName(), token.jobId()));
      }
      if (client.isTokenOfRemovedSource(jobName, token)) {
        throw new ConnectorException(
            ("source \"%s\" was removed and added again since connector \"%s\" fed it; a new --name"
                    + " sends all that Kafka has, so first delete there the records that the job must not get twice")
                .formatted(sourceName, connectorName));
      }
    }
  }

  /**
   * Returns the ids of the topics that preceded this one, and of which the job has lost records.
   */
  List<String> findIncompleteTopics(KafkaSession session) {
    if (findTopicState(session).filter(this::isOfThisJob).isPresent()) {
      return List.of();
    }
    List<SavedPosition> positions = listPositions(session.getState());
    int endIndex =
        listPositions(session.getState(), session.getTopic()).stream()
            .reduce((older, newer) -> newer)
            .map(positions::indexOf)
            .orElse(positions.size());
    // Checking later topics too would leave no order in which to copy them again.
    List<String> laterTopicIds =
        positions.stream().skip(endIndex).map(saved -> saved.key().topicId()).distinct().toList();
    return positions.stream()
        .filter(saved -> !laterTopicIds.contains(saved.key().topicId()))
        .filter(saved -> isRelated(saved, session.getState()) && isIncomplete(session, saved))
        .map(saved -> saved.key().topicId())
        .distinct()
        .toList();
  }

  /**
   * Returns the state with which this session continues.
   *
   * @param previousName the connector whose producer ids a name without positions takes over
   */
  TopicState loadTopicState(KafkaSession session, Optional<String> previousName) {
    TopicDescription topic = session.getTopic();
    List<SavedPosition> positions = listPositions(session.getState(), topic);
    Optional<TopicState> saved =
        positions.isEmpty()
            ? findInheritedState(session, previousName)
            : findTopicState(session)
                .or(
                    () ->
                        Optional.of(
                            inferTopicState(positions.stream().map(SavedPosition::key).toList())));
    return createTopicState(
        saved.map(TopicState::producerName).orElse(connectorName),
        saved
            .map(TopicState::initialPartitionCount)
            .orElseGet(() -> hasReadDeletedTopic(session) ? 0 : topic.partitions().size()));
  }

  /** Saves {@code state} in Kafka, and returns the future of its copy in the job. */
  CompletableFuture<?> saveTopicState(KafkaSession session, TopicState state) {
    session.commitState(
        Map.of(
            formatTopicKey(connectorName, session.getTopic()),
            state.encode(),
            TOPIC_PREFIX + session.getTopic().topicId(),
            session.getTopic().name()));
    CompletableFuture<?> savedId =
        client.saveBookmark(
            jobName,
            sourceName,
            formatTopicNameBookmarkId(session),
            session.getTopic().topicId() + " " + jobIds.get(0));
    CompletableFuture<?> saved =
        CompletableFuture.allOf(
            Stream.of(
                    BOOKMARK_ID_PREFIX + session.getTopic().topicId(),
                    formatNameBookmarkId(session, connectorName),
                    formatNameBookmarkId(session, state.producerName()))
                .distinct()
                .map(id -> client.saveBookmark(jobName, sourceName, id, state.encode()))
                .toArray(CompletableFuture<?>[]::new));
    // Inherited producer ids must outlast the state topic before a record is sent under them.
    if (!state.producerName().equals(connectorName)) {
      StallReporter.reportIfSlow("a checkpoint of job \"" + jobName + "\"", saved::join);
    }
    return CompletableFuture.allOf(saved, savedId);
  }

  /** A name with positions finds that out exactly, by {@link #findIncompleteTopics}. */
  boolean isTopicRecreatedSinceBackup(KafkaSession session) {
    return jobIds.size() > 1
        && !hasPositions(session.getState())
        && client
            .findBookmark(jobName, sourceName, formatTopicNameBookmarkId(session))
            .filter(ids -> !ids.startsWith(session.getTopic().topicId() + " "))
            .filter(ids -> !ids.endsWith(" " + jobIds.get(0)))
            .isPresent();
  }

  static boolean hasPositions(Map<String, String> state) {
    return !listPositions(state).isEmpty();
  }

  /** Returns whether the connector has a position in an earlier topic of this name. */
  private boolean hasReadDeletedTopic(KafkaSession session) {
    // The job still knows it if the state topic was deleted too.
    if (client
        .findBookmark(jobName, sourceName, formatTopicNameBookmarkId(session))
        .map(ids -> ids.substring(0, ids.indexOf(' ')))
        .filter(topicId -> !topicId.equals(session.getTopic().topicId().toString()))
        .flatMap(topicId -> findBookmark(formatNameBookmarkId(topicId, connectorName)))
        .isPresent()) {
      return true;
    }
    return listPositions(session.getState()).stream()
        .filter(saved -> !saved.key().isOfTopic(session.getTopic()))
        .flatMap(saved -> session.findState(TOPIC_PREFIX + saved.key().topicId()).stream())
        .anyMatch(session.getTopic().name()::equals);
  }

  /** A topic's name may be too long for an id. */
  private static String formatTopicNameBookmarkId(KafkaSession session) {
    return TOPIC_PREFIX
        + UUID.nameUUIDFromBytes(session.getTopic().name().getBytes(StandardCharsets.UTF_8));
  }

  /** Throws if a connector with another name has taken over the producer ids of {@code state}. */
  void requireProducerOwnership(KafkaSession session, TopicState state) {
    String ownerName =
        findBookmark(formatNameBookmarkId(session, state.producerName()))
            .filter(this::isOfThisJob)
            .map(TopicState::connectorName)
            .orElse(connectorName);
    if (!ownerName.equals(connectorName)) {
      throw ConnectorException.createFencedError(ownerName);
    }
  }

  /** A restored job has records of the connector that fed its origin, whatever that one's name. */
  private Optional<TopicState> findInheritedState(
      KafkaSession session, Optional<String> previousName) {
    if (previousName.isPresent() && listPositions(session.getState()).isEmpty()) {
      return previousName
          .filter(name -> !name.equals(connectorName))
          .map(name -> loadStateOfName(session, name));
    }
    // After the loss of the state topic, only its bookmark has this connector's producerName.
    Optional<TopicState> ownState = findBookmark(formatNameBookmarkId(session, connectorName));
    if (ownState.isPresent() || jobIds.size() == 1) {
      return ownState;
    }
    Optional<TopicState> bookmark = findTopicBookmark(session.getTopic().topicId().toString());
    if (bookmark.isPresent()) {
      // Once a connector has fed this job, any further name copies all records, as in other jobs.
      return bookmark.filter(
          state -> !isOfThisJob(state) || state.connectorName().equals(connectorName));
    }
    List<PartitionKey> producers = listProducers(session);
    List<String> names = producers.stream().map(PartitionKey::name).distinct().toList();
    if (names.size() > 1 && !names.contains(connectorName)) {
      throw new ConnectorException(
          "the restored job has records of this topic from the connectors "
              + names
              + "; select one with --continue-from");
    }
    return names.size() == 1 ? Optional.of(inferTopicState(producers)) : Optional.empty();
  }

  private TopicState loadStateOfName(KafkaSession session, String name) {
    TopicDescription topic = session.getTopic();
    Optional<TopicState> bookmark = findBookmark(formatNameBookmarkId(session, name));
    if (bookmark.isPresent()) {
      return bookmark.get();
    }
    if (IntStream.range(0, topic.partitions().size())
            .mapToObj(partition -> formatTopicKey(name, topic) + "/" + partition)
            .noneMatch(id -> client.findBookmark(jobName, sourceName, id).isPresent())
        && listProducers(session).stream().noneMatch(key -> key.name().equals(name))) {
      throw new ConnectorException(
          "--continue-from: connector \"" + name + "\" has not sent this topic to the job");
    }
    return createTopicState(name, 0);
  }

  private Optional<TopicState> findTopicBookmark(String topicId) {
    return findBookmark(BOOKMARK_ID_PREFIX + topicId);
  }

  private Optional<TopicState> findBookmark(String bookmarkId) {
    return client.findBookmark(jobName, sourceName, bookmarkId).map(TopicState::decode);
  }

  /** Its bookmark is the state of the last connector that used {@code name} or its producer ids. */
  private static String formatNameBookmarkId(KafkaSession session, String name) {
    return formatNameBookmarkId(session.getTopic().topicId().toString(), name);
  }

  private static String formatNameBookmarkId(String topicId, String name) {
    return topicId + ":" + name;
  }

  private List<PartitionKey> listProducers(KafkaSession session) {
    try {
      return client.listProducers(jobName, sourceName, "").stream()
          .flatMap(producer -> PartitionKey.parseKey(producer.id()).stream())
          .filter(key -> key.isOfTopic(session.getTopic()))
          .toList();
    } catch (RequestException e) {
      if (!e.getCode().equals(RequestException.FORBIDDEN)) {
        throw e;
      }
      if (!listPositions(session.getState()).isEmpty()) {
        // The name is not new, so only its topic has been replaced.
        return List.of();
      }
      throw new ConnectorException(
          ("the restored job may have records of this topic, and the token may not list its producers;"
                  + " add --continue-from with the --name that sent them, or with \"%s\" if none did")
              .formatted(connectorName),
          e,
          ConnectorException.Kind.PERMANENT);
    }
  }

  /** Earlier releases saved only the positions of partitions. */
  private TopicState inferTopicState(List<PartitionKey> keys) {
    return createTopicState(
        keys.get(0).name(),
        keys.stream().mapToInt(PartitionKey::partition).max().orElseThrow() + 1);
  }

  private TopicState createTopicState(String producerName, int initialPartitionCount) {
    return new TopicState(connectorName, producerName, initialPartitionCount, jobIds);
  }

  private Optional<TopicState> findTopicState(KafkaSession session) {
    return session
        .findState(formatTopicKey(connectorName, session.getTopic()))
        .map(TopicState::decode);
  }

  private boolean isOfThisJob(TopicState state) {
    return state.jobIds().get(0).equals(jobIds.get(0));
  }

  private boolean isRelated(SavedPosition saved, Map<String, String> state) {
    ResumeToken token = saved.token();
    String topicState = state.get(saved.key().formatTopicKey());
    // The oldest tokens name no cluster.
    String idSuffix = "/" + token.jobId();
    return jobIds.stream()
            .anyMatch(
                id ->
                    token.clusterId() == 0
                        ? id.endsWith(idSuffix)
                        : id.equals(token.clusterId() + idSuffix))
        || (topicState != null
            && !Collections.disjoint(jobIds, TopicState.decode(topicState).jobIds())
            // Otherwise the job may have the same records under another name's producer ids.
            && findTopicBookmark(saved.key().topicId()).isEmpty())
        || client.findBookmark(jobName, sourceName, token.producerId()).isPresent();
  }

  private boolean isIncomplete(KafkaSession session, SavedPosition saved) {
    try {
      client
          .openProducer(jobName, sourceName, ProducerOptions.DEFAULT.withResumeToken(saved.token()))
          .abort();
    } catch (RequestException e) {
      return switch (e.getCode()) {
        case ProducerErrors.POSITION_AHEAD -> true;
        // It was retired before the cut, so it sent nothing later.
        case ProducerErrors.RETIRED -> false;
        default -> throw e;
      };
    }
    return new ReplayTarget(session, saved.key().formatTopicKey() + "/" + saved.key().partition())
        .isPending();
  }

  private static List<SavedPosition> listPositions(
      Map<String, String> state, TopicDescription topic) {
    return listPositions(state).stream().filter(saved -> saved.key().isOfTopic(topic)).toList();
  }

  private static List<SavedPosition> listPositions(Map<String, String> state) {
    return state.entrySet().stream()
        .flatMap(
            entry ->
                PartitionKey.parseKey(entry.getKey())
                    .map(
                        key ->
                            new SavedPosition(key, SourcePosition.decode(entry.getValue()).token()))
                    .stream())
        .toList();
  }
}
