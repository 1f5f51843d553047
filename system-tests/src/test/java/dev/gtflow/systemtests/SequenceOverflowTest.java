package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkReader;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.wire.WireReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Takes a producer's sequence, a channel's sequence and a sink's offset past 2^31 and 2^32. */
@SlowTest
class SequenceOverflowTest {
  private static final long RECORD_COUNT = (1L << 32) + 50_000_000;
  // A prime length, so that a position that is wrong by a power of two has another letter.
  private static final byte[] LETTERS = "abcdefghijklmnopqrstuvw".getBytes(StandardCharsets.UTF_8);

  @RegisterExtension final Scenario scenario = new Scenario();

  @Test
  @Timeout(value = 1, unit = TimeUnit.HOURS)
  void copiesMoreRecordsThan32BitsCanCount() throws Exception {
    scenario.startCluster(1);
    DeployOptions options =
        new DeployOptions(Map.of("copy", "true"), Optional.of(1), Map.of(), false, Map.of());
    scenario.job.getAdmin().deployJob("copy", JobJars.buildJar(CountingJob.class), options).join();
    CompletableFuture<Void> sending = CompletableFuture.runAsync(this::sendRecords);
    long readCount = 0;
    long restartCount = 1L << 31;
    try (SinkReader reader =
        scenario.job.getClient().openReader("copy", "copies", ReaderOptions.FOLLOW)) {
      while (readCount < RECORD_COUNT) {
        SinkBatch batch = reader.poll(Scenario.PROGRESS_LIMIT).orElseThrow();
        assertThat(batch.firstOffset()).isEqualTo(readCount);
        assertThat(countExpectedRecords(batch)).isEqualTo(batch.recordCount());
        readCount += batch.recordCount();
        if (readCount > restartCount) {
          restartCount *= 2;
          scenario.cluster.stop();
          scenario.cluster.start();
        }
      }
      sending.join();
      scenario.job.getAdmin().flushJob("copy", Scenario.PROGRESS_LIMIT).join();
      assertThat(reader.poll(Duration.ofSeconds(2))).isEmpty();
    }
    assertThat(readCount).isEqualTo(RECORD_COUNT);
  }

  private void sendRecords() {
    try (Producer producer =
        scenario.job.getClient().openProducer("copy", "lines", ProducerOptions.DEFAULT)) {
      for (long index = 0; index < RECORD_COUNT; index++) {
        producer.send(LETTERS, (int) (index % LETTERS.length), 1);
      }
      producer.flush();
      assertThat(producer.getAcknowledgedCount()).isEqualTo(RECORD_COUNT);
    }
  }

  private static int countExpectedRecords(SinkBatch batch) {
    WireReader records = new WireReader(batch.records());
    int count = 0;
    while (records.hasRemaining()
        && records.readVarInt() == 1
        && records.readByte() == LETTERS[(int) ((batch.firstOffset() + count) % LETTERS.length)]) {
      count++;
    }
    return count;
  }
}
