package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gtflow.bench.measure.NodeMetrics;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.client.ClientConfig;
import dev.gtflow.protocol.net.Peer;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What real Kafka clients report when the installed product, with a small heap, refuses them. */
class KafkaRefusalTest {
  private static final String TOPIC = "copy.lines";

  private static InstalledProduct product;
  private static KafkaClients clients;
  private static String httpUrl;
  private static String kafkaAddress;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    product = new InstalledProduct(directory);
    product.runCommand(
        "cluster start --nodes 1 --data-dir data --set kafka.enabled=true --set tls=true"
            + " --set jvm.options=-Xmx384m --base-port "
            + ClusterLayout.withFreePorts(1, 1).basePort());
    Files.write(product.resolvePath("count.jar"), JobJars.buildJar(CountingJob.class).toArray());
    product.runCommand("deploy count.jar --name copy --partitions 1 --param copy=true");
    ClientConfig config = ClientConfig.load(product.resolvePath("data/client.properties"));
    JsonNode node = new ObjectMapper().readTree(product.runCommand("status --json")).at("/nodes/0");
    httpUrl = node.get("httpUrl").asText();
    kafkaAddress = node.get("kafkaAddress").asText();
    clients =
        new KafkaClients(
            kafkaAddress, config.token(), config.tlsAuthority().orElseThrow(), directory);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    product.runCommand("cluster stop --data-dir data");
  }

  @Test
  void statusPrintsTheKafkaAddress() throws Exception {
    assertThat(product.runCommand("status")).contains("KAFKA", kafkaAddress);
  }

  @Test
  void javaProducerGetsEachCause() throws Exception {
    assertThatThrownBy(() -> sendRecord(clients, Map.of("enable.idempotence", false), "a"))
        .hasCauseInstanceOf(InvalidRecordException.class)
        .hasMessageContaining("enable.idempotence=true");
    assertThatThrownBy(() -> sendRecord(clients.withToken("wrong"), Map.of(), "a"))
        .hasCauseInstanceOf(SaslAuthenticationException.class);
    String token = product.runCommand("token create other --produce other/lines").strip();
    assertThatThrownBy(() -> sendRecord(clients.withToken(token), Map.of(), "a"))
        .hasCauseInstanceOf(TopicAuthorizationException.class);
    try (var producer = clients.createJavaProducer(Map.of("transactional.id", "t"))) {
      assertThatThrownBy(producer::initTransactions)
          .isInstanceOf(TransactionalIdAuthorizationException.class);
    }
  }

  @Test
  void javaProducerContinuesInANewEpochAfterARefusal() throws Exception {
    try (KafkaProducer<String, String> producer = clients.createJavaProducer(Map.of())) {
      producer.send(new ProducerRecord<>(TOPIC, 0, "epoch", "epoch,1")).get();
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>(TOPIC, 0, null, "epoch,2")).get())
          .hasMessageContaining("needs a Kafka key");
      producer.send(new ProducerRecord<>(TOPIC, 0, "epoch", "epoch,3")).get();
    }

    assertThat(
            product.runCommand("read copy copies").lines().filter(line -> line.contains("epoch")))
        .containsExactly("\"epoch,1\"", "\"epoch,3\"");
  }

  @Test
  void javaConsumerFails() {
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            clients.createJavaSettings(Map.of("group.id", "g")),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.subscribe(List.of(TOPIC));
      assertThatThrownBy(() -> consumer.poll(Duration.ofMinutes(2)))
          .isInstanceOf(GroupAuthorizationException.class);
    }
  }

  @Test
  void kcatFailsWithoutIdempotenceAndAsAConsumer() throws Exception {
    assumeTrue(KafkaClients.hasKcat(), "kcat is not installed; see .ci/run");
    String file = Files.writeString(product.resolvePath("line"), "a:a,1\n").toString();

    for (List<String> command :
        List.of(
            clients.createKcatCommand("-P", "-K:", "-t", TOPIC, "-l", file),
            clients.createKcatCommand("-C", "-t", TOPIC))) {
      InstalledProduct.Result result = product.runProcess(command);
      assertThat(result.exitCode()).as(result.errors()).isEqualTo(1);
      assertThat(result.errors()).containsAnyOf("validate record", "authorization failed");
    }
  }

  @Test
  void closesTheConnectionAfterAnOversizedOrMalformedRequest() throws Exception {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null);
    try (InputStream file = Files.newInputStream(clients.certificate())) {
      authorities.setCertificateEntry(
          "cluster", CertificateFactory.getInstance("X.509").generateCertificate(file));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(authorities);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    Peer address = Peer.parse(clients.brokers());

    long refusalCount = countRefusals(tls);

    // The last is a metadata request without authentication.
    for (String request :
        List.of("7fffffff", "ffffffff", "00000003000102", "0000000e0003000100000001ffff00000000")) {
      try (Socket socket = tls.getSocketFactory().createSocket(address.host(), address.port())) {
        socket.getOutputStream().write(HexFormat.of().parseHex(request));
        assertThat(socket.getInputStream().read()).as(request).isEqualTo(-1);
      }
    }
    // A timeout closes connections too, but counts as no refusal.
    assertThat(countRefusals(tls)).isEqualTo(refusalCount + 4);
    sendRecord(clients, Map.of(), "valid");
  }

  @SlowTest
  @Test
  void holdsProducersWhoseExpandedBatchesExceedTheHeapWhileTheJobIsStopped() throws Exception {
    int producerCount = 30;
    int recordCount = 30;
    product.runCommand("deploy count.jar --name large --partitions 1");
    product.runCommand("job stop large");
    String padding = "x".repeat(900_000);
    List<KafkaClients.Sender> senders = new ArrayList<>();
    try {
      for (int index = 0; index < producerCount; index++) {
        senders.add(clients.startJava("large.lines", "zstd"));
        for (int record = 0; record < recordCount; record++) {
          senders.get(index).sendRecord("k" + record, "k" + record + "," + padding);
        }
      }
      TimeUnit.SECONDS.sleep(10);
      sendRecord(clients, Map.of(), "other-job");
      product.runCommand("job resume large");
      for (KafkaClients.Sender sender : senders) {
        sender.finishSending();
      }
    } finally {
      senders.forEach(KafkaClients.Sender::close);
    }

    assertThat(product.runCommand("read large counts")).hasLineCount(producerCount * recordCount);
  }

  private static long countRefusals(SSLContext tls) throws Exception {
    return (long)
        NodeMetrics.fetchMetrics(
                httpUrl,
                clients.token(),
                connection ->
                    ((HttpsURLConnection) connection).setSSLSocketFactory(tls.getSocketFactory()))
            .sumSamples("gtflow_kafka_refusals_total");
  }

  private static void sendRecord(KafkaClients sender, Map<String, ?> settings, String key)
      throws Exception {
    try (KafkaProducer<String, String> producer = sender.createJavaProducer(settings)) {
      producer.send(new ProducerRecord<>(TOPIC, key, key + ",1")).get();
    }
  }
}
