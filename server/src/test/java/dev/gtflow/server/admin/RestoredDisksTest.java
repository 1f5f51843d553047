package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.client.Cursor;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All disks return to copies, after which epochs and offsets repeat with other records. */
class RestoredDisksTest {
  private final AdminCluster cluster = new AdminCluster(1);
  private final Map<String, SimulatedDisk> copies = new TreeMap<>();
  private Cursor cursorAtCopy;

  @BeforeEach
  void copyDisks() {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    cursorAtCopy = sendAndRead(Optional.empty(), "x,1").cursor();
    Stream.of("a", "b", "c").forEach(id -> copies.put(id, cluster.getProcess(id).getDisk().copy()));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void cursorContinuesOnlyItsOwnHistory(boolean hasRestart, boolean hasRepartitioning) {
    if (hasRestart) {
      copies.keySet().forEach(cluster::restartNode);
    }
    if (hasRepartitioning) {
      cluster.awaitResult(cluster.admin.repartitionJob(AdminCluster.JOB, Optional.of(2), Map.of()));
    }
    Cursor lostCursor = sendAndRead(Optional.of(cursorAtCopy), "x,2").cursor();

    copies.forEach((id, disk) -> cluster.restartNode(id, disk, Duration.ZERO));

    assertThat(sendAndRead(Optional.of(cursorAtCopy), "x,10", "x,20").records())
        .extracting(SumJob.Sum::total)
        .containsExactly(11L, 31L);
    assertThatThrownBy(() -> cluster.readPage("sums", SumJob.Sum.class, Optional.of(lostCursor)))
        .extracting(failure -> RequestException.from(failure).getCode())
        .isEqualTo(ReadRequest.INVALID_CURSOR);
  }

  private AdminCluster.Page<SumJob.Sum> sendAndRead(Optional<Cursor> cursor, String... lines) {
    cluster.awaitResult(cluster.sendLines(lines));
    cluster.awaitResult(cluster.admin.flushJob(AdminCluster.JOB, AdminCluster.TIMEOUT));
    return cluster.readPage("sums", SumJob.Sum.class, cursor);
  }
}
