package dev.gtflow.connectors.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkReader;
import dev.gtflow.connectors.ChildProcess;
import dev.gtflow.connectors.JobJars;
import dev.gtflow.connectors.WordCountCluster;
import dev.gtflow.testsupport.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkServiceException;

/** Runs the commands as processes, against a real cluster. */
class IcebergConnectorTest {
  private static final String FLEET_JAR = "examples/fleet/target/fleet.jar";
  private static final String INVOICING_JAR = "examples/invoicing/target/invoicing.jar";
  private static final long FIRST_DAY_MILLIS = Instant.parse("2027-01-04T00:00:00Z").toEpochMilli();
  private static final int TRUCK_COUNT = 50;

  @TempDir static Path directory;
  private static WordCountCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new WordCountCluster(directory);
    cluster.startNodes();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void archivesAndReplaysThroughKillsOnADirectory() throws Exception {
    checkArchive(
        "local", Map.of("type", "hadoop", "warehouse", directory.resolve("local").toString()));
  }

  @Test
  void archivesAndReplaysThroughKillsOnS3() throws Exception {
    assumeTrue(S3Server.isInstalled(), "SeaweedFS (weed) is not on the path");
    int basePort = ClusterLayout.withFreePorts(S3Server.PORT_PAIR_COUNT, 1).basePort();
    try (S3Server server = new S3Server(Files.createDirectory(directory.resolve("s3")), basePort)) {
      Map<String, String> environment = server.getEnvironment();
      Map<String, String> properties =
          new HashMap<>(
              Map.of(
                  "warehouse", "s3://archive/warehouse",
                  "s3.endpoint", environment.get("AWS_ENDPOINT_URL"),
                  "s3.access-key-id", environment.get("AWS_ACCESS_KEY_ID"),
                  "s3.secret-access-key", environment.get("AWS_SECRET_ACCESS_KEY"),
                  "s3.path-style-access", "true",
                  "s3.region", "us-east-1",
                  "client.region", "us-east-1",
                  "http-client.type", "urlconnection"));
      createBucket(properties);
      try (TestTable table = new TestTable(properties)) {
        TableCommitTest.checkFencing(table);
      }
      checkArchive("remote", properties);
    }
  }

  /** The recipe of docs/guides/iceberg.md. */
  @Test
  void recomputesAWeekWithACorrectedTariff() throws Exception {
    String options =
        writeCatalog("invoicing", Map.of("warehouse", directory.resolve("invoicing").toString()))
            + " --table=fleet.positions";
    cluster.deployJar(INVOICING_JAR, "--name=invoicing", "--param=archive=true");
    // Each truck drives 100 km a day, and its gateway uploads two days in reverse order.
    List<String> positions = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      for (String gateway : List.of("north", "south")) {
        int day = index ^ 1;
        positions.add(
            "{\"gateway\":\"%s\",\"truck\":\"%1$s-1\",\"customer\":\"%1$s-customer\",\"zone\":\"DE\",\"time\":\"2027-01-%02dT12:00:00Z\",\"odometerKm\":%d.0}"
                .formatted(gateway, day + 1, day * 100));
      }
    }
    sendLines("invoicing", "telemetry", positions);
    startConnector(
            "iceberg-sink invoicing positions --name=positions --partition-by=day(time) --key-field=truck --until-end "
                + options)
        .awaitExit(0);

