# A status query during a split deleted timers from their index

**Found by** the cluster simulation, in one of several hundred seeds, on the day that tasks began to share runs. No release had the bug.

**Symptom.** After a repartitioning, an event-time window fired only when something else loaded its key. Its marks had passed by then, and the next stage was suspended with "results are already final".
Without such a stage, the result would have been missing.

**Cause.** To explain a stall, a task asks whether a timer is due, which consumes entries of the `TimerIndex`. A task that shares its parent's runs copies that index in steps. A query between two steps found
its end, and the next flush deleted "all consumed entries", including those copied since. The query also loaded keys before the replay of the tail, which assumes that none is loaded.

**Fix.** An index reports no entry until the replay has ended. That was not enough: a task with two predecessors could consume entries between their imports, and a batch with forced
repartitionings failed in its eighth seed. Opening further runs therefore also forgets what was consumed.

**Test.** `RunSharingTest`.
