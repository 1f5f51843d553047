package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.bench.measure.StallWindow;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** User code that fails on one record, next to a fleet job under load. */
@SlowTest
class UserCodeFailureTest {
  private static final String JOB = "counting";

  @RegisterExtension final Scenario scenario = new Scenario();
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"throw", "block", "wait", "exit", "array", "allocate"})
  @SuppressWarnings("try")
  void stopsOnlyThatTaskUntilItIsResumedOrReturns(String action) throws Exception {
    scenario.startCluster(3);
    scenario.startSteadyLoad(true);
    scenario
        .job
        .getAdmin()
        .deployJob(JOB, JobJars.buildJar(CountingJob.class), DeployOptions.DEFAULT)
        .join();
    Path trigger = Files.createFile(directory.resolve("trigger"));
    String failingKey = findKey(0);
    String otherKey = findKey(1);
    try (Producer failing = openProducer();
        Producer other = openProducer();
        // After a failed assertion, close() would wait for the suspended task without a timeout.
        AutoCloseable abortOnExit = failing::abort) {
      failing.sendLine(failingKey);
      failing.flush();
      StallWindow window = scenario.faults.openWindow("user code failure", action);
      failing.sendLine(failingKey);
      failing.sendLine(String.join(",", failingKey, action, trigger.toString()));
      failing.sendLine(failingKey);
      scenario.waitUntil("a stall cause", Scenario.PROGRESS_LIMIT, () -> fetchStallCause() != null);
      Thread.sleep(15_000);
      assertThat(fetchStallCause()).contains("count");
      other.sendLine(otherKey);
      other.flush();

      assertThat(readCounts(otherKey)).containsExactly(1L);
      assertThat(readCounts(failingKey)).startsWith(1L).doesNotContain(3L);
      assertThat(fetchStallCause()).contains("count");
      scenario.assertProgress(window, Duration.ofSeconds(10));

      assertThat(scenario.job.fetchStatus().nodes()).allMatch(node -> node.state().equals("up"));
      Files.delete(trigger);
      if (!action.equals("wait")) {
        scenario.job.getAdmin().changeJob(JOB, ChangeJob.Action.RESUME).join();
      }
      failing.flush();
    }
    assertThat(readCounts(failingKey)).containsExactly(1L, 2L, 3L, 4L);
    scenario.assertExactHistory();
  }

  private Producer openProducer() {
    return scenario.job.getClient().openProducer(JOB, "lines", ProducerOptions.DEFAULT);
  }

  private String fetchStallCause() {
    return scenario.job.fetchStatus().findJob(JOB).orElseThrow().stallCause();
  }

  private List<Long> readCounts(String key) {
    return scenario.readSink(JOB, "counts").stream()
        .flatMap(batch -> batch.decode(Codecs.ofRecord(CountingJob.Count.class)).stream())
        .filter(count -> count.key().equals(key))
        .map(CountingJob.Count::count)
        .toList();
  }

  private String findKey(int partition) {
    int partitionCount = scenario.listTasks(JOB).size();
    return IntStream.range(0, 1000)
        .mapToObj(index -> "key" + index)
        .filter(
            key ->
                Partitioner.computePartition(
                        key.getBytes(StandardCharsets.UTF_8), 0, key.length(), partitionCount)
                    == partition)
        .findFirst()
        .orElseThrow();
  }
}
