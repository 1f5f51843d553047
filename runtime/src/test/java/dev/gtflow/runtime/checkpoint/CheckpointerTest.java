package dev.gtflow.runtime.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointerTest {
  private static final CheckpointLimits LIMITS = new CheckpointLimits(16, 20_000);
  private static final int KEY_COUNT = 20;

  private final ManualLog log = new ManualLog();

  @Test
  void releasesEachCheckpointOnlyWhenItsLastFragmentIsDurable() {
    Counters counters = new Counters();
    Checkpointer checkpointer = restoreInto(counters);
    IntStream.range(0, KEY_COUNT).forEach(counters::incrementKey);

    checkpointer.commit();

    assertThat(log.pendingAppends).hasSize(3);
    log.completeAppends(2);
    assertThat(counters.releasedValues).containsOnly(0);
    log.completeAppends(1);
    assertThat(counters.releasedValues).containsOnly(1);
    assertThat(checkpointer.hasChanges()).isFalse();
  }

  @Test
  void boundsTheCheckpointsInFlight() {
    Counters counters = new Counters();
    Checkpointer checkpointer = restoreInto(counters);
    for (int index = 0; index < 4; index++) {
      assertThat(checkpointer.prepareCommit()).isTrue();
      counters.incrementKey(0);
      checkpointer.commit();
    }

    assertThat(checkpointer.prepareCommit()).isFalse();
    log.completeAppends(1);
    assertThat(checkpointer.prepareCommit()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void restoresTheLastDurableCheckpointFromABoundedLog(long seed) {
    Random random = new Random(seed);
    long[] expected = new long[KEY_COUNT];
    for (int epoch = 0; epoch < 100; epoch++) {
      Counters counters = new Counters();
      Checkpointer checkpointer = restoreInto(counters);
      assertThat(counters.values).isEqualTo(expected);
      counters.releasedValues = expected;
      for (int step = random.nextInt(60); step > 0; step--) {
        random.ints(1 + random.nextInt(12), 0, KEY_COUNT).forEach(counters::incrementKey);
        checkpointer.commit();
        log.completeAppends(random.nextInt(log.pendingAppends.size() + 1));
      }
      log.dropPendingAppends();
      expected = counters.releasedValues;
    }

    assertThat(log.getEndIndex()).isGreaterThan(3000);
    assertThat(log.getEndIndex() - log.getFirstIndex()).isLessThan(150);
  }

  @Test
  void aSnapshotOverEarlierEntriesEndsWithAnAppendThatCarriesItsTrim() {
    Counters counters = new Counters();
    counters.incrementKey(0);
    log.entries.add(Bytes.wrap(new byte[] {9, 3}));
    CompletableFuture<Void> written =
        new Checkpointer(log, Map.of("c", counters), LIMITS, new Metrics()).writeSnapshot();

    while (log.getFirstIndex() == 0) {
      log.completeAppends(1);
    }

    assertThat(written).isNotDone();
    log.completeAppends(1);
    assertThat(written).isCompleted();
  }

  @Test
  void refusesAnUnknownFormatVersion() {
    log.entries.add(Bytes.wrap(new byte[] {9, 3}));

    assertThatThrownBy(() -> restoreInto(new Counters())).hasMessageContaining("version is 9");
  }

  @Test
  void refusesAnUnknownSection() {
    Counters counters = new Counters();
    Checkpointer checkpointer = restoreInto(counters);
    counters.incrementKey(0);
    checkpointer.commit();
    log.completeAppends(1);

    assertThatThrownBy(() -> new CheckpointReplay(Map.of(), name -> false).replaySource(log).join())
        .hasMessageContaining("unknown section \"c\"");
  }

  private Checkpointer restoreInto(Counters counters) {
    Checkpointer checkpointer = new Checkpointer(log, Map.of("c", counters), LIMITS, new Metrics());
    checkpointer.restore(new CheckpointReplay(Map.of("c", counters), name -> false)).join();
    return checkpointer;
  }

  /** Logs changed keys, and three more keys per section during a snapshot pass. */
  private static final class Counters implements CheckpointParticipant {
    final long[] values = new long[KEY_COUNT];
    long[] releasedValues = new long[KEY_COUNT];
    private final BitSet changedKeys = new BitSet();
    private int snapshotCursor = KEY_COUNT;

    void incrementKey(int key) {
      values[key]++;
      changedKeys.set(key);
    }

    @Override
    public boolean hasChanges() {
      return !changedKeys.isEmpty();
    }

    @Override
    public CheckpointSection writeSection() {
      int sliceEnd = Math.min(KEY_COUNT, snapshotCursor + 3);
      changedKeys.set(snapshotCursor, sliceEnd);
      snapshotCursor = sliceEnd;
      WireWriter writer = new WireWriter();
      changedKeys.stream()
          .forEach(
              key -> {
                writer.writeVarInt(key);
                writer.writeVarLong(values[key]);
              });
      changedKeys.clear();
      long[] checkpointed = values.clone();
      return new CheckpointSection(writer.toBytes(), () -> releasedValues = checkpointed);
    }

    @Override
    public void restoreSection(Bytes section) {
      WireReader reader = new WireReader(section);
      while (reader.hasRemaining()) {
        values[reader.readVarInt()] = reader.readVarLong();
      }
    }

    @Override
    public void beginSnapshot() {
      snapshotCursor = 0;
    }

    @Override
    public boolean isSnapshotComplete() {
      return snapshotCursor == KEY_COUNT;
    }
  }
}
