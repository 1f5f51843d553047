package dev.gtflow.simulation;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * Sends one producer's input through the Kafka port, by the rules of the Java client or of
 * librdkafka. Leaders change at random, connections break, sequences wrap, and a refused batch
 * starts a new epoch. The job's history checks the output; this class checks the responses.
 */
final class KafkaProducerClient {
  private static final long PRODUCER_ID = 7;
  private static final int MAX_IN_FLIGHT_COUNT = 5;
  private static final int MAX_BATCH_RECORD_COUNT = 400;
  private static final int FIRST_BATCH_RECORD_COUNT = 2;
  private static final int TEXT_PARTITION_COUNT = 5;
  private static final long MAX_TICK_NANOS = Duration.ofMillis(400).toNanos();
  private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(6);

  /** The batches so far, which the client of a restored job sends again with the same numbers. */
  static final class Journal {
    private final Map<Integer, Partition> partitions = new TreeMap<>();
    private int lineCount;
  }

  private static final class Partition {
    final List<Batch> batches = new ArrayList<>();
    int epoch;
    int nextSequence;

    /** The index of the first batch without a final response. */
    int openIndex;

    @Nullable KafkaLink leader;

    List<Batch> listOpenBatches() {
      return batches.subList(openIndex, batches.size());
    }

    void numberBatch(Batch batch) {
      batch.epoch = epoch;
      batch.sequence = nextSequence;
      nextSequence = DefaultRecordBatch.incrementSequence(nextSequence, batch.records.size());
    }
  }

  private static final class Batch {
    final List<SimpleRecord> records = new ArrayList<>();
    final List<Integer> lineIndexes = new ArrayList<>();

    /** Whether the port must refuse it, because it is not idempotent. */
    boolean isInvalid;

    int epoch;
    int sequence;
    boolean hasFailed;
    boolean isAcknowledged;
    boolean isReplay;

    /** Where it is in flight. */
    @Nullable KafkaLink link;
  }

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final ProducerInput input;
  private final Journal journal;
  private final RandomGenerator random;
  private final Map<SimulatedProcess, KafkaLink.Port> portsByProcess = new HashMap<>();
  private final Map<SimulatedProcess, KafkaLink> linksByProcess = new LinkedHashMap<>();
  private final BitSet acknowledgedLines = new BitSet();

  /** librdkafka waits for all responses before a retry or a new leader, and then repeats all. */
  private final boolean drainsPartitions;

  private Optional<SourceKeyRule> keyRule = Optional.empty();
  private boolean isSendScheduled;
  private boolean isStopped;

  KafkaProducerClient(
      Simulator simulator, SimulatedCluster cluster, ProducerInput input, Journal journal) {
    this.simulator = simulator;
    this.cluster = cluster;
    this.input = input;
    this.journal = journal;
    random = simulator.createRandom();
    drainsPartitions = random.nextBoolean();
    for (Partition partition : journal.partitions.values()) {
      partition.openIndex = 0;
      partition.leader = null;
      for (Batch batch : partition.batches) {
        batch.isReplay |= batch.isAcknowledged;
        batch.isAcknowledged = false;
        batch.link = null;
      }
    }
  }

  void stopSending() {
    isStopped = true;
    linksByProcess.values().forEach(KafkaLink::close);
  }

  void startSending() {
    if (isStopped) {
      return;
    }
    input.generateLines();
    keyRule = keyRule.or(this::findKeyRule);
    keyRule.ifPresent(this::createBatches);
    for (KafkaLink link : linksByProcess.values()) {
      link.checkLiveness(REQUEST_TIMEOUT);
      if (random.nextInt(100) == 0) {
        link.close();
      }
    }
    linksByProcess.values().removeIf(link -> !link.isOpen());
    sendBatches();
    simulator.schedule(random.nextLong(MAX_TICK_NANOS), this::startSending);
  }

  private Optional<SourceKeyRule> findKeyRule() {
    return cluster.getNodes().stream()
        .flatMap(node -> node.getView().findJob(input.getJobName()).stream())
        .flatMap(job -> RouteService.describeEndpoints(job).sources().stream())
        .filter(source -> source.name().equals(input.getSourceName()))
        .map(source -> source.keyRule())
        .findFirst();
  }

  private void createBatches(SourceKeyRule rule) {
    Map<Partition, Batch> newBatches = new LinkedHashMap<>();
    for (Bytes line : input.getLines(journal.lineCount, input.getLineCount())) {
      Partition partition =
          journal.partitions.computeIfAbsent(
              selectPartition(rule, line), unused -> new Partition());
      Batch batch = newBatches.computeIfAbsent(partition, unused -> new Batch());
      batch.records.add(createRecord(rule, line));
      batch.lineIndexes.add(journal.lineCount++);
      // A stream's first batch is small, so that its successor can overtake it.
      if (batch.records.size()
          == (partition.batches.isEmpty() ? FIRST_BATCH_RECORD_COUNT : MAX_BATCH_RECORD_COUNT)) {
        addBatch(partition, batch);
        newBatches.remove(partition);
      }
    }
    newBatches.forEach(this::addBatch);
  }

