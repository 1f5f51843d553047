package dev.gtflow.bench.load;

import dev.gtflow.bench.check.Violations;
import dev.gtflow.bench.workload.LineSyntax;
import dev.gtflow.client.ClientConfig;
import dev.gtflow.protocol.admin.ClusterStatus.NodeSummary;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Sends lines, keyed by truck, with Kafka's Java client and its default settings. */
final class KafkaSender implements LineSender {
  private static final int COMPACTION_BIT_COUNT = 4096;

  private final KafkaProducer<byte[], byte[]> producer;
  private final String topic;
  private final LineSyntax syntax;
  private final LongConsumer acknowledgmentListener;
  private final Violations violations;
  private long sentCount;

  /** Partitions are acknowledged in any order. Bit 0 stands for the line {@link #baseIndex}. */
  private BitSet acknowledgedLines = new BitSet();

  private long baseIndex;
  private int acknowledgedBitCount;

  /** {@code acknowledgmentListener} receives the count of lines before the first open one. */
  KafkaSender(
      Map<String, Object> settings,
      String topic,
      LineSyntax syntax,
      LongConsumer acknowledgmentListener,
      Violations violations) {
    this.topic = topic;
    this.syntax = syntax;
    this.acknowledgmentListener = acknowledgmentListener;
    this.violations = violations;
    producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    producer.partitionsFor(topic);
  }

  static Map<String, Object> createSettings(JobHandle job, Map<String, String> overrides) {
    List<String> addresses =
        job.fetchStatus().nodes().stream()
            .map(NodeSummary::kafkaAddress)
            .filter(address -> !address.isEmpty())
            .toList();
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("--kafka needs nodes with kafka.enabled=true");
    }
    ClientConfig config = job.getConfig();
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", addresses);
    settings.put(
        "security.protocol", config.tlsAuthority().isPresent() ? "SASL_SSL" : "SASL_PLAINTEXT");
    settings.put("sasl.mechanism", "PLAIN");
    settings.put(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"bench\" password=\"%s\";"
            .formatted(config.token()));
    config
        .tlsAuthority()
        .ifPresent(
            file -> {
              settings.put("ssl.truststore.type", "PEM");
              settings.put("ssl.truststore.location", file.toString());
            });
    settings.putAll(overrides);
    return settings;
  }

  @Override
  public void sendLine(byte[] bytes, int offset, int length) {
    long index = sentCount++;
    producer.send(
        new ProducerRecord<>(
            topic,
            syntax.copyKey(bytes, offset, length),
            Arrays.copyOfRange(bytes, offset, offset + length)),
        (unused, failure) -> recordResult(index, failure));
  }

  @Override
  public void close() {
    producer.close();
  }

  /** Runs on the client's thread, except after a failure. */
  private void recordResult(long index, @Nullable Exception failure) {
    if (failure != null) {
      violations.add("a Kafka producer reports " + failure);
      return;
    }
    acknowledgedLines.set((int) (index - baseIndex));
    if (index == baseIndex + acknowledgedBitCount) {
      acknowledgedBitCount = acknowledgedLines.nextClearBit(acknowledgedBitCount);
      acknowledgmentListener.accept(baseIndex + acknowledgedBitCount);
      if (acknowledgedBitCount >= COMPACTION_BIT_COUNT) {
        acknowledgedLines = acknowledgedLines.get(acknowledgedBitCount, acknowledgedLines.length());
        baseIndex += acknowledgedBitCount;
        acknowledgedBitCount = 0;
      }
    }
  }
}
