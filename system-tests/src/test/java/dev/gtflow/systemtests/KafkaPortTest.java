package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.systemtests.KafkaClients.Sender;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real Kafka clients send to three nodes with TLS, under faults. */
class KafkaPortTest {
  private static final String TOPIC = "copy.lines";
  private static final int KEY_COUNT = 20;
  private static final List<String> COMPRESSIONS = List.of("none", "gzip", "snappy", "lz4", "zstd");

  @RegisterExtension final Scenario scenario = new Scenario();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Map<String, Sender> sendersByName = new LinkedHashMap<>();

  /** Each key of each sender has the records numbered from 0 to this. */
  private int roundCount;

  @AfterEach
  void stopSenders() {
    sendersByName.values().forEach(Sender::close);
  }

  @Test
  void keepsEveryRecordOnceAndInOrderThroughAKill() throws Exception {
    startSenders();
    sendUntilAllArrive();

    scenario.cluster.killNode(findBusiestNode());
    sendUntilAllArrive();

    assertExactOutput();
  }

  @SlowTest
  @Test
  void keepsEveryRecordOnceAndInOrderThroughKillsPausesAndChanges() throws Exception {
    startSenders();
    sendUntilAllArrive();

    for (LocalNode node : scenario.cluster.getNodes()) {
      scenario.cluster.killNode(node);
      sendUntilAllArrive();
      sendDuring(() -> scenario.cluster.startNodes(List.of(node)));
      sendDuring(scenario::waitForFullTolerance);
    }
    LocalNode paused = findBusiestNode();
    scenario.cluster.pauseNode(paused);
    sendDuring(() -> TimeUnit.SECONDS.sleep(8));
    scenario.cluster.resumeNode(paused);
    for (int partitionCount : List.of(7, 2)) {
      sendDuring(
          () ->
              scenario
                  .job
                  .getAdmin()
                  .repartitionJob("copy", Optional.of(partitionCount), Map.of())
                  .join());
    }
    sendDuring(
        () ->
            scenario
                .job
                .getAdmin()
                .upgradeJob("copy", JobJars.buildJar(CountingJob.class), UpgradeOptions.DEFAULT)
                .join());
    scenario.cluster.killNodes(scenario.cluster.getNodes());
    sendDuring(scenario.cluster::start);
    sendUntilAllArrive();

    assertExactOutput();
  }

  private void startSenders() throws Exception {
    assumeTrue(
        KafkaClients.hasKcat() && KafkaClients.hasPython() && KafkaClients.hasKafkajs(),
        "kcat, confluent-kafka or kafkajs is not installed; see .ci/run");
    scenario.startCluster(
        ClusterLayout.withFreePorts(3, 3), Map.of("tls", "true", "kafka.enabled", "true"));
    scenario
        .job
        .getAdmin()
        .deployJob(
            "copy",
            JobJars.buildJar(CountingJob.class),
            new DeployOptions(Map.of("copy", "true"), Optional.of(3), Map.of(), true, Map.of()))
        .join();
    KafkaClients clients =
        new KafkaClients(
            scenario.job.fetchStatus().nodes().stream()
                .map(ClusterStatus.NodeSummary::kafkaAddress)
                .collect(Collectors.joining(",")),
            scenario.job.getConfig().token(),
            scenario.job.getConfig().tlsAuthority().orElseThrow(),
            directory);
    for (String compression : COMPRESSIONS) {
      sendersByName.put("java-" + compression, clients.startJava(TOPIC, compression));
      sendersByName.put("python-" + compression, clients.startPython(TOPIC, compression));
    }
    sendersByName.put("kcat", clients.startKcat(TOPIC, "snappy"));
    // Each has its own leader, so that some lose theirs.
    for (int index = 0; index < 3; index++) {
      sendersByName.put("kafkajs-" + index, clients.startKafkajs(TOPIC, "client-" + index));
    }
  }

  private LocalNode findBusiestNode() {
    Map<String, Long> taskCounts =
        scenario.listTasks("copy").stream()
            .collect(Collectors.groupingBy(task -> task.node(), Collectors.counting()));
    return scenario.cluster.getNode(
        taskCounts.entrySet().stream().max(Map.Entry.comparingByValue()).orElseThrow().getKey());
  }

  /** Keeps sending until the sink has a record of the next round from every key. */
  private void sendUntilAllArrive() throws Exception {
    int minCount = roundCount + 1;
    sendDuring(
        () -> {
          long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
          while (!listLaggingSenders(minCount).isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            TimeUnit.MILLISECONDS.sleep(200);
          }
          assertThat(listLaggingSenders(minCount)).as("senders; see %s", directory).isEmpty();
        });
  }

  private List<String> listLaggingSenders(int minCount) {
    Map<String, List<Integer>> numbersByKey = readNumbersByKey();
    return sendersByName.keySet().stream()
        .filter(
            name ->
                IntStream.range(0, KEY_COUNT)
                    .anyMatch(
                        index ->
                            numbersByKey.getOrDefault(name + "-" + index, List.of()).size()
                                < minCount))
        .toList();
  }

  private interface Step {
    void run() throws Exception;
  }

  private void sendDuring(Step step) throws Exception {
    CompletableFuture<Void> result = new CompletableFuture<>();
    new Thread(
            () -> {
              try {
                step.run();
                result.complete(null);
              } catch (Exception | AssertionError e) {
                result.completeExceptionally(e);
              }
            })
        .start();
    while (!result.isDone()) {
      for (Map.Entry<String, Sender> sender : sendersByName.entrySet()) {
        for (int index = 0; index < KEY_COUNT; index++) {
          String key = sender.getKey() + "-" + index;
          sender.getValue().sendRecord(key, key + "," + roundCount);
        }
      }
      roundCount++;
      TimeUnit.MILLISECONDS.sleep(40);
    }
    result.join();
  }

  private void assertExactOutput() throws Exception {
    for (Sender sender : sendersByName.values()) {
      sender.finishSending();
    }
    List<Integer> expected = IntStream.range(0, roundCount).boxed().toList();
    assertThat(readNumbersByKey())
        .hasSize(KEY_COUNT * sendersByName.size())
        .allSatisfy((key, numbers) -> assertThat(numbers).as(key).isEqualTo(expected));
  }

  private Map<String, List<Integer>> readNumbersByKey() {
    Map<String, List<Integer>> numbersByKey = new TreeMap<>();
    scenario.readSink("copy", "copies").stream()
        .flatMap(batch -> batch.toJson().stream())
        .map(json -> json.replace("\"", "").split(","))
        .forEach(
            fields ->
                numbersByKey
                    .computeIfAbsent(fields[0], unused -> new ArrayList<>())
                    .add(Integer.parseInt(fields[1])));
    return numbersByKey;
  }
}
