package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.bench.measure.NodeMetrics;
import dev.gtflow.bench.measure.ResourceMeter;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends the same traffic through each channel type, and prints what a record costs the cluster. */
@SlowTest
class ChannelCostTest {
  private static final String JOB = "channels";
  private static final int LINE_LENGTH = 80;
  private static final int KEY_COUNT = 10_000;
  private static final int ROUND_COUNT = 1_500;
  private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Published figures need more than one pass, so that they exclude JIT compilation. */
  private static final int WARMUP_PASS_COUNT = Integer.getInteger("warmupPassCount", 1);

  @RegisterExtension final Scenario scenario = new Scenario();

  @ParameterizedTest
  @CsvSource({
    "true,true,true",
    "true,true,false",
    "false,true,false",
    "true,false,true",
    "true,false,false",
    "false,false,false"
  })
  void checkpointsRecordsOnlyWhereTheTypeRequiresIt(
      boolean isOrdered, boolean isExactlyOnce, boolean isShuffled) throws Exception {
    scenario.startCluster(3);
    Map<String, String> parameters =
        new TreeMap<>(
            Map.of(
                "ordered",
                "" + isOrdered,
                "exactlyOnce",
                "" + isExactlyOnce,
                "shuffled",
                "" + isShuffled));
    DeployOptions options =
        new DeployOptions(parameters, Optional.of(3), Map.of(), false, Map.of());
    scenario.job.getAdmin().deployJob(JOB, JobJars.buildJar(ChannelTypeJob.class), options).join();
    ResourceMeter meter = new ResourceMeter(scenario.cluster);
    for (int pass = 0; pass < WARMUP_PASS_COUNT; pass++) {
      sendLines();
    }

    String token = scenario.job.getConfig().token();
    long warmupNetworkBytes = meter.fetchReceivedBytes(token);
    ResourceMeter.Usage before = meter.sampleUsage();
    sendLines();
    ResourceMeter.Usage after = meter.sampleUsage();
    long networkBytes = meter.fetchReceivedBytes(token) - warmupNetworkBytes;

    long recordCount = (long) KEY_COUNT * ROUND_COUNT;
    long checkpointBytes = 0;
    for (LocalNode node : scenario.cluster.getNodes()) {
      checkpointBytes +=
          NodeMetrics.fetchMetrics("http://127.0.0.1:" + node.httpPort(), token)
              .sumSamples("gtflow_channel_checkpoint_bytes_total");
    }
    int passCount = WARMUP_PASS_COUNT + 1;
    long bytesPerRecord = checkpointBytes / (passCount * recordCount);
    System.out.printf(
        "channel cost %s: %d ns of CPU, %d network bytes and %d checkpoint bytes per record%n",
        parameters,
        (after.cpuNanos() - before.cpuNanos()) / recordCount,
        networkBytes / recordCount,
        bytesPerRecord);
    int markedCount =
        scenario.readSink(JOB, "marked").stream().mapToInt(SinkBatch::recordCount).sum();
    assertThat(markedCount)
        .isBetween(
            passCount * ROUND_COUNT, isExactlyOnce ? passCount * ROUND_COUNT : Integer.MAX_VALUE);
    assertThat(bytesPerRecord / (LINE_LENGTH + 1)).isEqualTo(isExactlyOnce ? 2 : 1);
  }

  /** Sends a million lines per second, one marked line in each round, and waits for the output. */
  private void sendLines() throws InterruptedException {
    List<byte[]> lines = new ArrayList<>();
    for (int key = 0; key < KEY_COUNT; key++) {
      String line = "%05d,".formatted(key) + "x".repeat(LINE_LENGTH - 7) + (key == 0 ? "!" : ".");
      lines.add(Bytes.encodeUtf8(line).toArray());
    }
    try (Producer producer =
        scenario.job.getClient().openProducer(JOB, "lines", ProducerOptions.DEFAULT)) {
      long startNanos = System.nanoTime();
      for (int round = 0; round < ROUND_COUNT; round++) {
        TimeUnit.NANOSECONDS.sleep(startNanos + round * ROUND_NANOS - System.nanoTime());
        lines.forEach(line -> producer.send(line, 0, line.length));
      }
    }
    scenario.job.getAdmin().flushJob(JOB, Scenario.PROGRESS_LIMIT).join();
  }
}
