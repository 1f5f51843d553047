# A restore of spilled state on a low disk ended the next server

**Found by** an independent model tester of the core.

**Symptom.** With 200 MiB free on each disk, one kill ended a second server. Further input alone moved a working task to nodes that could not restore it.

**Cause.** A restore had no memory limit, and a disk without room for spilling counted as a fault of its node.

**Fix.** A restore that cannot spill waits at 9/8 of the state limit, with a stall cause, and tries another node every 10 s. A running task moves only when it has to pause, and stays if that recurs. Both continue once the disk has room. The task still waits on disks that cannot hold its state, and `status` then reports a lower fault tolerance.

**Test.** `SpilledStateTest.restoreWaitsForDiskSpaceInsteadOfFillingTheHeap` and `statusCountsTheDiskSpaceThatAFailoverNeeds`.
