package com.example;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.AccountsJob.Balance;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.testkit.JobTester;
import org.junit.jupiter.api.Test;

class AccountsJobTest {
  @Test
  void keepsARunningBalance() {
    JobTester.forEachSeed(
        new AccountsJob(),
        tester -> {
          tester.sendLines("payments", "alice,10.00", "alice,ten", "alice,-2.5", "alice,0.009");
          tester.flush();

          assertThat(tester.readSink("balances", Balance.class))
              .containsExactly(new Balance("alice", 1000), new Balance("alice", 750));
          assertThat(tester.readSink("invalid-lines", DeadLetter.class))
              .extracting(DeadLetter::record)
              .containsExactlyInAnyOrder("alice,ten", "alice,0.009");
        });
  }
}
