# A restored job refused a new jar

**Found by** an independent model tester of the operator's tools.

**Symptom.** If the original had been upgraded once, `job upgrade` of the restored job always failed with "needs an unused identifier".

**Cause.** A jar's group id came from the job's version, which starts again in a restored job.

**Fix.** The id is above those of the job's groups, and skips the deleted ones.

**Test.** `BackupSuccessionTest.aRestoredJobAcceptsNewJars`.
