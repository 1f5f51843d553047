package dev.gtflow.control.raft;

import static dev.gtflow.control.raft.MirroredRaftFile.MIRROR_PATH;
import static dev.gtflow.control.raft.MirroredRaftFile.PRIMARY_PATH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RaftStoreTest {
  private static final Voter VOTER = new Voter("n0", 1, new Peer("n0", 1));
  private static final int RECORD_COUNT = 3;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedDisk disk = simulator.createDisk();
  private final List<Integer> endOffsets = new ArrayList<>();
  private SimulatedProcess process = simulator.startNode(VOTER.address(), disk);
  private RaftStore store = new RaftStore(process);

  @BeforeEach
  void writeRecords() throws IOException {
    openStore(VOTER);
    for (int term = 1; term <= RECORD_COUNT; term++) {
      writeTerm(term);
      endOffsets.add(readFile(PRIMARY_PATH).length());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {PRIMARY_PATH, MIRROR_PATH})
  void readsEveryRecordAfterAnyBitFlipInOneFileWithoutWriting(String path) {
    for (int offset = 0; offset < getFileSize(); offset++) {
      SimulatedDisk damaged = disk.copy();
      damaged.flipBit(path, offset);
      SimulatedDisk expected = damaged.copy();

      assertThat(loadStore(damaged)).isEqualTo(RECORD_COUNT);
      assertThat(store.getLog().getLastTerm()).isEqualTo(RECORD_COUNT);
      assertThat(damaged.hasSameContent(expected)).isTrue();
    }
  }

  @Test
  void reportsDamageToBothCopiesOfAnyRecordIncludingTheLast() {
    for (int offset = 0; offset < getFileSize(); offset++) {
      SimulatedDisk damaged = disk.copy();
      damaged.flipBit(PRIMARY_PATH, offset);
      damaged.flipBit(MIRROR_PATH, offset);

      assertThat(loadStore(damaged)).isEqualTo(RaftStore.CORRUPT);
    }
  }

  @Test
  void combinesFilesThatAreDamagedInDifferentRecordsAndRepairsBoth() throws IOException {
    disk.flipBit(PRIMARY_PATH, getFileSize() - 1);
    disk.flipBit(MIRROR_PATH, 0);

    assertThat(loadStore(disk)).isEqualTo(RECORD_COUNT);
    openStore(VOTER);

    assertThat(readFile(PRIMARY_PATH)).isEqualTo(readFile(MIRROR_PATH));
  }

  @ParameterizedTest
  @ValueSource(strings = {PRIMARY_PATH, MIRROR_PATH})
  void survivesUnreadableOrMissingFile(String path) {
    disk.markSectorUnreadable(path, 0);
    assertThat(loadStore(disk)).isEqualTo(RECORD_COUNT);

    disk.loseFile(path);
    assertThat(loadStore(disk)).isEqualTo(RECORD_COUNT);
  }

  @Test
  void dropsTornRecordThatNeverReachedTheMirror() throws IOException {
    disk.replaceFile(MIRROR_PATH, readFile(MIRROR_PATH).slice(0, endOffsets.get(RECORD_COUNT - 2)));
    disk.flipBit(PRIMARY_PATH, getFileSize() - 1);

    assertThat(loadStore(disk)).isEqualTo(RECORD_COUNT - 1);
  }

  @Test
  void scrubRepairsDamageToBothFilesFromMemory() {
    disk.flipBit(PRIMARY_PATH, 20);
    disk.flipBit(MIRROR_PATH, 20);

    simulator.runFor(Duration.ofSeconds(61));

    assertThat(loadStore(disk)).isEqualTo(RECORD_COUNT + 1);
    assertThat(store.getLog().getLastTerm()).isEqualTo(RECORD_COUNT);
  }

  @Test
  void scrubLeavesIntactFilesUnchanged() {
    simulator.runFor(Duration.ofMinutes(5));

    assertThat(store.getPosition()).isEqualTo(RECORD_COUNT);
  }

  @Test
  void recoversFromFailedSyncByWritingNewFiles() {
    disk.failNextSync();
    writeTerm(RECORD_COUNT + 1);
    assertThat(store.isDurable()).isTrue();

    loadStore(disk);

    assertThat(store.getLog().getLastTerm()).isEqualTo(RECORD_COUNT + 1);
  }

  @Test
  void archivesFilesOfEachEarlierIncarnationAtTheFirstWrite() throws IOException {
    List<Bytes> contents = new ArrayList<>();
    for (int incarnation = 2; incarnation <= 3; incarnation++) {
      contents.add(readFile(PRIMARY_PATH));
      SimulatedDisk expected = disk.copy();
      loadStore(disk);
      openStore(new Voter(VOTER.nodeId(), incarnation, VOTER.address()));
      assertThat(disk.hasSameContent(expected)).isTrue();
      writeTerm(1);
    }

    assertThat(List.of(readFile(PRIMARY_PATH + ".old-1"), readFile(MIRROR_PATH + ".old-2")))
        .isEqualTo(contents);
  }

  /** Restarts after a power loss, and returns the position. */
  private long loadStore(SimulatedDisk source) {
    process.losePower();
    process = simulator.startNode(VOTER.address(), source);
    store = new RaftStore(process);
    return simulator.await(store.load(), RaftCluster.TIMEOUT);
  }

  private void openStore(Voter owner) {
    store.open(owner, List.of(VOTER), position -> {});
    simulator.runFor(Duration.ofSeconds(1));
  }

  private void writeTerm(int term) {
    store.setTerm(term, Optional.of(VOTER));
    store.appendEntries(
        List.of(new RaftEntry(term, term, Bytes.encodeUtf8("batch"), Optional.empty())));
    simulator.runFor(Duration.ofSeconds(2));
  }

  private int getFileSize() {
    return endOffsets.get(RECORD_COUNT - 1);
  }

  private Bytes readFile(String path) throws IOException {
    return disk.readFile(path).orElseThrow();
  }
}
