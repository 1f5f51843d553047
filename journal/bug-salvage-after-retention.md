# `salvage` reported a false gap, and printed expired records

**Found by** an independent model tester of the storage.

**Symptom.** For an empty sink with a retention, it printed 1,083 records, and said that 3,999 were missing.

**Cause.** Retention deleted blocks without a checkpoint, so the stored start of the sink lagged.

**Fix.** An expiry is a change that the task checkpoints, and entries below a log's trim index never count as missing.

**Test.** `SinkDeletionTest.salvageOmitsExpiredRecordsAndReportsNoGap`.
