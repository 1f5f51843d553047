# A repartitioning made timely records "already final"

**Found by** an independent model tester of the operator's tools.

**Symptom.** An event-time job was repartitioned while it processed a mark. Its second fused event-time stage was then suspended for good or, with dead letters, billed 4,080 instead of 15,155.

**Cause.** A fused stage follows only its own task's timers, so its final time differs between partitions, and a drain does not wait for due timers. Each new task took the greatest imported final time, which the slower partition's keys had not reached.

**Fix.** A task takes the least imported final time, and stores one from its start, so that none is missing from the minimum. It also lowers a restored final time to the due timers of the fused stages before it, which repairs the jobs that are suspended. No format changes.

Making the drain wait for due timers was rejected: a task that the state limit pauses, or whose timers always set another, could then not be changed. It would not repair a job either.

**Test.** `EventTimeStateTest.acceptsEventsFromTheLeastImportedFinalTime` and `lowersAStoredFinalTimeToTheDueTimersOfAFusedSender`.
