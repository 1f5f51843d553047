package dev.gtflow.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HttpMemoryTest {
  private static final int MEBIBYTE = 1 << 20;

  private long nowNanos;
  private final EmbeddedChannel channel = new EmbeddedChannel();

  /** A pool gets 4 MiB while the others are empty. */
  private final HttpMemory memory =
      new HttpMemory(new MemoryBudget(8 * MEBIBYTE), channel.eventLoop(), () -> nowNanos);

  private final List<Integer> handledProducers = new ArrayList<>();

  @Test
  void bodiesForAStalledPartitionYieldAndThenDelayOnlyEachOther() {
    for (int producer = 0; producer < 8; producer++) {
      repeatStalledBody(memory.createLease(), producer);
    }
    advanceTime(Duration.ofSeconds(30));
    assertThat(handledProducers).contains(0, 1, 2, 3, 4, 5, 6, 7);

    HttpMemory.Lease healthy = memory.createLease();
    CompletableFuture<Void> grant = new CompletableFuture<>();
    assertThat(healthy.growTo(2 * MEBIBYTE, () -> grant.complete(null))).isFalse();
    advanceTime(Duration.ofSeconds(2));
    assertThat(grant).isDone();

    healthy.resetTo(0);
    advanceTime(Duration.ofSeconds(30));
    assertThat(healthy.growTo(2 * MEBIBYTE, () -> {})).isTrue();
  }

  @Test
  void smallerBodiesDoNotOvertakeALargeOneForever() {
    HttpMemory.Lease holder = memory.createLease();
    holder.growTo(4 * MEBIBYTE, () -> {});
    List<String> grants = new ArrayList<>();
    memory.createLease().growTo(4 * MEBIBYTE, () -> grants.add("large"));
    advanceTime(Duration.ofSeconds(20));
    memory.createLease().growTo(MEBIBYTE, () -> grants.add("small"));

    holder.resetTo(0);
    channel.runPendingTasks();

    assertThat(grants).containsExactly("large");
  }

  @Test
  void pageWaitsForMemoryAndEndsByTheSizeOfItsJson() throws IOException {
    int recordCount = 3_000;
    WireWriter records = new WireWriter();
    for (int index = 0; index < recordCount; index++) {
      // JSON escapes each of these with six bytes.
      records.writeString("\1".repeat(1_000));
    }
    TaskId task = new TaskId(1, 0, 0);
    SinkPage page =
        new SinkPage(
            List.of(
                new SinkBatch(0, 0, 0, recordCount, records.toBytes(), Codecs.STRING.getSchema())),
            rest ->
                new Cursor(
                    1,
                    "out",
                    Map.of(
                        task,
                        rest.stream()
                            .mapToLong(SinkBatch::firstOffset)
                            .min()
                            .orElse(recordCount))));
    HttpMemory.Lease download = memory.createLease();
    download.holdReply(new byte[4 * MEBIBYTE]);

    CompletableFuture<Bytes> json =
        PageRead.readJson(
            reserveMemory -> CompletableFuture.completedFuture(page),
            memory.createLease(),
            channel.eventLoop(),
            channel.eventLoop());
    advanceTime(Duration.ofSeconds(1));
    assertThat(json).isNotDone();
    download.resetTo(0);
    channel.runPendingTasks();

    assertThat(json).isCompleted();
    assertThat(json.join().length())
        .isBetween(PageRead.BULK_PAGE_BYTES, PageRead.BULK_PAGE_BYTES + 100_000);
    JsonNode body = new ObjectMapper().readTree(json.join().toArray());
    assertThat(Cursor.decode(body.get("cursor").asText()).offsets())
        .containsEntry(task, (long) body.get("records").size());
  }

  private void repeatStalledBody(HttpMemory.Lease lease, int producer) {
    Runnable handleBody =
        () -> {
          handledProducers.add(producer);
          lease.beginHandling(
              () -> {
                lease.recordOutcome(/* isUnavailable= */ true);
                repeatStalledBody(lease, producer);
              });
        };
    lease.beginRequest(producer);
    if (lease.growTo(MEBIBYTE, handleBody)) {
      handleBody.run();
    }
  }

  private void advanceTime(Duration duration) {
    for (long endNanos = nowNanos + duration.toNanos(); nowNanos < endNanos; ) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
      channel.advanceTimeBy(100, TimeUnit.MILLISECONDS);
      channel.runPendingTasks();
    }
  }
}
