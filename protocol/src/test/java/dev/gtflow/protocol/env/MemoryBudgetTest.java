package dev.gtflow.protocol.env;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private final MemoryBudget budget = new MemoryBudget(10_000);

  @Test
  void competingSharesLeaveMemoryForANewOne() {
    List<MemoryBudget> shares = Stream.generate(budget::createShare).limit(9).toList();
    for (int round = 0; round < 10_000; round++) {
      shares.forEach(share -> share.tryAcquireBytes(1));
    }

    assertThat(shares).allSatisfy(share -> assertThat(share.getUsedBytes()).isBetween(999L, 1000L));
    assertThat(budget.createShare().getAvailableBytes()).isEqualTo(500);
  }

  @Test
  void emptyShareAdmitsOneLargeItemWithinTheLimit() {
    MemoryBudget share = budget.createShare().createShare();

    assertThat(share.tryAcquireBytes(10_001)).isFalse();
    assertThat(share.tryAcquireBytes(9_000)).isTrue();
    assertThat(share.tryAcquireBytes(1)).isFalse();
    assertThatThrownBy(() -> share.releaseBytes(9_001)).hasMessageContaining("holds 9000");
  }

  @Test
  void closingReleasesNestedSharesOnce() {
    MemoryBudget component = budget.createShare();
    MemoryBudget task = component.createShare();
    budget.createShare().acquireBytes(7);
    task.acquireBytes(100);

    component.close();
    task.releaseBytes(60);
    task.close();

    assertThat(budget.getUsedBytes()).isEqualTo(7);
  }
}
