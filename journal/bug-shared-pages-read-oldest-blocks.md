# Shared HTTP pages read each partition's oldest block

**Found by.** An independent model tester who reviewed recent fixes.

**Symptom.** Eight followers at the end of a sink made the nodes read 311 MB instead of 0.6 MB. No release had this bug.

**Cause.** The check of a shared page against trims asked for the first stored offset, which reads a block.

**Fix.** It asks for the deleted offset, which is in memory. That suffices, since only deletions after the fetch matter.

**Test.** `SinkPagesTest.sharedPageDoesNotReadTheOldestBlock`, which allows no disk read in a simulated cluster. Network bytes alone do not show the bug, since the block can be local.

**A wrong first test.** It limited the `rchar` of three node processes to 20 MB during 200 requests, and failed once in CI with 23.1 MB. `rchar` includes the scrubber, which reads each journal every 20 s. Of 163 consecutive measurements, 160 were below 0.3 MB, and the other three were 8.9, 13.0 and 23.5 MB. Flight Recorder showed `Scrubber` running at those times. So the result depended on the time from the cluster's start to the test.