  private void addBatch(Partition partition, Batch batch) {
    if (partition.batches.isEmpty() && partition.epoch == 0 && random.nextBoolean()) {
      // This stands for a stream that the relay has forgotten. The wrap is inside a batch, since
      // one that starts at 0 cannot be told from a new stream's first.
      partition.nextSequence = batch.records.size() > 1 ? Integer.MAX_VALUE : 1000;
    } else if (partition.listOpenBatches().isEmpty() && random.nextInt(40) == 0) {
      Batch invalid = new Batch();
      invalid.isInvalid = true;
      invalid.records.add(createRecord(keyRule.orElseThrow(), input.getForbiddenLine()));
      partition.numberBatch(invalid);
      partition.batches.add(invalid);
    }
    partition.numberBatch(batch);
    partition.batches.add(batch);
  }

  private static int selectPartition(SourceKeyRule rule, Bytes line) {
    return rule.takesBinaryRecords()
        ? BinaryRecord.CODEC.decode(line.array(), line.offset(), line.length()).partition()
        : Math.floorMod(extractKey(rule, line).hashCode(), TEXT_PARTITION_COUNT);
  }

  private static SimpleRecord createRecord(SourceKeyRule rule, Bytes line) {
    if (!rule.takesBinaryRecords()) {
      return new SimpleRecord(0, extractKey(rule, line).toArray(), line.toArray());
    }
    BinaryRecord record = BinaryRecord.CODEC.decode(line.array(), line.offset(), line.length());
    return new SimpleRecord(
        record.timestampMillis(), record.key().orElse(null), record.value().orElse(null));
  }

  private static Bytes extractKey(SourceKeyRule rule, Bytes line) {
    Text text = Text.wrap(line.array(), line.offset(), line.length());
    return Bytes.wrap(rule.createKeyExtractor().extractKey(text).toByteArray());
  }

  private void scheduleSend() {
    if (!isSendScheduled) {
      isSendScheduled = true;
      simulator.schedule(
          random.nextLong(RETRY_NANOS),
          () -> {
            isSendScheduled = false;
            sendBatches();
          });
    }
  }

  /** Each request has the next batch of every partition whose leader it goes to. */
  private void sendBatches() {
    while (!isStopped) {
      Map<KafkaLink, Map<Integer, Batch>> requests = new LinkedHashMap<>();
      journal.partitions.forEach(
          (index, partition) ->
              selectLeader(partition)
                  .filter(link -> link.getRequestCount() < MAX_IN_FLIGHT_COUNT)
                  .ifPresent(
                      link ->
                          findSendableBatch(partition, link)
                              .ifPresent(
                                  batch ->
                                      requests
                                          .computeIfAbsent(link, unused -> new TreeMap<>())
                                          .put(index, batch))));
      if (requests.isEmpty()) {
        return;
      }
      requests.forEach(this::sendRequest);
    }
  }

  private Optional<KafkaLink> selectLeader(Partition partition) {
    // The batches of a stream that the relay does not know yet should take different paths.
    boolean isChanged = random.nextInt(partition.openIndex == 0 ? 2 : 60) == 0;
    if (partition.leader == null || !partition.leader.isOpen() || isChanged) {
      // Metadata lists only nodes that the controller hears, but may be stale.
      List<SimulatedNode> nodes =
          cluster.getNodes().stream()
              .filter(node -> node.getProcess().isAlive())
              .filter(node -> isListed(node) || random.nextInt(50) == 0)
              .toList();
      partition.leader = nodes.isEmpty() ? null : connect(nodes.get(random.nextInt(nodes.size())));
    }
    return Optional.ofNullable(partition.leader);
  }

  private static boolean isListed(SimulatedNode node) {
    return node.isConnected() && !node.getProcess().isPaused();
  }

  private KafkaLink connect(SimulatedNode node) {
    KafkaLink.Port port =
        portsByProcess.computeIfAbsent(
            node.getProcess(), unused -> KafkaLink.Port.start(node, random));
    return linksByProcess.compute(
        node.getProcess(),
        (process, link) ->
            link != null && link.isOpen()
                ? link
                : new KafkaLink(simulator, port, random, KafkaLink.TOKEN));
  }

  private Optional<Batch> findSendableBatch(Partition partition, KafkaLink leader) {
    List<Batch> open = partition.listOpenBatches();
    List<Batch> window = open.subList(0, Math.min(open.size(), MAX_IN_FLIGHT_COUNT));
    for (int index = 0; index < window.size(); index++) {
      Batch batch = window.get(index);
      if (batch.link == null && !batch.isAcknowledged) {
        boolean isSendable =
            drainsPartitions
                ? window.subList(index, window.size()).stream().allMatch(each -> each.link == null)
                    && window.stream()
                        .allMatch(each -> each.link == null || leader.equals(each.link))
                : index == 0 || !batch.hasFailed;
        // Neither has batches of two epochs in flight.
        return Optional.of(batch).filter(unused -> isSendable && batch.epoch == open.get(0).epoch);
      }
    }
    return Optional.empty();
  }

