# Opening a wide stripe's connections marked its owner as slow

**Found by** a review of the manual, and reproduced in the simulation.

**Symptom.** On 1,000 simulated servers with handshakes of 20 ms, a deploy without any fault moved 27 tasks, and took 32.3 s.

**Cause.** An owner dialed 16 members at once, which paused its loop for 320 ms, 16 times in a row. Most servers had no task, so the controller saw pauses far above the median.

**Fix.** An owner dials two members every 6 ms. The same run moved no task, neither in the deploy of 15.8 s nor with the first records.

**Test.** `LargeClusterTest` with `-DmachineCount=1000 -DmachinesPerPartition=12 -DconnectMillis=20`, which takes minutes. `DialLimiterTest` checks the length of a batch.
