package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.client.producer.ProducerIds;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.ingest.ProducerSummary;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.source.SourceSettings;
import dev.gtflow.server.relay.NumberedRecords;
import dev.gtflow.server.relay.RelayClient;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Continues from disks of format level 3, at which each partition counted a producer's records.
 * {@link #writeFixture} wrote them with the classes of revision 9acb93c8.
 */
class CountedPositionTest {
  private static final Path FIXTURE =
      Path.of("src/test/resources/stored-formats/counted-positions.zip");
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final ProducerOptions GATEWAY = ProducerOptions.DEFAULT.withProducerId("gateway");
  private static final Key<Text> KEY = Key.ofText("key");

  private final Simulator simulator = new Simulator(1);
  private final Properties clients = new Properties();
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulator, createShape(), (jar, parameters) -> Jobs.build(this::defineJob, parameters));
  private String failingLine = "";

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 2", "false, 0", "false, 7"})
  void killedProducerContinuesExactly(boolean hasToken, int partitionCount) throws IOException {
    loadFixture(partitionCount);
    assertThat(readLines("gateway")).as("both instances left gaps").hasSizeBetween(201, 299);
    ProducerOptions resumed =
        GATEWAY.withResumeToken(ResumeToken.decode(clients.getProperty("token")));

    AsyncProducer first = sendLines(hasToken ? resumed : GATEWAY, hasToken ? 100 : 0, 400);
    repartitionJob(3);
    // Each way to start must compute the checksums that the other has stored.
    sendLines(hasToken ? GATEWAY : resumed, hasToken ? 0 : 100, 500);
    sendLines(
        GATEWAY.withResumeToken(ResumeToken.decode(first.getResumeToken().encode())), 400, 600);

    verifyLines("gateway", 600);
    RouteWatcher routes = watchRoutes();
    assertThat(
            simulator.await(
                new ProducerIds(routes, routes.getSource("in")).listProducers("gateway"), TIMEOUT))
        .extracting(ProducerSummary::recordCount)
        .containsExactly(600L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void archivedIdContinuesAndRefusesDifferentInput(int partitionCount) throws IOException {
    loadFixture(partitionCount);
    ProducerOptions options = ProducerOptions.DEFAULT.withProducerId("archived");
    AsyncProducer different = openProducer(cluster.startClient(Permission.PRODUCE), options);
    different.append(encodeLines("changed", 0, 60));
    assertThatThrownBy(() -> simulator.await(different.flush(), TIMEOUT))
        .hasMessageContaining("differs from");

    sendLines(options, 0, 60);

    verifyLines("archived", 60);
    assertThat(readLines("changed")).isEmpty();
  }

  /** The relay had found the missing records of "resolved", and not yet those of "open". */
  @ParameterizedTest
  @CsvSource({"resolved, 0", "resolved, 2", "open, 0", "open, 7"})
  void interruptedHttpRequestAddsExactlyTheRest(String producerId, int partitionCount)
      throws IOException {
    loadFixture(partitionCount);
    assertThat(readLines(producerId)).hasSizeBetween(101, 199);
    assertThat(simulator.await(postLines(producerId, 200, 210), TIMEOUT)).isEqualTo(100);

    simulator.await(postLines(producerId, 100, 150), TIMEOUT);
    restartServers();
    assertThat(simulator.await(postLines(producerId, 150, 250), TIMEOUT)).isEqualTo(250);

    verifyLines(producerId, 250);
  }

  @Test
  void readersOfSinglePartitionsFollowTheirKeysFromTheirCursors() throws IOException {
    loadFixture(0);
    List<String> before = readLines("gateway");
    repartitionJob(10);
    sendLines(GATEWAY, 0, 400);

    List<String> after = new ArrayList<>();
    for (int number = 0; number < 5; number++) {
      Cursor cursor = Cursor.decode(clients.getProperty("cursor." + number));
      after.addAll(
          readLines(
              "gateway",
              openReader(ReaderOptions.TO_END.withPartitions(Set.of(number)).withCursor(cursor))));
    }

    assertThat(Stream.concat(before.stream(), after.stream()))
        .containsExactlyInAnyOrderElementsOf(createLines("gateway", 0, 400));
  }

  @Test
  @EnabledIfSystemProperty(named = "gtflow.newCountedFixture", matches = "true")
  void writeFixture() throws IOException {
    simulator.await(cluster.waitUntilServersConnected(), TIMEOUT);
    simulator.await(
        cluster
            .startAdminClient()
            .deployJob(
                "job",
                Bytes.encodeUtf8("jar"),
                new DeployOptions(Map.of(), Optional.of(3), Map.of(), true, Map.of())),
        TIMEOUT);
    for (int index = 0; index < 12; index++) {
      AsyncProducer producer =
          sendLines(
              ProducerOptions.DEFAULT.withProducerId(index == 0 ? "archived" : "other" + index),
              0,
              30);
      producer.close();
      simulator.await(producer.whenClosed(), TIMEOUT);
    }
    ResumeToken token = sendLines(GATEWAY, 0, 100).getResumeToken();
    clients.setProperty("token", token.encode());
    killWhileSending(token, 200);
    repartitionJob(5);
    killWhileSending(token, 300);
    for (int number = 0; number < 5; number++) {
      AsyncReader reader = openReader(ReaderOptions.TO_END.withPartitions(Set.of(number)));
      readLines("gateway", reader);
      clients.setProperty("cursor." + number, reader.getCursor().encode());
    }
    interruptRequest("resolved");
    restartServers();
    interruptRequest("open");
    try (FileSystem fixture = FileSystems.newFileSystem(FIXTURE, Map.of("create", true));
        var clientFile = Files.newOutputStream(fixture.getPath("clients.properties"))) {
      clients.store(clientFile, null);
      for (SimulatedNode server : cluster.getServers()) {
        StoredFormatTest.writeDisk(server.getDisk().copy(), fixture.getPath(server.getId()));
      }
    }
  }

  private void killWhileSending(ResumeToken token, int end) {
    SimulatedProcess client = cluster.startClient(Permission.PRODUCE);
    AsyncProducer producer = openProducer(client, GATEWAY.withResumeToken(token));
    simulator.getNetwork().blockLink(client.getAddress(), cluster.getServers().get(0).getAddress());
    producer.append(encodeLines("gateway", 100, end));
    simulator.runFor(Duration.ofSeconds(1));
    client.kill();
  }

  /** Suspends one partition in the middle of a request, and cuts the power. */
  private void interruptRequest(String producerId) {
    simulator.await(postLines(producerId, 0, 100), TIMEOUT);
    failingLine = createLines(producerId, 130, 131).get(0);
    Futures.reportFailure(postLines(producerId, 100, 200));
    simulator.runFor(Duration.ofSeconds(1));
    cluster.getServers().forEach(server -> server.getProcess().losePower());
    failingLine = "";
  }

  private void loadFixture(int partitionCount) throws IOException {
    try (FileSystem fixture = FileSystems.newFileSystem(FIXTURE);
        var clientFile = Files.newInputStream(fixture.getPath("clients.properties"))) {
      clients.load(clientFile);
      for (SimulatedNode server : cluster.getServers()) {
        server.replaceDisk(StoredFormatTest.readDisk(simulator, fixture.getPath(server.getId())));
      }
    }
    restartServers();
    if (partitionCount > 0) {
      repartitionJob(partitionCount);
    }
  }

  private void restartServers() {
    cluster.getServers().forEach(SimulatedNode::restartProcess);
    simulator.await(cluster.waitUntilServersConnected(), TIMEOUT);
    simulator.await(cluster.startAdminClient().changeJob("job", ChangeJob.Action.RESUME), TIMEOUT);
    simulator.runFor(Duration.ofSeconds(5));
  }

  private void repartitionJob(int partitionCount) {
    simulator.await(
        cluster.startAdminClient().repartitionJob("job", Optional.of(partitionCount), Map.of()),
        TIMEOUT);
  }

  private AsyncProducer openProducer(SimulatedProcess client, ProducerOptions options) {
    AsyncProducer producer = new AsyncProducer(cluster.connect(client), "job", "in", options);
    simulator.await(producer.whenOpen(), TIMEOUT);
    return producer;
  }

  private AsyncProducer sendLines(ProducerOptions options, int start, int end) {
    AsyncProducer producer = openProducer(cluster.startClient(Permission.PRODUCE), options);
    for (int index = start; index < end; index += 10) {
      producer.append(encodeLines(options.producerId().orElseThrow(), index, index + 10));
    }
    simulator.await(producer.flush(), TIMEOUT);
    return producer;
  }

  private CompletableFuture<Long> postLines(String producerId, int start, int end) {
    WireWriter records = new WireWriter();
    encodeLines(producerId, start, end).forEach(records::writeBytes);
    ClusterConnection connection = cluster.getServers().get(0).getNode().getConnection();
    return CompletableFuture.supplyAsync(() -> connection.watchRoutes("job"), connection.getLoop())
        .thenCompose(RouteWatcher::whenResolved)
        .thenCompose(
            routes ->
                RelayClient.submitRecords(
                    routes,
                    routes.getSource("in"),
                    producerId,
                    new NumberedRecords(start, end - start, records.toBytes()),
                    /* isReplay= */ false));
  }

  private RouteWatcher watchRoutes() {
    return simulator.await(
        cluster.connect(cluster.startClient(Permission.ADMIN)).watchRoutes("job").whenResolved(),
        TIMEOUT);
  }

  private AsyncReader openReader(ReaderOptions options) {
    return new AsyncReader(
        cluster.connect(cluster.startClient(Permission.READ)), "job", "out", options);
  }

  private List<String> readLines(String producerId) {
    return readLines(producerId, openReader(ReaderOptions.TO_END));
  }

  private List<String> readLines(String producerId, AsyncReader reader) {
    return Stream.generate(() -> simulator.await(reader.readNext(), TIMEOUT))
        .takeWhile(Optional::isPresent)
        .flatMap(batch -> batch.orElseThrow().decode(Codecs.STRING).stream())
        .filter(line -> line.startsWith(producerId))
        .toList();
  }

  private void verifyLines(String producerId, int lineCount) {
    Collector<String, ?, Map<String, List<String>>> byKey =
        Collectors.groupingBy(line -> line.substring(0, line.indexOf(',')));
    assertThat(readLines(producerId).stream().collect(byKey))
        .isEqualTo(createLines(producerId, 0, lineCount).stream().collect(byKey));
  }

  private void defineJob(Pipeline pipeline, JobParameters unused) {
    pipeline
        .readLines("in", KEY, ',', 0)
        .filter("check", this::checkLine)
        .writeTo("out", Guarantee.orderedBy(KEY).exactlyOnce());
  }

  private boolean checkLine(Text line) {
    if (line.toString().equals(failingLine)) {
      throw new IllegalStateException("cannot process " + line);
    }
    return true;
  }

  private static List<String> createLines(String producerId, int start, int end) {
    return IntStream.range(start, end)
        .mapToObj(index -> producerId + index % 23 + "," + index)
        .toList();
  }

  private static List<Bytes> encodeLines(String producerId, int start, int end) {
    return createLines(producerId, start, end).stream().map(Bytes::encodeUtf8).toList();
  }

  /** A table of 8 ids archives the oldest. */
  private static ClusterShape createShape() {
    ClusterShape shape = ClusterShape.createDefault(3, ControlSettings.DEFAULT_FAILURE_TIMEOUT);
    return new ClusterShape(
        3,
        0,
        3,
        true,
        shape.failureTimeout(),
        ClusterShape.createSmallest(3).storage(),
        shape.tasks(),
        new SourceSettings(shape.source().queueBytes(), 8),
        shape.sink());
  }
}
