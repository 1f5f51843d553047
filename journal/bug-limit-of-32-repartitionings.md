# A job could be repartitioned only 32 times

**Found by** a model's survey of the documented limits.

**Symptom.** The 33rd repartitioning or migration was refused, and only a new job without the state helped.

**Cause.** Each one leaves read-only source and sink tasks, which a fixed count bounded.

**Fix.** Beyond 32, those tasks count against the cluster's limit of tasks, which grows with its nodes.

Forgetting retired plans was rejected, because none becomes unnecessary. A producer may return at any time and ask an old source partition what it has stored. Even an empty sink partition tells a cursor
whether it has missed deleted records. Released clients also index the list of generations, so a shorter list would make them skip one.

**Test.** `UpgradeLimitTest.repartitionsAnyNumberOfTimes`, and `RetentionTest` on real processes.
