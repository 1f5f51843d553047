package dev.gtflow.connectors.kafka;

import dev.gtflow.connectors.ChildProcess;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.kafka.common.Uuid;

/** A Kafka broker in a child process, on loopback. */
final class KafkaBroker implements AutoCloseable {
  private final Path directory;
  private final String configFile;
  private final int port = ChildProcess.findFreePort();
  private ChildProcess process;

  /** Starts a new cluster, whose controller is this broker. */
  KafkaBroker(Path directory) throws Exception {
    this(directory, Optional.empty());
  }

  /** Starts the second broker of {@code controller}'s cluster, or else a new cluster. */
  KafkaBroker(Path directory, Optional<KafkaBroker> controller) throws Exception {
    this(directory, controller, Optional.empty());
  }

  KafkaBroker(Path directory, Optional<KafkaBroker> controller, Optional<ControllerProxy> proxy)
      throws Exception {
    this.directory = directory;
    int controllerPort = controller.orElse(this).getControllerPort();
    String roleConfig =
        controller.isPresent()
            ? """
        process.roles=broker
        node.id=2
        listeners=PLAINTEXT://127.0.0.1:%d
        """
                .formatted(port)
            : """
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d
        """
                .formatted(port, controllerPort);
    String config =
        roleConfig
            + """
        controller.quorum.voters=1@127.0.0.1:%d
        controller.listener.names=CONTROLLER
        log.dirs=kafka-data
        log.cleaner.dedupe.buffer.size=4194304
        log.cleaner.backoff.ms=200
        broker.heartbeat.interval.ms=200
        broker.session.timeout.ms=3000
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        """
                .formatted(proxy.map(ControllerProxy::getPort).orElse(controllerPort));
    configFile = Files.writeString(directory.resolve("broker.properties"), config).toString();
    ChildProcess.startJava(
            directory,
            "kafka.tools.StorageTool",
            List.of("format", "-c", configFile, "-t", new Uuid(1, controllerPort).toString()))
        .awaitExit(0);
    process = launchProcess();
  }

  int getControllerPort() {
    return port + 1;
  }

  String getAddress() {
    return "127.0.0.1:" + port;
  }

  /** Returns client settings with which a consumer reads all committed records. */
  Map<String, Object> createClientConfig() {
    return Map.of(
        "bootstrap.servers",
        getAddress(),
        "isolation.level",
        "read_committed",
        "auto.offset.reset",
        "earliest",
        "max.poll.records",
        100_000);
  }

  void awaitStart() throws Exception {
    process.waitForOutput("Kafka Server started");
  }

  void waitUntil(Callable<Boolean> condition) throws Exception {
    process.waitUntil(condition);
  }

  void pauseProcess() throws Exception {
    process.sendSignal("STOP");
  }

  /** Kills the broker, and cuts a partition's log as a power loss would. */
  void truncateLog(String topicPartition, long sizeBytes) throws Exception {
    process.close();
    try (FileChannel log = FileChannel.open(getLogFile(topicPartition), StandardOpenOption.WRITE)) {
      log.truncate(sizeBytes);
    }
    restartAfterKill();
  }

  Path getLogFile(String topicPartition) {
    return directory.resolve("kafka-data/" + topicPartition + "/" + "0".repeat(20) + ".log");
  }

  void restartAfterKill() throws Exception {
    process.close();
    process = launchProcess();
    awaitStart();
  }

  @Override
  public void close() {
    process.close();
  }

  private ChildProcess launchProcess() throws IOException {
    return ChildProcess.startJava(directory, "kafka.Kafka", List.of(configFile));
  }
}