    checkCorrection("correction", "gateways=north,south,west", "--producers=west " + options);
    checkCorrection("binary-correction", "telemetryPartitions=3", options);
  }

  private static void checkCorrection(String jobName, String parameter, String options)
      throws Exception {
    cluster.deployJar(INVOICING_JAR, "--name=" + jobName, "--param=" + parameter);
    sendLines(
        jobName,
        "tariffs",
        List.of(
            "{\"publisher\":\"pricing\",\"zone\":\"DE\",\"validFrom\":\"2027-01-01T00:00:00Z\",\"pricePerKm\":0}",
            "{\"publisher\":\"pricing\",\"zone\":\"DE\",\"validFrom\":\"2027-01-11T00:00:00Z\",\"pricePerKm\":0.32}",
            "{\"publisher\":\"pricing\",\"completeBefore\":\"infinity\"}"));
    sendLines(jobName, "fuel", List.of("{\"issuer\":\"cards\",\"completeBefore\":\"infinity\"}"));
    String replay =
        "iceberg-source "
            + jobName
            + " telemetry --name=week "
            + options
            + " --between time 2027-01-10 2027-01-18";
    startConnector(replay).awaitExit(0);
    // The mark at the end of the week does not close the month.
    assertThat(readSink(jobName, "invoices")).isEmpty();
    startConnector(replay + " --last-mark=infinity").awaitExit(0);

    assertThat(readSink(jobName, "invoices"))
        .containsExactlyInAnyOrder(
            "{\"customer\":\"north-customer\",\"month\":\"2027-01-01\",\"amount\":224.00,\"unpricedKm\":0,\"unverifiedFuel\":0}",
            "{\"customer\":\"south-customer\",\"month\":\"2027-01-01\",\"amount\":224.00,\"unpricedKm\":0,\"unverifiedFuel\":0}");
    assertThat(readSink(jobName, "telemetry-late")).isEmpty();
    assertThat(startConnector(replay.replace("01-18", "01-19")).awaitExit(1))
        .contains("another table or range");
  }

  @Test
  void followsAnUpgradeAndReplaysIntoAKeyedSource() throws Exception {
    String options =
        writeCatalog(
                "payments",
                Map.of(
                    "type",
                    "jdbc",
                    "uri",
                    "jdbc:sqlite:" + directory.resolve("catalog.db"),
                    "warehouse",
                    directory.resolve("payments").toString()))
            + " --table=bank.payments";
    String jar = JobJars.writeJar(directory.resolve("payments.jar"), PaymentJob.class).toString();
    cluster.deployJar(jar, "--name=bank", "--partitions=3");
    String sink = "iceberg-sink bank copies --name=copies --commit-seconds=0 --trim " + options;
    ChildProcess running = startConnector(sink);
    sendPayments(0, 20);
    running.waitUntil(() -> readSink("bank", "copies").isEmpty());
    cluster.executeCommand(
        "job",
        "upgrade",
        jar,
        "--name=bank",
        "--param=hasCurrency=true",
        "--rename=Payment.accountId=payer",
        "--default=Transfer.currency=EUR");
    sendPayments(20, 40);
    running.waitUntil(() -> readSink("bank", "copies").isEmpty());
    // A refused start leaves the running instance alone.
    assertThat(startConnector(sink + " --partition-by=day(number)").awaitExit(1))
        .contains("was created without it");
    sendPayments(40, 60);
    running.waitUntil(() -> readSink("bank", "copies").isEmpty());

    startConnector("iceberg-source bank transfers --name=all " + options).awaitExit(0);

    // The same key from another producer must reach the partition that has the replayed records.
    try (GtflowClient client = cluster.connectClient();
        Producer producer = client.openProducer("bank", "transfers", ProducerOptions.DEFAULT)) {
      for (int number = 60; number < 80; number++) {
        String account = "a" + number % 10;
        producer.sendKeyed(
            Codecs.STRING,
            account,
            Codecs.ofRecord(PaymentJob.Transfer.class),
            new PaymentJob.Transfer(account, number, "USD"));
      }
    }
    assertThat(groupByFirstField(readSink("bank", "replayed").stream()))
        .isEqualTo(
            groupByFirstField(
                IntStream.range(0, 80)
                    .mapToObj(
                        number ->
                            "{\"payer\":\"a%d\",\"number\":%d,\"currency\":\"%s\"}"
                                .formatted(number % 10, number, number < 20 ? "EUR" : "USD"))));
    running.close();
  }

  private static void sendPayments(int from, int to) throws IOException {
    try (GtflowClient client = cluster.connectClient();
        Producer producer = client.openProducer("bank", "payments", ProducerOptions.DEFAULT)) {
      for (int number = from; number < to; number++) {
        String account = "a" + number % 10;
        producer.sendKeyed(
            Codecs.STRING,
            account,
            Codecs.ofRecord(PaymentJob.Payment.class),
            new PaymentJob.Payment(number, account));
      }
    }
  }

  private static void checkArchive(String job, Map<String, String> properties) throws Exception {
    String options = writeCatalog(job, properties) + " --table=raw.telemetry";
    String sink =
        "iceberg-sink %s archive --name=raw --line-fields=truckId,seq,timeMs --partition-by=day(timeMs) --commit-seconds=0 --trim %s"
            .formatted(job, options);
    cluster.deployJar(FLEET_JAR, "--name=" + job, "--param=archive=true", "--partitions=2");
    List<String> lines = new ArrayList<>();
    try (TestTable tables = new TestTable(properties)) {
      TableIdentifier name = TableIdentifier.of("raw", "telemetry");
      ChildProcess killed = startConnector(sink);
      sendRound(job, lines);
      killed.waitUntil(() -> countRows(tables, name) > 0);
      sendRound(job, lines);
      killed.close();

      ChildProcess superseded = startConnector(sink);
      cluster.restartNode();
      sendRound(job, lines);
      superseded.waitUntil(() -> countRows(tables, name) >= lines.size());
      superseded.sendSignal("STOP");
      cluster.executeCommand("job", "repartition", job, "--partitions=3");
      sendRound(job, lines);
      startConnector(sink + " --until-end").awaitExit(0);
      superseded.sendSignal("CONT");
      assertThat(superseded.awaitExit(1)).contains("has taken over");
      assertThat(countRows(tables, name)).isEqualTo(lines.size());
      assertThat(readSink(job, "archive")).isEmpty();
      Table table = tables.catalog.loadTable(name);
      assertThat(table.sortOrder().fields())
          .map(field -> table.schema().findColumnName(field.sourceId()))
          .containsExactly("truckId", "_position");

      String target = job + "-replay";
      cluster.deployJar(FLEET_JAR, "--name=" + target, "--param=archive=true", "--partitions=2");
      String source =
          "iceberg-source %s telemetry --name=replay %s --between timeMs 2027-01-05 2027-01-07"
              .formatted(target, options);
      ChildProcess interrupted = startConnector(source);
      interrupted.waitUntil(
          () -> !readSink(target, "archive").isEmpty() || !interrupted.process().isAlive());
      interrupted.close();
      startConnector(source).awaitExit(0);
      List<String> expected =
          lines.stream().filter(line -> Set.of(1L, 2L).contains(getDay(line))).toList();
      assertThat(
              groupByFirstField(
                  readSink(target, "archive").stream().map(json -> json.replace("\"", ""))))
          .isEqualTo(groupByFirstField(expected.stream()));

      List<String> rows =
          IndependentReader.readRows(directory, tables.catalog.loadTable(name), "true", properties);
      assertThat(groupByFirstField(rows.stream().map(row -> row.split("\"")[3])))
          .isEqualTo(groupByFirstField(lines.stream()));
    }
  }

  /** Sends lines whose times are in no order, so that only the positions can restore a truck's. */
  private static void sendRound(String job, List<String> allLines) throws IOException {
    Random random = new Random(allLines.size());
    List<String> lines =
        IntStream.range(allLines.size(), allLines.size() + 5000)
            .mapToObj(
                index ->
                    "T%d,%d,%d,41.5,-87.5,%2$d,%2$d,80.0,1,,0"
                        .formatted(
                            random.nextInt(TRUCK_COUNT),
                            index,
                            FIRST_DAY_MILLIS + random.nextLong(Duration.ofDays(4).toMillis())))
            .toList();
    sendLines(job, "telemetry", lines);
    allLines.addAll(lines);
  }

  private static long getDay(String line) {
    return Duration.ofMillis(Long.parseLong(line.split(",")[2]) - FIRST_DAY_MILLIS).toDays();
  }

  private static Map<String, List<String>> groupByFirstField(Stream<String> lines) {
    return lines.collect(Collectors.groupingBy(line -> line.split(",")[0]));
  }

  private static long countRows(TestTable tables, TableIdentifier name) {
    Snapshot snapshot =
        tables.catalog.tableExists(name) ? tables.catalog.loadTable(name).currentSnapshot() : null;
    return snapshot == null ? 0 : Long.parseLong(snapshot.summary().get("total-records"));
  }

  private static void sendLines(String job, String source, List<String> lines) throws IOException {
    try (GtflowClient client = cluster.connectClient();
        Producer producer = client.openProducer(job, source, ProducerOptions.DEFAULT)) {
      lines.forEach(producer::sendLine);
    }
    cluster.executeCommand("flush", job);
  }

  private static List<String> readSink(String job, String sink) throws IOException {
    cluster.executeCommand("flush", job);
    List<String> records = new ArrayList<>();
    try (GtflowClient client = cluster.connectClient();
        SinkReader reader = client.openReader(job, sink, ReaderOptions.TO_END)) {
      while (!reader.isAtEnd()) {
        reader.poll(Duration.ofSeconds(1)).ifPresent(batch -> records.addAll(batch.toJson()));
      }
    }
    return records;
  }

  private static ChildProcess startConnector(String arguments) throws IOException {
    return cluster.startConnector(IcebergMain.class, arguments);
  }

  /** Returns the option that names a new file with the properties. */
  private static String writeCatalog(String name, Map<String, String> properties)
      throws IOException {
    return "--catalog-config="
        + Files.write(
            directory.resolve(name + ".properties"),
            properties.entrySet().stream().map(Object::toString).toList());
  }

  private static void createBucket(Map<String, String> properties) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + ChildProcess.TIMEOUT.toNanos();
    try (S3FileIO store = new S3FileIO()) {
      store.initialize(properties);
      while (true) {
        try {
          store.client().createBucket(request -> request.bucket("archive"));
          return;
        } catch (SdkClientException | SdkServiceException e) {
          assertThat(System.nanoTime()).as(e.toString()).isLessThan(deadlineNanos);
          Thread.sleep(200);
        }
      }
    }
  }
}
