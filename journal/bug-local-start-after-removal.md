# `cluster start` failed after `cluster remove`

**Found by** an independent model tester of the operator's tools.

**Symptom.** Every start ended with "node-3 exited with code 0", although the other nodes ran.

**Cause.** The launcher took the removed server's regular exit for a failure.

**Fix.** An exit with code 0, which only a removal causes, ends the wait for that node.

**Test.** `LocalClusterTest.startsAfterAServerWasRemoved`.
