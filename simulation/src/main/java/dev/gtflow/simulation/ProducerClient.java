package dev.gtflow.simulation;

import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Sends one producer's input through the Java client, from a succession of client processes. */
final class ProducerClient {
  private static final long MAX_TICK_NANOS = Duration.ofMillis(400).toNanos();

  private final SimulatedCluster cluster;
  private final ProducerInput input;
  private final RandomGenerator random;
  private final List<SimulatedProcess> replacedProcesses = new ArrayList<>();
  private Optional<ResumeToken> savedToken;
  private SimulatedProcess process;
  private boolean hasEpoch;

  ProducerClient(
      SimulatedCluster cluster,
      ProducerInput input,
      RandomGenerator random,
      Optional<ResumeToken> savedToken) {
    this.savedToken = savedToken;
    this.cluster = cluster;
    this.input = input;
    this.random = random;
    startInstance();
  }

  /**
   * Kills or pauses the process and starts another, from the saved token or from the first line.
   */
  void replaceProcess() {
    // An instance that was paused before it took an epoch would rightly fence its successor.
    if (!hasEpoch || random.nextBoolean()) {
      process.kill();
    } else {
      process.pause();
      replacedProcesses.add(process);
    }
    startInstance();
  }

  Optional<ResumeToken> findSavedToken() {
    return savedToken;
  }

  Peer getAddress() {
    return process.getAddress();
  }

  private void startInstance() {
    hasEpoch = false;
    process = cluster.startClient(Permission.PRODUCE);
    ProducerOptions options =
        ProducerOptions.DEFAULT
            .withProducerId(input.getProducerId())
            .withAcknowledgmentListener(input::recordAcknowledgments);
    Optional<ResumeToken> token = savedToken.filter(unused -> random.nextInt(3) > 0);
    AsyncProducer producer =
        new AsyncProducer(
            cluster.connect(process),
            input.getJobName(),
            input.getSourceName(),
            token.map(options::withResumeToken).orElse(options));
    sendLines(process, producer, token.map(saved -> (int) saved.recordCount()).orElse(0));
  }

  private void sendLines(SimulatedProcess owner, AsyncProducer producer, int sentCount) {
    boolean isCurrent = owner.equals(process);
    if (producer.whenClosed().isDone()) {
      if (isCurrent) {
        throw new Violation(
            input.getProducerId()
                + " failed: "
                + producer.whenClosed().handle((unused, failure) -> failure).join());
      }
      return;
    }
    if (isCurrent) {
      input.generateLines();
      hasEpoch |= producer.hasCapacity();
    }
    int end =
        producer.hasCapacity()
            ? Math.min(input.getLineCount(), sentCount + random.nextInt(1, 1000))
            : sentCount;
    if (end > sentCount) {
      producer.append(input.getLines(sentCount, end));
    }
    if (!isCurrent && producer.hasCapacity()) {
      producer.append(List.of(input.getForbiddenLine()));
    }
    if (isCurrent && producer.hasCapacity() && random.nextInt(4) == 0) {
      savedToken = Optional.of(producer.getResumeToken());
      // Only now is a replaced process certain to be superseded.
      replacedProcesses.forEach(SimulatedProcess::resume);
      replacedProcesses.clear();
    }
    owner
        .getMainLoop()
        .schedule(random.nextLong(MAX_TICK_NANOS), () -> sendLines(owner, producer, end));
  }
}
