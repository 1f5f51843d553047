# Job code still ended nodes in turn

**Found by** independent model testers of inputs and of the documented limits.

**Symptom.** Up to 18 node exits in a minute, from `new double[20000][20000]`, a loop in `define`, a cache in each of 24 tasks, or a static list of `StringBuilder`s.

**Cause.** The checks missed multidimensional arrays and the thread that runs `define`. The leak detector measured each task alone, and few JDK classes.

**Fix.** All but the caches are checked. `define` may retain half of the free heap, since it may load a table.

A limit on the sum of a stage's tasks was removed: an independent model reviewer found that one failover made it suspend a job with bounded caches. Applying it only beyond 85% of the heap
still suspended that job, and 92% was too late to stop a leak.

No check sees everything, so a node that stops with a full heap, or after a reflective `System.exit`, first blocks its tasks, releases a reserve and takes up to 2 s to report suspects.
A task that exited, or whose call was filling the heap, is suspended at that first exit. Otherwise the job that allocated most is suspected, and is suspended if one of its tasks loses
a second owner in this way within 10 minutes.

Two designs were rejected. Counting owners' exits in the controller cannot tell a fatal task from a series of kills. Suspending the busiest job at the first full heap would stop an
innocent job whenever another has a slow leak.

Later fixes cover [leaks that cannot be measured](bug-leak-over-many-tasks.md) and [crashes](bug-native-crash-ends-nodes.md).

**Test.** `FatalJobCodeTest`, `LeakDetectorTest`, `JobClassLoaderTest.harmfulCodeThrows`.
