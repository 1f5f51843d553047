# The only healthy server was called slow

**Found by** an independent model tester of the operator's tools.

**Symptom.** After two of three servers paused, `status` called the third slow, and it could lose its tasks.

**Cause.** Its commits waited for a quorum, and were compared with the paused servers' last reports.

**Fix.** Commit times and input lag are no evidence while a majority of the servers is silent, or for 10 s afterwards.

**Test.** `LoadTest.commitsThatWaitForAPausedMajorityDoNotMakeTheirOwnerSlow`.
