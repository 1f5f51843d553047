# A restarted server denied existing jobs

**Found by** independent model testers of reconfiguration and of the operator's tools.

**Symptom.** State requests got 404 `unknown_job`, and `job list` printed no job and exited with 0.

**Cause.** Both took a starting node's empty metadata for the cluster's.

**Fix.** A state request first refreshes the node's metadata, which costs one controller commit. `job list` fails without a
controller.

**Test.** `StateToolsTest.serverWithoutAMajorityDoesNotDenyAJob`.
