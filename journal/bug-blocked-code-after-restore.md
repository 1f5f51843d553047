# Blocked job code hid its task from readers, producers and `job resume`

**Found by** an independent model tester of the core.

**Symptom.** A timer that blocked directly after a restore left the task `restoring`: its sink was unreadable, and `job resume` hung. A blocked source task without a sink stopped every new producer.

**Cause.** A task published that it ran only after its first call of job code, and only a running task with a sink was replaced by a suspended epoch.

**Fix.** It publishes its state when the restore ends, and a blocked task with a source is replaced too.

**Test.** `BlockedTimerTest`.
