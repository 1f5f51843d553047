# job resume stayed refused for a large stopped task

**Found by** an independent model reviewer, by reading.

**Symptom.** After restarts had put two large tasks on one node, `job resume` was refused although other nodes had room.

**Cause.** A stopped task reserves no memory, so rebalancing does not separate the two.

**Fix.** From feature level 3 on, a restore spills what does not fit, and the command is accepted. Before `cluster finalize` the refusal remains.

**Test.** `RecordedStateSizeTest.stoppedJobReservesNoMemoryAndMustFitOnlyIfItCannotSpill`.
