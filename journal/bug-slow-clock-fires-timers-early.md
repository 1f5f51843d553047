# One slow clock fired timers early

**Found by** an independent model tester of storage.

**Symptom.** Two servers restarted, one with a clock 30 minutes behind. When the third joined, timers of 600 s fired after 21 s.

**Cause.** The cluster took the earlier of two clocks, and then stepped forward past the deadlines that had been set in between.

**Fix.** That time is provisional until a majority confirms it. A timer that is set meanwhile stores the clock's offset, and moves with a step (`ClockTimer`); this needs `cluster finalize`. A deadline that meant a time of day is then late by the step.
For idle timers, every step forward is an interruption. Waiting for the third server was rejected, because a bare majority with one wrong clock must work.

A reviewing model tester showed such a late deadline. Timers now move only in a task whose job code has read the clock. Deciding for each invocation was rejected: a deadline may derive from a time that an earlier invocation stored, and an early timer is worse than a late one.

**Test.** `LongTimerTest.theCorrectionOfOneSlowClockFiresNoTimerEarly` and `theCorrectionOfOneSlowClockKeepsATimeOfDay`.
