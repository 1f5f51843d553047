# The tolerance gauge ignored slow and corrupt disks

**Found by** an independent model tester of the operator's tools.

**Symptom.** With one server's syncs taking 2.4 s, `status` said 0 and `gtflow_fault_tolerance` was 1 on every node.

**Cause.** Only `status` collects the nodes' disk reports.

**Fix.** Each server applies the same conditions to its own disk, so the lowest gauge falls.

**Test.** `FaultToleranceTest.serverWithSlowSyncsLowersItsOwnGauge`.
