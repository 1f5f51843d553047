package dev.gtflow.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.StripeGroups;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StripeShapeTest {
  @ParameterizedTest
  @CsvSource({
    "1,1,1,1,1",
    "2,2,1,1,1",
    "3,3,3,1,2",
    "3,2,2,1,2",
    "5,5,5,2,4",
    "5,3,3,1,3",
    "9,9,9,4,8",
    "25,25,25,12,24",
    "25,13,13,1,13",
    "1000,1000,64,16,60"
  })
  void followsTheDocumentedPolicy(
      int machineCount, int healthyCount, int memberCount, int dataShardCount, int writeQuorum) {
    int tolerance = StripeGroups.EMPTY.computeTolerance(machineCount);
    int width = Math.min(healthyCount, StripeGroups.EMPTY.computeWidth(machineCount));

    assertThat(StripeShape.of(width, tolerance, /* isBulky= */ false))
        .isEqualTo(new StripeShape(memberCount, dataShardCount, writeQuorum));
  }

  @ParameterizedTest
  @CsvSource({"63,31,29,60", "64,44,8,52", "181,124,23,147", "256,176,32,208", "177,176,1,177"})
  void wideCheckpointLogSparesMoreMembersAtTheSameTolerance(
      int memberCount, int tolerance, int dataShardCount, int writeQuorum) {
    assertThat(StripeShape.ofCheckpoints(memberCount, tolerance))
        .isEqualTo(new StripeShape(memberCount, dataShardCount, writeQuorum));
  }

  @Test
  void bulkyLogOnSixOfNineServersHasTwoDataShards() {
    assertThat(StripeShape.of(6, 4, /* isBulky= */ true)).isEqualTo(new StripeShape(6, 2, 6));
    assertThat(StripeShape.of(7, 4, /* isBulky= */ true)).isEqualTo(new StripeShape(7, 2, 6));
    assertThat(StripeShape.of(3, 1, /* isBulky= */ true)).isEqualTo(new StripeShape(3, 1, 2));
  }
}
