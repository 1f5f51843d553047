package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.KeyedTimer;
import dev.gtflow.api.operator.Output;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A checkpointed timer blocks a source task that has no sink, in each of its epochs. */
class BlockedTimerTest {
  private static final String JOB = "blocked";

  @RegisterExtension final Scenario scenario = new Scenario();
  @TempDir Path directory;

  /**
   * Its timer never returns if the file of parameter {@code trigger} exists, nor its factory if
   * that is a directory, nor {@code define} if that is its name.
   */
  public static final class TimerJob implements Job {
    @Override
    public void define(Pipeline pipeline, JobParameters parameters) {
      Path trigger = Path.of(parameters.getString("trigger", ""));
      if (trigger.endsWith("define") && Files.exists(trigger)) {
        new Semaphore(0).acquireUninterruptibly();
      }
      Key<String> key = Key.ofString("key");
      var type = Guarantee.orderedBy(key).exactlyOnce();
      Output<Long> output = new Output<>("output", Codecs.LONG);
      pipeline
          .readLines("lines", key, ',', 0)
          .keyBy(key, Object::toString)
          .process(
              "wait",
              type,
              context -> {
                if (Files.isDirectory(trigger)) {
                  new Semaphore(0).acquireUninterruptibly();
                }
                KeyedTimer timer =
                    context.getTimer(
                        "timer",
                        deadline -> {
                          if (Files.exists(trigger)) {
                            new Semaphore(0).acquireUninterruptibly();
                          }
                        });
                return line -> timer.set(context.getCurrentTimeMillis() + 3000);
              },
              output)
          .get(output)
          .keyBy(Key.ofString("total"), Object::toString)
          .reduceCommutative("sum", Long::sum)
          .writeTo("sums", Guarantee.unordered().exactlyOnce());
    }
  }

  @Test
  void taskIsReplacedForANewProducerAndRestartedByResume() throws Exception {
    Path trigger = Files.createFile(directory.resolve("trigger"));
    scenario.startCluster(1);
    AdminClient admin = scenario.job.getAdmin();
    deployJob(trigger);
    sendLine();
    scenario.waitUntil(
        "the block", Scenario.PROGRESS_LIMIT, () -> fetchStallCause().contains("has not returned"));

    admin.changeJob(JOB, ChangeJob.Action.RESUME).get(30, TimeUnit.SECONDS);
    CompletableFuture<Void> sent = CompletableFuture.runAsync(this::sendLine);
    scenario.waitUntil(
        "a suspended replacement",
        Duration.ofMinutes(1),
        () -> fetchStallCause().contains("since epoch"));

    Files.delete(trigger);
    admin.changeJob(JOB, ChangeJob.Action.RESUME).get(30, TimeUnit.SECONDS);
    assertThat(sent).succeedsWithin(Scenario.PROGRESS_LIMIT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"factory", "define"})
  @SlowTest
  void sinkStaysReadableWhileCodeBlocksARestore(String triggerName) throws Exception {
    Path trigger = directory.resolve(triggerName);
    scenario.startCluster(1);
    deployJob(trigger);
    Files.createDirectory(trigger);
    scenario.cluster.stop();
    scenario.cluster.start();

    assertThat(
            CompletableFuture.supplyAsync(() -> scenario.readSink(JOB, "sums"))
                .get(30, TimeUnit.SECONDS))
        .isEmpty();
  }

  private void deployJob(Path trigger) throws IOException {
    scenario
        .job
        .getAdmin()
        .deployJob(
            JOB,
            JobJars.buildJar(TimerJob.class),
            new DeployOptions(
                Map.of("trigger", trigger.toString()), Optional.of(2), Map.of(), true, Map.of()))
        .join();
  }

  private void sendLine() {
    try (Producer producer =
        scenario.job.getClient().openProducer(JOB, "lines", ProducerOptions.DEFAULT)) {
      producer.sendLine("key");
      producer.flush();
    }
  }

  private String fetchStallCause() {
    return String.valueOf(scenario.job.fetchStatus().findJob(JOB).orElseThrow().stallCause());
  }
}
