# A suspended task stalls other keys once its senders' buffers fill (open)

**Found by** a model survey of the limits that the manual stated.

**Symptom.** Behind a full buffer, none of 30 other keys reaches the sink.

**Cause.** A sender retains a suspended receiver's records. At its limit it pauses its input, which is one ordered stream of all keys.

**Attempt.** A prototype exempted the fullest link from the limit. It kept that backlog in the heap, which stands for any way of moving it to a local file. The test below then passed.
But acknowledged records must stay in the sender's checkpoint log. In a simulation with disks of 128 MiB, the other keys ran until 88 MB were waiting. Then all three servers' disks
were full, so that no job could have committed. With the limit, only this job's producers wait. A larger finite limit would pass the test, and only postpone the stall.
Dropping or reordering the records is what dead letters do, and needs the job's consent. The prototype was removed.

**Test.** `ProgressLimitTest.suspendedTaskDelaysOnlyItsOwnKeys`, marked as a known issue.
