package dev.gtflow.simulation;

import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores copies of all servers while some workers keep running, which rolls the cluster back. A
 * saved cursor must then continue the history that its reader saw, or be refused. The workload
 * cannot continue afterwards.
 */
final class ClusterRestore {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterRestore.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  record Read(List<StampedEvent> events, Cursor cursor) {}

  private final Simulator simulator;
  private final Workload workload;
  private final SimulatedCluster cluster;

  ClusterRestore(Simulator simulator, Workload workload) {
    this.simulator = simulator;
    this.workload = workload;
    cluster = workload.getCluster();
  }

  void restoreAndCheckCursors(FaultSchedule schedule) {
    workload.resumeInput();
    Read beforeCopy = readLedger(ReaderOptions.TO_END);
    workload.runFor(schedule.drawDuration().dividedBy(4));
    List<SimulatedNode> restoredNodes =
        cluster.getNodes().stream()
            .filter(
                node -> cluster.getServers().contains(node) || schedule.getRandom().nextInt(3) == 0)
            .toList();
    List<SimulatedDisk> copies = restoredNodes.stream().map(node -> node.getDisk().copy()).toList();
    workload.runFor(schedule.drawDuration().dividedBy(4));
    Read afterCopy = readLedger(ReaderOptions.TO_END);
    workload.stopClients();
    cluster.getNodes().stream()
        .filter(node -> !restoredNodes.contains(node))
        .forEach(worker -> worker.expectExits(Exits::isDivergence));
    restoredNodes.forEach(node -> node.getProcess().kill());
    // No frame of the abandoned history outlasts the time that a restore takes.
    simulator.runFor(Duration.ofSeconds(10));
    LOG.info("restoring all disks");
    for (int index = 0; index < copies.size(); index++) {
      restoredNodes.get(index).replaceDisk(copies.get(index));
    }
    cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    sendRecords(schedule.getRandom().nextInt(1, 200));

    checkContinuation(beforeCopy);
    try {
      checkContinuation(afterCopy);
    } catch (CompletionException e) {
      if (!RequestException.from(e).getCode().equals(ReadRequest.INVALID_CURSOR)) {
        throw e;
      }
    }
  }

  /**
   * Repeats the check until no restored relay adds records meanwhile, and it is thus an equality.
   */
  private void checkContinuation(Read earlier) {
    List<StampedEvent> stored = readLedger(ReaderOptions.TO_END).events();
    List<StampedEvent> events = new ArrayList<>(earlier.events());
    events.addAll(readLedger(ReaderOptions.TO_END.withCursor(earlier.cursor())).events());
    List<StampedEvent> storedAfter = readLedger(ReaderOptions.TO_END).events();
    Set<StampedEvent> distinct = new HashSet<>(events);
    if (distinct.size() != events.size()
        || !distinct.containsAll(stored)
        || !new HashSet<>(storedAfter).containsAll(events)) {
      throw new Violation(
          "a cursor continued another history after a restore: its reader has %d records, and the sink %d"
              .formatted(events.size(), stored.size()));
    }
    if (storedAfter.size() != stored.size()) {
      checkContinuation(earlier);
    }
  }

  void sendRecords(int recordCount) {
    AsyncProducer producer =
        new AsyncProducer(
            cluster.connect(cluster.startClient(Permission.PRODUCE)),
            ChannelTypesJob.NAME,
            ChannelTypesJob.SOURCE,
            ProducerOptions.DEFAULT.withProducerId("restored"));
    simulator.await(producer.whenOpen(), TIMEOUT);
    producer.append(
        IntStream.range(0, recordCount)
            .mapToObj(index -> Bytes.encodeUtf8("restored-" + index + ",1,"))
            .toList());
    simulator.await(producer.flush(), TIMEOUT);
    simulator.await(cluster.startAdminClient().flushJob(ChannelTypesJob.NAME, TIMEOUT), TIMEOUT);
  }

  Read readLedger(ReaderOptions options) {
    SimulatedProcess client = cluster.startClient(Permission.READ);
    AsyncReader reader =
        new AsyncReader(
            cluster.connect(client), ChannelTypesJob.NAME, Sink.LEDGER.getName(), options);
    List<StampedEvent> events =
        Stream.generate(() -> simulator.await(reader.readNext(), TIMEOUT))
            .takeWhile(Optional::isPresent)
            .flatMap(batch -> batch.orElseThrow().decode(StampedEvent.OUTPUT.codec()).stream())
            .toList();
    client.kill();
    return new Read(events, Cursor.decode(reader.getCursor().encode()));
  }
}
