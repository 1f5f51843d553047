package dev.gtflow.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.server.admin.AdminCluster;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SinkPagesTest {
  private static final int RANDOM_BYTES_PER_RECORD = 50_000;

  private final Random random = new Random(1);
  private final AdminCluster cluster = new AdminCluster(1);
  private final ClusterConnection connection = cluster.createConnection(Permission.READ);
  private final SinkPages pages =
      new SinkPages(cluster.simulator.startClient(Permission.READ), new JobCalls(connection));
  private final HttpMemory memory =
      new HttpMemory(
          new MemoryBudget(1 << 30),
          new EmbeddedChannel().eventLoop(),
          cluster.simulator::nowNanos);

  @Test
  void sharedPageDoesNotReadTheOldestBlock() throws IOException {
    cluster.awaitResult(cluster.deployJob(Map.of(), Optional.of(1)));
    Optional<Cursor> cursor = Optional.empty();
    int recordCount = 0;
    for (int sentCount = 8; sentCount <= 24; sentCount += 8) {
      cluster.awaitResult(
          cluster.sendLines(Stream.generate(this::createLine).limit(8).toArray(String[]::new)));
      while (recordCount < sentCount) {
        JsonNode page = readPage(cursor);
        assertThat(page.get("records")).isNotEmpty();
        recordCount += page.get("records").size();
        cursor = Optional.of(Cursor.decode(page.get("cursor").asText()));
      }
    }
    cluster.awaitResult(cluster.sendLines("shared,1"));
    cluster.simulator.runFor(Duration.ofSeconds(5));
    assertThat(readPage(cursor).findValuesAsText("key")).containsExactly("shared");

    // In simulated time, these requests always fall between two passes of the scrubber.
    List<String> readPaths = new ArrayList<>();
    for (String nodeId : List.of("a", "b", "c")) {
      cluster
          .getProcess(nodeId)
          .getDisk()
          .failReadsIf(
              path -> {
                readPaths.add(path);
                return false;
              });
    }
    long startBytes = cluster.simulator.getNetwork().getByteCount();
    for (int index = 0; index < 20; index++) {
      assertThat(readPage(cursor).findValuesAsText("key")).containsExactly("shared");
    }

    assertThat(readPaths).isEmpty();
    assertThat(cluster.simulator.getNetwork().getByteCount() - startBytes)
        .as("network bytes of all shared pages, which must be below one compressed record")
        .isBetween(1L, (long) RANDOM_BYTES_PER_RECORD);
  }

  @Test
  void shortWaitCoversTheFirstResponseOfEachPartition() throws IOException {
    cluster.awaitResult(cluster.deployJob(Map.of(), Optional.of(2)));
    Optional<Cursor> cursor =
        Optional.of(Cursor.decode(readPage(Optional.empty(), 0).get("cursor").asText()));
    cluster.simulator.getNetwork().setLatency(Duration.ofMillis(10), Duration.ofMillis(11));
    long startNanos = cluster.simulator.nowNanos();
    assertThat(readPage(cursor, 1).get("records")).isEmpty();
    assertThat(Duration.ofNanos(cluster.simulator.nowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(200));

    cluster.awaitResult(cluster.sendLines("stored,1"));
    cluster.simulator.runFor(Duration.ofSeconds(2));

    assertThat(readPage(cursor, 1).findValuesAsText("key")).containsExactly("stored");
  }

  /** Random keys do not compress, so the oldest block leaves the sink's cache. */
  private String createLine() {
    byte[] key = new byte[RANDOM_BYTES_PER_RECORD];
    random.nextBytes(key);
    return HexFormat.of().formatHex(key) + ",1";
  }

  private JsonNode readPage(Optional<Cursor> cursor) throws IOException {
    return readPage(cursor, 30_000);
  }

  private JsonNode readPage(Optional<Cursor> cursor, long waitMillis) throws IOException {
    SinkPages.Query query = new SinkPages.Query(AdminCluster.JOB, "sums", cursor, waitMillis);
    HttpCall call =
        new HttpCall(
            Map.of(),
            Map.of(),
            Bytes.EMPTY,
            connection.getLoop(),
            memory,
            new CompletableFuture<>(),
            /* isStalled= */ false,
            Optional.empty());
    Bytes json =
        cluster.awaitResult(
            CompletableFuture.supplyAsync(() -> pages.readPage(query, call), connection.getLoop())
                .thenCompose(page -> page));
    return new ObjectMapper().readTree(json.toArray());
  }
}
