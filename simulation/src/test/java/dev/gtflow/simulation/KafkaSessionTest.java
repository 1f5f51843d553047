package dev.gtflow.simulation;

import static dev.gtflow.simulation.DeployedJob.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.format.BinaryFormat;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.internal.graph.DecodedInput;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.auth.TokenScope;
import dev.gtflow.protocol.auth.TokenScope.Access;
import dev.gtflow.protocol.auth.TokenScope.Grant;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.simulator.Simulator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.junit.jupiter.api.Test;

/** Single rules of the Kafka port, in virtual time. */
class KafkaSessionTest {
  private static final int BASE_TIMESTAMP_OFFSET = 27;
  private static final Key<String> KEY = Key.ofString("key");
  private static final String LINES = "job.lines";

  record Event(String gateway, Instant time) {}

  private final Simulator simulator = new Simulator(1);
  private final RandomGenerator random = simulator.createRandom();
  private final DeployedJob job =
      new DeployedJob(
          simulator,
          KafkaSessionTest::defineJob,
          new DeployOptions(Map.of(), Optional.of(3), Map.of(), true, Map.of()));
  private final SimulatedCluster cluster = job.getCluster();
  private KafkaLink link = connect(cluster.getNodes().get(0), KafkaLink.TOKEN);

  @Test
  void storesARepeatOnceAndRefusesOtherRecordsWithItsSequence() {
    assertThat(sendLines(0, 0, "a,1", "a,2")).isEqualTo(Errors.NONE);
    assertThat(sendLines(0, 0, "a,1", "a,2")).isEqualTo(Errors.NONE);
    assertThat(sendLines(0, 0, "a,1", "a,9")).isEqualTo(Errors.INVALID_RECORD);
    assertThat(sendLines(0, 1, "a,2", "a,3")).isEqualTo(Errors.INVALID_RECORD);

    assertThat(readSink("copies")).containsExactly("a,1", "a,2");
  }

  @Test
  void reportsAGapOnlyToARepeat() {
    assertThat(sendLines(0, 0, "a,1")).isEqualTo(Errors.NONE);

    assertThat(sendLines(0, 2, "a,3")).isEqualTo(Errors.REQUEST_TIMED_OUT);
    assertThat(sendLines(0, 2, "a,3")).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(sendLines(1, 0, "a,3")).isEqualTo(Errors.NONE);
    assertThat(sendLines(0, 1, "a,2")).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);

