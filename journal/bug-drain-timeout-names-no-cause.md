# A blocked drain named no cause

**Found by** an independent model tester of the operator's tools.

**Symptom.** When no other node had room for a task's state, `cluster drain` ended after five minutes with "the cluster is still working on it".

**Cause.** An operation's progress is only a flag. A finalized cluster now [spills instead](bug-failover-waits-for-memory.md), but an unfinalized one still waits.

**Fix.** At the timeout, the client reads the status, and names the jobs that are still on the node and the tasks that are still restoring, with their stall causes.

**Test.** `BlockedDrainTest`.
