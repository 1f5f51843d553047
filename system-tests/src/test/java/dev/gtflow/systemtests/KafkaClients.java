package dev.gtflow.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Starts unchanged Kafka clients, with only the settings that reach a cluster with TLS. {@code
 * .ci/run} installs those that are not on the class path.
 */
record KafkaClients(String brokers, String token, Path certificate, Path logDirectory) {
  private static final int TIMEOUT_SECONDS = 180;
  private static final String PYTHON =
      System.getenv().getOrDefault("GTFLOW_KAFKA_PYTHON", "/usr/bin/python3");
  private static final Path SCRIPTS = Path.of("src/test/resources/kafka");

  /** One running producer. */
  interface Sender extends AutoCloseable {
    void sendRecord(String key, String value) throws IOException;

    /** Requires an acknowledgment of every record. */
    void finishSending() throws Exception;

    @Override
    void close();
  }

  static boolean hasKcat() {
    return succeeds("kcat", "-V");
  }

  static boolean hasPython() {
    return succeeds(PYTHON, "-c", "import confluent_kafka");
  }

  static boolean hasKafkajs() {
    return succeeds("node", "-e", "require('kafkajs')");
  }

  KafkaClients withToken(String otherToken) {
    return new KafkaClients(brokers, otherToken, certificate, logDirectory);
  }

  Map<String, Object> createJavaSettings(Map<String, ?> overrides) {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", brokers);
    settings.put("security.protocol", "SASL_SSL");
    settings.put("sasl.mechanism", "PLAIN");
    settings.put(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"any\" password=\"%s\";"
            .formatted(token));
    settings.put("ssl.truststore.type", "PEM");
    settings.put("ssl.truststore.location", certificate.toString());
    settings.putAll(overrides);
    return settings;
  }

  KafkaProducer<String, String> createJavaProducer(Map<String, ?> overrides) {
    return new KafkaProducer<>(
        createJavaSettings(overrides), new StringSerializer(), new StringSerializer());
  }

  Sender startJava(String topic, String compression) {
    KafkaProducer<String, String> producer =
        createJavaProducer(Map.of("compression.type", compression));
    List<Future<?>> results = new ArrayList<>();
    return new Sender() {
      @Override
      public void sendRecord(String key, String value) {
        results.add(producer.send(new ProducerRecord<>(topic, key, value)));
      }

      @Override
      public void finishSending() throws Exception {
        for (Future<?> result : results) {
          result.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
      }

      @Override
      public void close() {
        producer.close(Duration.ZERO);
      }
    };
  }

  /** Without {@code -E}, kcat exits once it has lost its connections to all brokers. */
  Sender startKcat(String topic, String compression) throws IOException {
    return startProcess(
        createKcatCommand(
            "-P", "-E", "-K:", "-t", topic, "-z", compression, "-Xenable.idempotence=true"));
  }

  List<String> createKcatCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of("kcat"));
    listLibrdkafkaSettings().forEach(setting -> command.add("-X" + setting));
    command.addAll(List.of(arguments));
    return command;
  }

  Sender startPython(String topic, String compression) throws IOException {
    List<String> command =
        new ArrayList<>(List.of(PYTHON, SCRIPTS.resolve("produce.py").toString(), topic));
    command.addAll(listLibrdkafkaSettings());
    command.addAll(List.of("enable.idempotence=true", "compression.type=" + compression));
    return startProcess(command);
  }

  Sender startKafkajs(String topic, String clientId) throws IOException {
    String script = SCRIPTS.resolve("produce.js").toString();
    return startProcess(
        List.of("node", script, topic, clientId, brokers, token, certificate.toString()));
  }

  private List<String> listLibrdkafkaSettings() {
    return List.of(
        "bootstrap.servers=" + brokers,
        "security.protocol=SASL_SSL",
        "sasl.mechanisms=PLAIN",
        "sasl.username=any",
        "sasl.password=" + token,
        "ssl.ca.location=" + certificate);
  }

  private Sender startProcess(List<String> command) throws IOException {
    Path log = Files.createTempFile(logDirectory, "client", ".log");
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    Writer input = process.outputWriter(UTF_8);
    return new Sender() {
      @Override
      public void sendRecord(String key, String value) throws IOException {
        try {
          input.append(key + ":" + value + "\n").flush();
        } catch (IOException e) {
          throw new IOException(command.get(0) + " has ended: " + Files.readString(log), e);
        }
      }

      @Override
      public void finishSending() throws Exception {
        input.close();
        boolean hasSucceeded =
            process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS) && process.exitValue() == 0;
        assertThat(hasSucceeded).as("%s: %s", command.get(0), Files.readString(log)).isTrue();
      }

      @Override
      public void close() {
        process.destroyForcibly();
      }
    };
  }

  private static boolean succeeds(String... command) {
    try {
      ProcessBuilder.Redirect discard = ProcessBuilder.Redirect.DISCARD;
      Process process =
          new ProcessBuilder(command).redirectOutput(discard).redirectError(discard).start();
      return process.onExit().join().exitValue() == 0;
    } catch (IOException e) {
      return false;
    }
  }
}
