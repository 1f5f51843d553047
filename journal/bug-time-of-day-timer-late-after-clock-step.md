# A time-of-day timer is late after a slow clock is corrected

**Found by** a model reviewer of the fix for timers that fired early. It is open.

**Symptom.** While the cluster follows one slow clock, code that has read the clock sets a timer to a time from its record. The timer is late by the step that corrects the clock.

**Cause.** Such a timer moves with the step, since its deadline may be a delay from the slow time.

**Why no fix exists.** With a clock 30 minutes slow, "in 31 minutes" and "at the true time in 1 minute" pass the same number to `setTimer`, after the same calls. Any rule fires one early or the other late.
Running no job code on an unconfirmed clock would stop a bare majority with one wrong clock.

**Test.** `LongTimerTest.theCorrectionOfOneSlowClockKeepsATimeOfDayInCodeThatReadsTheClock`.
