package dev.gtflow.runtime.checkpoint;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotPolicyTest {
  /** With its overhead, such a checkpoint costs 1 MiB. */
  private static final long CHECKPOINT_BYTES = 1020 << 10;

  @ParameterizedTest
  @CsvSource({"1,16", "4,4", "20,1"})
  void largeCheckpointsOfSmallStateShareOneSnapshot(int checkpointMebibytes, int expectedCount) {
    SnapshotPolicy policy = new SnapshotPolicy(CheckpointLimits.DEFAULT.minDeltaBytes());
    int checkpointCount = 0;
    for (; !policy.isSnapshotDue(); checkpointCount++) {
      policy.recordCheckpoint((long) checkpointMebibytes << 20, 0);
    }

    assertThat(checkpointCount).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"4,8", "32,64", "100,64", "400,200"})
  void largeStateHasFewerDeltasPerSnapshotByte(int passMebibytes, int expectedDeltaMebibytes) {
    SnapshotPolicy policy = new SnapshotPolicy(0);
    for (int count = 1; count <= passMebibytes; count++) {
      policy.recordCheckpoint(
          CHECKPOINT_BYTES, count == passMebibytes ? CheckpointFragment.ENDS_SNAPSHOT : 0);
    }

    int deltaMebibytes = 0;
    for (; !policy.isSnapshotDue(); deltaMebibytes++) {
      policy.recordCheckpoint(CHECKPOINT_BYTES, 0);
    }

    assertThat(deltaMebibytes).isEqualTo(expectedDeltaMebibytes);
  }

  @ParameterizedTest
  @CsvSource({"250,60,1024,8000", "8,60,1024,5000", "8,1020,1024,512", "8,60,100,128"})
  void frequentCheckpointsDeferALargePassWithinBounds(
      long intervalMillis, long checkpointKibibytes, long passKibibytes, long expectedMillis) {
    SnapshotPolicy policy = new SnapshotPolicy(CheckpointLimits.DEFAULT.minDeltaBytes());
    policy.recordCheckpoint((passKibibytes - 4) << 10, CheckpointFragment.ENDS_SNAPSHOT);

    long elapsedMillis = 0;
    do {
      policy.recordCheckpoint(checkpointKibibytes << 10, 0);
      elapsedMillis += intervalMillis;
      policy.setTimeNanos(MILLISECONDS.toNanos(elapsedMillis));
    } while (!policy.isSnapshotDue());

    assertThat(elapsedMillis).isEqualTo(expectedMillis);
  }
}
