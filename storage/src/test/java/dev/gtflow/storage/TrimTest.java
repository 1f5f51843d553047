package dev.gtflow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.wire.Bytes;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A trim frees the space of every server that holds the entries. */
class TrimTest {
  private static final int ENTRY_COUNT = 40;
  private static final Bytes ENTRY = Bytes.wrap(new byte[64 << 10]);

  private final TestCluster cluster =
      TestCluster.startCluster(1, 3, StorageSettings.DEFAULT.withJournalFileBytes(256 << 10));
  private final LogId logId = new LogId(new TaskId(1, 0, 0), LogId.Kind.OUTPUT, "out");
  private final TestServer owner = cluster.servers.get(0);
  private final TestServer member = cluster.servers.get(2);
  private final Log log =
      cluster.awaitResult(
          owner.openLog(
              logId, cluster.controller.assignTask(logId.task(), owner.getId()), () -> {}));

  @BeforeEach
  void appendEntries() {
    for (int index = 0; index < ENTRY_COUNT; index++) {
      cluster.awaitResult(log.append(ENTRY));
    }
    cluster.awaitPositionReports();
  }

  @Test
  void reachesAServerThatWasDown() {
    member.getProcess().kill();
    trimLog();
    cluster.startServers(List.of(member));
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertOneEntryRemains();
  }

  @Test
  void freesMostOfARebuiltExtent() {
    member.getProcess().kill();
    member.replaceDisk(cluster.simulator.createDisk());
    cluster.startServers(List.of(member));
    cluster.simulator.runFor(Duration.ofSeconds(20));
    assertThat(getOutputBytes()).isGreaterThanOrEqualTo((long) ENTRY_COUNT * ENTRY.length());
    trimLog();

    assertOneEntryRemains();
    owner.getDisk().failReadsIf(path -> true);
    cluster.servers.get(1).getDisk().failReadsIf(path -> true);
    assertThat(cluster.awaitResult(log.read(ENTRY_COUNT - 1, 1))).containsExactly(ENTRY);
  }

  private void trimLog() {
    log.trim(ENTRY_COUNT - 1);
    cluster.simulator.runFor(Duration.ofSeconds(10));
  }

  private void assertOneEntryRemains() {
    assertThat(getOutputBytes()).isBetween((long) ENTRY.length(), 2L * ENTRY.length());
  }

  private long getOutputBytes() {
    return member.getStorage().getDiskUsage().historyBytes();
  }
}
