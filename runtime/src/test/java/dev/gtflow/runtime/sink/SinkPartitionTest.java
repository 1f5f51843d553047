package dev.gtflow.runtime.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.read.EncodedChunk;
import dev.gtflow.protocol.read.RecordAttributes;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.checkpoint.ManualLog;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SinkPartitionTest {
  /** Records take 10 bytes, so a block has 10 to 40 of them. */
  private static final SinkSettings SETTINGS = new SinkSettings(400, 3_200, 200);

  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop =
      simulator.startNode(new Peer("node", 1), simulator.createDisk()).getMainLoop();
  private final ManualLog log = new ManualLog();
  private final SinkPartition partition = createPartition();

  @Test
  void busySinkWritesRecordsOnlyAsBlocks() {
    writeRecords(partition, 0, 95);
    assertThat(partition.prepareSection()).isFalse();
    log.completeAppends(3);
    assertThat(partition.prepareSection()).isTrue();

    CheckpointSection section = partition.writeSection();

    assertThat(decodeSection(section).pendingBlocks()).isEmpty();
    assertThat(decodeSection(section).chunks()).isEmpty();
    assertThat(partition.readRecords(0, 1_000, false).join()).isEmpty();
    section.onDurable().run();
    assertThat(readRecords(partition, 7)).isEqualTo(createRecords(7, 95));
    assertThat(readRecords(restorePartition(section), 7)).isEqualTo(createRecords(7, 95));
  }

  @Test
  void checkpointIncludesBlocksOfStalledLogAfterTimeout() {
    writeRecords(partition, 0, 95);
    assertThat(partition.prepareSection()).isFalse();
    writeRecords(partition, 95, 98);
    simulator.runFor(Duration.ofMillis(150));
    assertThat(partition.prepareSection()).isTrue();

    CheckpointSection section = partition.writeSection();
    log.dropPendingAppends();

    assertThat(readRecords(restorePartition(section), 0)).isEqualTo(createRecords(0, 98));
  }

  @Test
  void slowSinkNeitherWaitsNorRepeatsRecordsInCheckpoints() {
    for (int start = 0; start < 30; start += 6) {
      writeRecords(partition, start, start + 6);
      assertThat(partition.prepareSection()).isTrue();

      SinkPartition.Section section = decodeSection(partition.writeSection());

      assertThat(section.pendingBlocks()).isEmpty();
      assertThat(section.chunks()).hasSize(1);
    }
    assertThat(log.entries).hasSize(2);
  }

  @Test
  void blocksAreAppendedInGroupsUpToTheBufferSize() {
    writeRecords(partition, 0, 159);
    assertThat(log.entries).isEmpty();
    writeRecords(partition, 159, 319);
    assertThat(log.entries).hasSize(4);
    assertThat(partition.hasCapacity()).isTrue();
    writeRecords(partition, 319, 320);
    assertThat(partition.hasCapacity()).isFalse();
  }

  @Test
  void checkpointOmitsTrimmedRanges() {
    writeRecords(partition, 0, 40);
    CheckpointSection first = commitBlocks(partition);
    writeRecords(partition, 40, 80);
    commitBlocks(partition);
    SinkPartition successor = restorePartition(first);
    writeRecords(successor, 40, 80);
    assertThat(decodeSection(commitBlocks(successor)).blocks().ranges()).hasSize(2);

    successor.trimBlocks(header -> header.endOffset() > 40).join();

    CheckpointSection last = commitBlocks(successor);
    assertThat(decodeSection(last).blocks().ranges()).hasSize(1);
    assertThat(readRecords(restorePartition(last), 0)).isEqualTo(createRecords(40, 80));
  }

  @Test
  void checkpointsDoNotGrowWithTheNumberOfFailovers() {
    List<CheckpointSection> sections = new ArrayList<>();
    for (int start = 0; start < 800; start += 40) {
      SinkPartition owner = restorePartition(sections.toArray(CheckpointSection[]::new));
      assertThat(readRecords(owner, 0)).isEqualTo(createRecords(0, start));
      writeRecords(owner, start, start + 40);
      sections.add(commitBlocks(owner));
      writeRecords(owner, 1_000, 1_040);
      commitBlocks(owner);
    }
    SinkPartition last = restorePartition(sections.toArray(CheckpointSection[]::new));

    assertThat(decodeSection(last.writeSection()).blocks().ranges()).hasSize(8);
    last.beginSnapshot();
    assertThat(readRecords(restorePartition(last.writeSection()), 0))
        .isEqualTo(createRecords(0, 800));
  }

  @Test
  void oneReadReturnsConsecutiveBlocksButNoAbandonedOne() {
    writeRecords(partition, 0, 120);
    CheckpointSection first = commitBlocks(partition);
    writeRecords(partition, 1_000, 1_040);
    commitBlocks(partition);
    SinkPartition successor = restorePartition(first);
    writeRecords(successor, 120, 160);
    SinkPartition restored = restorePartition(commitBlocks(successor));

    List<EncodedChunk> chunks = restored.readRecords(0, 10_000, false).join();

    assertThat(chunks).extracting(EncodedChunk::getEndOffset).containsExactly(40L, 80L, 120L);
    assertThat(readRecords(restored, 120)).isEqualTo(createRecords(120, 160));
  }

  @Test
  void trimDuringRestoreSearchesNoBlock() {
    writeRecords(partition, 0, 80);
    SinkPartition restoring = createPartition();
    restoring.restoreSection(Bytes.concatenate(commitBlocks(partition).parts()));
    List<Block.Header> searchedHeaders = new ArrayList<>();

    restoring.trimBlocks(searchedHeaders::add).join();

    assertThat(searchedHeaders).isEmpty();
  }

  /** Each epoch adds another kind of attributes, as upgrades may, in small or large checkpoints. */
  @ParameterizedTest
  @ValueSource(ints = {3, 95})
  void recordsKeepTheirAttributesThroughBlocksSlicesAndRestores(int sectionRecordCount) {
    List<CheckpointSection> sections = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (int epoch = 0; epoch < 3; epoch++) {
      SinkPartition owner = restorePartition(sections.toArray(CheckpointSection[]::new));
      owner.setKind(epoch == 0 ? RecordAttributes.Kind.UNKNOWN : RecordAttributes.Kind.HASHED);
      for (int count = 1; count <= 5 * sectionRecordCount; count++) {
        int offset = expected.size();
        if (epoch > 0) {
          owner.addHash(-offset);
        }
        if (epoch > 1) {
          owner.setTime(1000 + offset % 7);
          owner.advanceMark(offset);
        }
        writeRecords(owner, offset, offset + 1);
        expected.add((epoch > 0 ? -offset : "-") + " " + (epoch > 1 ? 1000 + offset % 7 : "-"));
        if (count % sectionRecordCount == 0) {
          sections.add(commitBlocks(owner));
        }
      }
    }

    SinkPartition restored = restorePartition(sections.toArray(CheckpointSection[]::new));

    assertThat(restored.getCommittedMarkMillis()).isEqualTo(expected.size() - 1);
    for (int offset = 0; offset < expected.size(); offset++) {
      EncodedChunk chunk = restored.readRecords(offset, 10_000, false).join().get(0);
      RecordAttributes attributes = chunk.attributes();
      int last = chunk.recordCount() - 1;
      assertThat(
              (attributes.hasHashes() ? attributes.getHash(last) : "-")
                  + " "
                  + (attributes.hasTimes() ? attributes.decodeTimes()[last] : "-"))
          .isEqualTo(expected.get(offset + last));
      assertThat(attributes.getMarkMillis()).isLessThan(chunk.getEndOffset());
    }
  }

  private SinkPartition createPartition() {
    BlockLog blocks = new BlockLog(() -> CompletableFuture.completedFuture(log));
    return new SinkPartition(
        () -> SETTINGS,
        blocks,
        loop,
        new SinkHistory(() -> 0, 1),
        new Metrics().counter("records_total", "Records."));
  }

  private SinkPartition restorePartition(CheckpointSection... sections) {
    SinkPartition restored = createPartition();
    for (CheckpointSection section : sections) {
      restored.restoreSection(Bytes.concatenate(section.parts()));
    }
    restored.finishRestore();
    return restored;
  }

  private CheckpointSection commitBlocks(SinkPartition target) {
    target.prepareSection();
    log.completeAppends(log.pendingAppends.size());
    CheckpointSection section = target.writeSection();
    section.onDurable().run();
    return section;
  }

  private static SinkPartition.Section decodeSection(CheckpointSection section) {
    return WireFormat.of(SinkPartition.Section.class).decode(section.parts().get(0));
  }

  private static List<String> createRecords(int start, int end) {
    return IntStream.range(start, end).mapToObj("%09d"::formatted).toList();
  }

  private static void writeRecords(SinkPartition target, int start, int end) {
    for (String record : createRecords(start, end)) {
      target.write(Bytes.encodeUtf8(record).array(), 0, record.length());
    }
  }

  private static List<String> readRecords(SinkPartition source, long startOffset) {
    List<String> records = new ArrayList<>();
    for (long offset = startOffset; offset < source.getCommittedOffset(); ) {
      EncodedChunk chunk = source.readRecords(offset, 1, false).join().get(0);
      for (WireReader reader = new WireReader(chunk.decode().records()); reader.hasRemaining(); ) {
        records.add(reader.readString());
      }
      offset = chunk.getEndOffset();
    }
    return records;
  }
}
