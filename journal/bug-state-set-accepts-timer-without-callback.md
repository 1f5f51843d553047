# A timer without a callback could be set

**Found by** an independent model tester who followed leads in the code.

**Symptom.** `state set` with a due default timer suspended the task.

**Cause.** The state of every stage offers the default timer, also if its operator has no `onTimer`.

**Fix.** The task refuses the replacement. `StateExpiry` does the same for the operator inside it, unless the timer is an earlier release's expiry.

**Test.** `StateToolsTest.refusesADefaultTimerWithoutACallback`.
