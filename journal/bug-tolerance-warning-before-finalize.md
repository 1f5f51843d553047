# status asked to wait for a repair that was not running

**Found by** an independent model tester of the operator's tools.

**Symptom.** During a rolling upgrade of four servers on three machines, `status` kept saying "fault tolerance is 0 instead of 1 until all machines are up and repair is complete", with all up.
The manual's wait for a `status` without warnings never ended.

**Cause.** The warning compared the tolerated machines with a minority of machines, which only the [machine quota](bug-machine-with-several-servers.md) provides. That starts at `cluster finalize`.

**Fix.** Until then the warning counts processes, as on one or two machines, so it ends when the next server may restart. The reported tolerance stays 0,
and the warning of the shared machine stays, because both are true. The manual names that exception.

**Test.** `SharedMachineTest.statusAsksToWaitOnlyWhileAServerIsDownBeforeFinalize`.
