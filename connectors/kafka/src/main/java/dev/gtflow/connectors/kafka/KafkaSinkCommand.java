package dev.gtflow.connectors.kafka;

import com.fasterxml.jackson.core.JsonParser;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Utf8;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.RecordJsonWriter;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.connectors.common.RecordJson;
import dev.gtflow.connectors.common.SinkCommand;
import dev.gtflow.connectors.common.SinkPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Copies a sink to a Kafka topic. */
@Command(
    name = "kafka-sink",
    description =
        "Copies a sink's records to a Kafka topic as JSON, exactly once for read_committed consumers.")
final class KafkaSinkCommand extends SinkCommand {
  static final String CURSOR_KEY = "cursor";

  // A new process cannot detect a truncated state topic, and would repeat records.
  private final KafkaInstance instance =
      new KafkaInstance(Map.of(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false"));

  /** The last position that this process knows to be committed. Kafka may lose it. */
  private @Nullable String committedPosition;

  private @Nullable UnconfirmedCommit unconfirmedCommit;

  /**
   * A transaction whose outcome is unknown, with the last record that it wrote to {@code target}.
   */
  private record UnconfirmedCommit(
      String position, String target, Optional<RecordMetadata> record) {}

  @CommandLine.Mixin private KafkaOptions kafka;

  @Option(
      names = "--key-field",
      paramLabel = "FIELD",
      description =
          "The record field that becomes the Kafka key. Records without a key go to partition 0.")
  private @Nullable String keyField;

  @Option(
      names = "--spread-unkeyed",
      description =
          "Writes records without a key to one Kafka partition for each initial sink partition. A merge of two of those breaks their keys' order.")
  private boolean spreadsUnkeyedRecords;

  @Override
  protected void copyRecords(GtflowClient client) throws IOException {
    instance.runSession(
        kafka,
        connectorName,
        (topic, state) -> {
          if (SourceHistory.hasPositions(state) && !state.containsKey(CURSOR_KEY)) {
            throw new ConnectorException(
                "\"" + connectorName + "\" is a kafka-source; choose a new --name");
          }
          checkStart(client, findPosition(state), formatTarget(topic));
        },
        session -> writeTopic(client, session));
  }

  private static Optional<SinkPosition> findPosition(Map<String, String> state) {
    return Optional.ofNullable(state.get(CURSOR_KEY)).map(SinkPosition::decode);
  }

  private static String formatTarget(TopicDescription topic) {
    return topic.name() + ":" + topic.topicId();
  }

  private void writeTopic(GtflowClient client, KafkaSession session) throws IOException {
    String target = formatTarget(session.getTopic());
    WrittenRecords written = new WrittenRecords(kafka, session);
    restoreLostPosition(session, written);
    written.requireNoLoss(target, previousTarget);
    copyTransactions(
        client,
        findPosition(session.getState()).map(saved -> checkPosition(saved, target)),
        () -> session.commitHeartbeatIfDue(CURSOR_KEY),
        (batches, cursor) -> {
          List<ProducerRecord<String, byte[]>> records =
              batches.stream().flatMap(batch -> convertBatch(batch, session.getTopic())).toList();
          String position = new SinkPosition(cursor, target).encode();
          return () -> {
            session.commitRecords(
                records,
                metadata -> {
                  Map<String, String> entries = written.createEntries(metadata);
                  entries.put(CURSOR_KEY, position);
                  Optional<RecordMetadata> lastRecord =
                      metadata.stream()
                          .filter(RecordMetadata::hasOffset)
                          .reduce((earlier, later) -> later);
                  unconfirmedCommit = new UnconfirmedCommit(position, target, lastRecord);
                  return entries;
                });
            committedPosition = position;
            unconfirmedCommit = null;
          };
        });
  }

  /** No other instance has written since the previous session, so its position is the latest. */
  private void restoreLostPosition(KafkaSession session, WrittenRecords written)
      throws IOException {
    String savedPosition = session.findState(CURSOR_KEY).orElse(null);
    UnconfirmedCommit commit = unconfirmedCommit;
    if (commit != null
        && (commit.position().equals(savedPosition)
            || (commit.target().equals(formatTarget(session.getTopic()))
                && commit.record().isPresent()
                && written.isCommitted(commit.record().get())))) {
      committedPosition = commit.position();
    }
    unconfirmedCommit = null;
    if (committedPosition == null) {
      committedPosition = savedPosition;
    } else {
      session.commitState(Map.of(CURSOR_KEY, committedPosition));
    }
  }

  private Stream<ProducerRecord<String, byte[]>> convertBatch(
      SinkBatch batch, TopicDescription topic) {
    int unkeyedPartition =
        spreadsUnkeyedRecords ? batch.initialPartition() % topic.partitions().size() : 0;
    return batch.toJson().stream()
        .map(
            json -> {
              String key = extractKey(json, batch.schema(), keyField);
              // Kafka would spread records without a key over partitions, and lose their order.
              Integer partition = key == null ? unkeyedPartition : null;
              return new ProducerRecord<>(
                  topic.name(), partition, key, json.getBytes(StandardCharsets.UTF_8));
            });
  }

  /** Returns null if there is no {@code keyField}, or if it is an empty Optional. */
  static @Nullable String extractKey(String json, Schema schema, @Nullable String keyField) {
    if (keyField == null) {
      return null;
    }
    try (JsonParser parser = RecordJson.createParser(RecordJsonWriter.unescapeInvalidBytes(json))) {
      parser.nextToken();
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        if (parser.nextToken().isScalarValue() && field.equals(keyField)) {
          return escapeInvalidBytes(parser.getValueAsString());
        }
        parser.skipChildren();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw new ConnectorException(
        "--key-field \"" + keyField + "\" is not a scalar field of " + schema.describeStructure());
  }

  /** Kafka's serializer would write "?" for each byte of invalid UTF-8, and so merge keys. */
  private static @Nullable String escapeInvalidBytes(@Nullable String key) {
    return key == null || Utf8.findUnpairedSurrogate(key, 0) < 0
        ? key
        : key.codePoints()
            .mapToObj(
                code ->
                    Character.getType(code) == Character.SURROGATE
                        ? "\\u%04X".formatted(code)
                        : Character.toString(code))
            .collect(Collectors.joining());
  }
}