  private void sendRequest(KafkaLink link, Map<Integer, Batch> batches) {
    Map<Integer, MemoryRecords> encoded = new TreeMap<>();
    Map<Integer, Integer> epochs = new HashMap<>();
    batches.forEach(
        (partition, batch) -> {
          batch.link = link;
          encoded.put(partition, encodeBatch(batch));
          epochs.put(partition, batch.epoch);
        });
    sendProduceRequest(
        link,
        encoded,
        (partition, error) -> {
          Batch batch = requireNonNull(batches.get(partition));
          handleResult(partition, batch, epochs.getOrDefault(partition, 0) < batch.epoch, error);
        });
  }

  private void sendProduceRequest(
      KafkaLink link, Map<Integer, MemoryRecords> batches, BiConsumer<Integer, Errors> handler) {
    link.sendRequest(
        KafkaLink.createProduceRequest(input.getJobName() + "." + input.getSourceName(), batches),
        KafkaLink.PRODUCE_VERSION,
        response ->
            ((ProduceResponse) response)
                .data()
                .responses()
                .forEach(
                    topic ->
                        topic
                            .partitionResponses()
                            .forEach(
                                each ->
                                    handler.accept(
                                        each.index(), Errors.forCode(each.errorCode())))),
        () -> batches.keySet().forEach(index -> handler.accept(index, Errors.NETWORK_EXCEPTION)));
  }

  private MemoryRecords encodeBatch(Batch batch) {
    Compression compression =
        random.nextInt(8) == 0 ? Compression.gzip().build() : Compression.NONE;
    SimpleRecord[] records = batch.records.toArray(SimpleRecord[]::new);
    return batch.isInvalid
        ? MemoryRecords.withRecords(compression, records)
        : MemoryRecords.withIdempotentRecords(
            compression, PRODUCER_ID, (short) batch.epoch, batch.sequence, records);
  }

  private void handleResult(int partitionIndex, Batch batch, boolean wasRenumbered, Errors error) {
    if (isStopped) {
      return;
    }
    Partition partition = requireNonNull(journal.partitions.get(partitionIndex));
    batch.link = null;
    scheduleSend();
    if (isRetriable(error) || (wasRenumbered && error == Errors.INVALID_PRODUCER_EPOCH)) {
      batch.hasFailed = true;
    } else if (batch.isInvalid && error == Errors.INVALID_RECORD) {
      partition.batches.remove(batch);
      partition.epoch++;
      partition.nextSequence = 0;
      partition.batches.stream()
          .dropWhile(each -> each.isAcknowledged || each.isReplay)
          .forEach(partition::numberBatch);
    } else if (!batch.isInvalid
        && !wasRenumbered
        && (error == Errors.NONE || (batch.isReplay && error == Errors.INVALID_PRODUCER_EPOCH))) {
      acknowledgeBatch(partition, batch);
      if (error == Errors.NONE && batch.epoch > 0 && batch.sequence == 0) {
        checkFencing(partitionIndex, partition, batch.epoch - 1);
      }
    } else {
      throw new Violation(
          "partition %d answers %s to sequence %d of epoch %d (invalid: %b, renumbered: %b)"
              .formatted(
                  partitionIndex,
                  error,
                  batch.sequence,
                  batch.epoch,
                  batch.isInvalid,
                  wasRenumbered));
    }
  }

  private static boolean isRetriable(Errors error) {
    return error == Errors.NETWORK_EXCEPTION
        || error == Errors.REQUEST_TIMED_OUT
        || error == Errors.UNKNOWN_TOPIC_OR_PARTITION;
  }

  private void acknowledgeBatch(Partition partition, Batch batch) {
    batch.isAcknowledged = true;
    batch.lineIndexes.forEach(acknowledgedLines::set);
    while (partition.openIndex < partition.batches.size()
        && partition.batches.get(partition.openIndex).isAcknowledged) {
      partition.openIndex++;
    }
    input.recordAcknowledgments(acknowledgedLines.nextClearBit(0));
  }

  /** Sends a line that no sink may show, in an epoch that an acknowledged batch has superseded. */
  private void checkFencing(int partitionIndex, Partition partition, int epoch) {
    Batch stale = new Batch();
    stale.epoch = epoch;
    stale.records.add(createRecord(keyRule.orElseThrow(), input.getForbiddenLine()));
    selectLeader(partition)
        .ifPresent(
            link ->
                sendProduceRequest(
                    link,
                    Map.of(partitionIndex, encodeBatch(stale)),
                    (unused, error) -> {
                      if (!isRetriable(error) && error != Errors.INVALID_PRODUCER_EPOCH) {
                        throw new Violation("a batch of a superseded epoch gets " + error);
                      }
                    }));
  }
}
