# Records were dated before their commit

**Found by** independent model testers of the storage and of the clients.

**Symptom.** After commits had stalled for 40 s, `read --since` missed all 100 records that were committed afterwards, and a retention of 30
s deleted them unread.

**Cause.** The time was taken when the checkpoint was built, and blocks expired by the even earlier time in their headers. Records of
release 0.1.0 had no commit time at all, so those outside blocks never expired.

**Fix.** Records get their time when their checkpoint is durable, and the next section stores it. A restored task gives the present time to
records without one, which includes those of release 0.1.0. Blocks are deleted once their records are hidden. A sink that becomes idle
writes one more small checkpoint.

**Test.** `SinkDeletionTest.aRecordAgesFromItsCommit`, and `StoredFormatTest.recordsWithoutACommitTimeCountAsCommittedAtTheUpgrade`.
