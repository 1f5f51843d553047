# An outage counted as idle time

**Found by** a model survey of the limits that the manual stated.

**Symptom.** State with a time to live of 60 s was cleared 30 s after an outage of 65 s.

**Cause.** After an interruption, producers got at most 30 s, whatever the timeout.

**Fix.** Waiting a whole timeout after each interruption was rejected: a weekly failover would keep a 30-day state for ever. A task with a timeout above 30 s instead records the intervals that no poll has shown to be uninterrupted (`InputInterruptions`), and postpones deadlines by them.
While it has idle timers, it polls its senders and checkpoints every 10 s, so an interruption can count as some tens of seconds longer. Before `cluster finalize` and after a migration there is no stored history, and a restart waits a whole timeout.

A reviewing model tester found that an upgrade could then not shorten the timeout to 30 s, because its tasks did not declare the stored history. A restore now skips internal columns that the task lacks, as an import does.

**Test.** `LongTimerTest.anInterruptionIsNoIdleTime` and `InternalColumnsTest`.
