# With full disks, `read` never ended

**Found by** an independent model tester of the storage.

**Symptom.** When the disks filled one after another, `read` printed part of the sink and waited, so no cursor for `trim` could be had.

**Cause.** The confirmation of ownership needed a published open segment, and full disks kept the new segment from ever being published.

**Fix.** While no publication is in progress, the last published segment confirms, since any successor so far had to seal that one.

**Test.** `SinkDeletionTest.aReadEndsAfterTheDisksFillInTurn`.