    assertThat(readSink("copies")).containsExactly("a,1", "a,3");
  }

  @Test
  void continuesAForgottenStreamAtItsRepeatAndWrapsItsSequence() {
    int last = Integer.MAX_VALUE;
    assertThat(sendLines(3, last, "a,1", "a,2")).isEqualTo(Errors.REQUEST_TIMED_OUT);
    assertThat(sendLines(3, last, "a,1", "a,2")).isEqualTo(Errors.NONE);
    assertThat(sendLines(3, 1, "a,3")).isEqualTo(Errors.NONE);
    assertThat(sendLines(3, last, "a,1", "a,2")).isEqualTo(Errors.NONE);
    assertThat(sendLines(3, last - 1, "a,0")).isEqualTo(Errors.INVALID_RECORD);

    assertThat(readSink("copies")).containsExactly("a,1", "a,2", "a,3");
  }

  @Test
  void goesOnWithoutLostRecordsThatTheClientHasGivenUp() {
    loseTwoBatchesWithTheirRelay();

    assertThat(sendLines(0, 2, "a,3")).isEqualTo(Errors.REQUEST_TIMED_OUT);
    assertThat(sendLines(0, 2, "a,3")).isEqualTo(Errors.NONE);
    assertThat(sendLines(0, 1, "a,2")).isEqualTo(Errors.INVALID_RECORD);

    assertThat(readSink("copies")).containsExactly("a,1", "a,3");
  }

  @Test
  void startsANewEpochBehindLostRecords() {
    loseTwoBatchesWithTheirRelay();

    assertThat(sendLines(1, 0, "a,4")).isEqualTo(Errors.NONE);

    assertThat(readSink("copies")).containsExactly("a,1", "a,4");
  }

  @Test
  void takesLostRecordsFromTheirRepeats() {
    loseTwoBatchesWithTheirRelay();

    assertThat(sendLines(0, 2, "a,3")).isEqualTo(Errors.REQUEST_TIMED_OUT);
    assertThat(sendLines(0, 1, "a,2")).isEqualTo(Errors.NONE);
    assertThat(sendLines(0, 2, "a,3")).isEqualTo(Errors.NONE);

    assertThat(readSink("copies")).containsExactly("a,1", "a,2", "a,3");
  }

  @Test
  void refusesWhatWouldBreakAGuarantee() {
    SimpleRecord line = createRecord("a", "a,1");
    String event = "{\"gateway\":\"north\",\"time\":\"2027-01-01T00:00:00Z\"}";

    assertThat(
            Stream.of(
                sendBatch(LINES, 0, MemoryRecords.withRecords(Compression.NONE, line)),
                sendBatch(
                    LINES,
                    0,
                    MemoryRecords.withTransactionalRecords(
                        Compression.NONE, 1, (short) 0, 0, line)),
                sendRecord(LINES, new SimpleRecord(null, "a,1".getBytes(UTF_8))),
                sendRecord(LINES, new SimpleRecord("a".getBytes(UTF_8), null)),
                sendRecord("job.binary", new SimpleRecord(null, new byte[1])),
                sendRecord("job.events", createRecord("truck", event))))
        .containsOnly(Errors.INVALID_RECORD);
    assertThat(sendRecord("job.events", createRecord("north", event))).isEqualTo(Errors.NONE);
    assertThat(sendRecord("job.other", line)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(sendBatch(LINES, 12, createBatch(0, 0, line)))
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(callPort(new InitProducerIdRequestData().setTransactionalId("t"), 4))
        .isEqualTo(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    CreateTopicsRequestData creation = new CreateTopicsRequestData();
    creation.topics().add(new CreateTopicsRequestData.CreatableTopic().setName("new"));
    assertThat(callPort(creation, 5)).isEqualTo(Errors.UNSUPPORTED_VERSION);
    assertThat(
            callPort(
                KafkaLink.createProduceRequest(LINES, Map.of(0, createBatch(0, 0, line)))
                    .setAcks((short) 0),
                KafkaLink.PRODUCE_VERSION))
        .isEqualTo(Errors.NETWORK_EXCEPTION);
    assertThat(readSink("copies")).isEmpty();
  }

  @Test
  void passesKeysValuesAndDeletionsToABinarySource() {
    MemoryRecords batch =
        createBatch(0, 0, createRecord("k", "v"), new SimpleRecord(5, "k".getBytes(UTF_8), null));

    assertThat(sendBatch("job.binary", 7, batch)).isEqualTo(Errors.NONE);

    assertThat(readSink("decoded")).containsExactly("k=v", "k=deleted at 5");
  }

  @Test
  void timestampCannotBypassTheDecoder() {
    long timestampMillis = DecodedInput.TIMESTAMP_MILLIS;
    MemoryRecords batch = createBatch(0, 0, createRecord("k", "v"));
    // The builder refuses negative timestamps.
    ByteBuffer bytes = batch.buffer().putLong(BASE_TIMESTAMP_OFFSET, timestampMillis);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.duplicate().position(DefaultRecordBatch.CRC_OFFSET + Integer.BYTES));
    bytes.putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum.getValue());

    assertThat(sendBatch("job.binary", 7, batch)).isEqualTo(Errors.NONE);

    assertThat(readSink("decoded")).containsExactly("k=v");
  }

  @Test
  void limitsAScopedTokenToItsSourceAndEndsItsConnectionAfterRevocation() {
    TokenScope scope =
        new TokenScope(List.of(new Grant(Access.PRODUCE, "job", "lines")), "", List.of());
    var tokens = cluster.startAdminClient().getTokenClient();
    String token = simulator.await(tokens.createToken("gateway", scope, Optional.empty()), TIMEOUT);
    simulator.runFor(Duration.ofSeconds(1));
    link = connect(cluster.getNodes().get(1), token);

    assertThat(sendLines(0, 0, "a,1")).isEqualTo(Errors.NONE);
    for (String topic : List.of("job.binary", "job.absent", "absent")) {
      assertThat(sendRecord(topic, createRecord("k", "v")))
          .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    }
    simulator.await(tokens.revokeToken("gateway"), TIMEOUT);
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(link.isOpen()).isFalse();
    link = connect(cluster.getNodes().get(1), token);
    assertThat(sendLines(0, 1, "a,2")).isEqualTo(Errors.NETWORK_EXCEPTION);
    assertThat(readSink("copies")).containsExactly("a,1");
  }

  @Test
  void timesOutWhileTheJobIsStoppedAndStoresTheRepeatOnce() {
    simulator.await(job.startChange(ChangeJob.Action.STOP), TIMEOUT);
    assertThat(sendLines(0, 0, "a,1")).isEqualTo(Errors.REQUEST_TIMED_OUT);

    simulator.await(job.startChange(ChangeJob.Action.RESUME), TIMEOUT);

    assertThat(sendLines(0, 0, "a,1")).isEqualTo(Errors.NONE);
    assertThat(readSink("copies")).containsExactly("a,1");
  }

  @Test
  void namesOnlyEnabledNodesAsLeadersAndOneToAnOldClient() {
    enableTwoNodes();

    MetadataResponseData old = fetchMetadata();
    callPort(
        new ApiVersionsRequestData().setClientSoftwareName("test").setClientSoftwareVersion("1"),
        3);
    MetadataResponseData current = fetchMetadata();

    assertThat(current.topics())
        .extracting(topic -> topic.name())
        .containsExactly("job.binary", "job.events", LINES);
    assertThat(current.topics().find(LINES).partitions()).hasSize(12);
    assertThat(listLeaders(old)).hasSize(1);
    assertThat(listLeaders(current))
        .hasSize(2)
        .hasSameElementsAs(current.brokers().stream().map(broker -> broker.nodeId()).toList());
  }

  @Test
  void metadataBehindASlowRequestIsCurrentWhenItIsSent() {
    enableTwoNodes();
    simulator.await(job.startChange(ChangeJob.Action.STOP), TIMEOUT);
    startCall(
        KafkaLink.createProduceRequest(LINES, Map.of(0, createBatch(0, 0, createRecord("a", "a")))),
        KafkaLink.PRODUCE_VERSION);
    simulator.schedule(
        Duration.ofSeconds(1).toNanos(), () -> cluster.getNodes().get(1).getProcess().kill());

    assertThat(fetchMetadata().brokers()).hasSize(1);
  }

  private void enableTwoNodes() {
    for (SimulatedNode node : cluster.getNodes().subList(0, 2)) {
      node.setPlacement(node.getMachine(), NodeProfile.DEFAULT.withKafkaPort(9092));
      node.restartProcess();
    }
    simulator.runFor(Duration.ofSeconds(30));
    link = connect(cluster.getNodes().get(0), KafkaLink.TOKEN);
  }

  /** The relay checkpoints sequences 1 and 2, but their task is cut off from it until it dies. */
  private void loseTwoBatchesWithTheirRelay() {
    assertThat(sendLines(0, 0, "a,1")).isEqualTo(Errors.NONE);
    SimulatedNode relay = findOwner(new TaskId(job.getJob().id(), JobDefinition.RELAY_GROUP_ID, 0));
    SimulatedNode owner = findOwner(findTaskOfKey());
    assertThat(owner).isNotEqualTo(relay);
    link = connect(relay, KafkaLink.TOKEN);
    simulator.runFor(Duration.ofMillis(100));
    simulator.getNetwork().blockLink(relay.getAddress(), owner.getAddress());
    for (int sequence = 1; sequence <= 2; sequence++) {
      MemoryRecords batch = createBatch(0, sequence, createRecord("a", "a," + (sequence + 1)));
      startCall(KafkaLink.createProduceRequest(LINES, Map.of(0, batch)), KafkaLink.PRODUCE_VERSION);
    }
    simulator.runFor(Duration.ofSeconds(1));
    relay.getProcess().kill();
    simulator.runFor(Duration.ofSeconds(15));
    simulator.getNetwork().heal();
    link = connect(owner, KafkaLink.TOKEN);
  }

  private TaskId findTaskOfKey() {
    int groupId = job.getPlan().getChainOf("lines").groupId();
    byte[] key = "a".getBytes(UTF_8);
    return new TaskId(job.getJob().id(), groupId, Partitioner.computePartition(key, 0, 1, 3));
  }

  private SimulatedNode findOwner(TaskId task) {
    String nodeId = cluster.getNodes().get(0).getView().findOwner(task).orElseThrow().id();
    return cluster.getNodes().stream()
        .filter(node -> node.getId().equals(nodeId))
        .findAny()
        .orElseThrow();
  }

  private static List<Integer> listLeaders(MetadataResponseData metadata) {
    return metadata.topics().find(LINES).partitions().stream()
        .map(MetadataResponsePartition::leaderId)
        .distinct()
        .toList();
  }

  private MetadataResponseData fetchMetadata() {
    return (MetadataResponseData)
        simulator
            .await(startCall(new MetadataRequestData().setTopics(null), 9), TIMEOUT)
            .orElseThrow()
            .data();
  }

  private KafkaLink connect(SimulatedNode node, String token) {
    return new KafkaLink(simulator, KafkaLink.Port.start(node, random), random, token);
  }

  private Errors sendLines(int epoch, int sequence, String... lines) {
    SimpleRecord[] records =
        Stream.of(lines).map(line -> createRecord("a", line)).toArray(SimpleRecord[]::new);
    return sendBatch(LINES, 0, createBatch(epoch, sequence, records));
  }

  private Errors sendRecord(String topic, SimpleRecord record) {
    return sendBatch(topic, 0, createBatch(0, 0, record));
  }

  private Errors sendBatch(String topic, int partition, MemoryRecords batch) {
    return callPort(
        KafkaLink.createProduceRequest(topic, Map.of(partition, batch)), KafkaLink.PRODUCE_VERSION);
  }

  /** Returns the response's only error, or {@code NETWORK_EXCEPTION} if the connection closes. */
  private Errors callPort(ApiMessage request, int version) {
    return simulator
        .await(startCall(request, version), TIMEOUT)
        .map(response -> response.errorCounts().keySet().iterator().next())
        .orElse(Errors.NETWORK_EXCEPTION);
  }

  private CompletableFuture<Optional<AbstractResponse>> startCall(ApiMessage request, int version) {
    CompletableFuture<Optional<AbstractResponse>> result = new CompletableFuture<>();
    link.sendRequest(
        request,
        version,
        response -> result.complete(Optional.of(response)),
        () -> result.complete(Optional.empty()));
    return result;
  }

  private List<String> readSink(String sinkName) {
    job.flushChannels();
    return job.readSink(sinkName, Codecs.STRING);
  }

  private static MemoryRecords createBatch(int epoch, int sequence, SimpleRecord... records) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE, 1, (short) epoch, sequence, records);
  }

  private static SimpleRecord createRecord(String key, String value) {
    return new SimpleRecord(0, key.getBytes(UTF_8), value.getBytes(UTF_8));
  }

  private static void defineJob(Pipeline pipeline, JobParameters parameters) {
    pipeline
        .readLines("lines", KEY, ',', 0)
        .writeTo("copies", Guarantee.orderedBy(KEY).exactlyOnce());
    BinaryFormat<String> format =
        BinaryFormat.of(
                Codecs.STRING,
                (key, value) -> new String(key, UTF_8) + "=" + new String(value, UTF_8))
            .withDeletions(
                (key, time) -> new String(key, UTF_8) + "=deleted at " + time.toEpochMilli());
    pipeline
        .readRecords("binary", format, KEY, text -> text.split("=", -1)[0])
        .writeTo("decoded", Guarantee.orderedBy(KEY).exactlyOnce());
    pipeline
        .readEvents(
            "events",
            RecordFormat.ofJson(Event.class),
            "gateway",
            Completeness.of(Event::time, List.of("north")))
        .writeTo("events-out", Guarantee.unordered().exactlyOnce());
  }
}
