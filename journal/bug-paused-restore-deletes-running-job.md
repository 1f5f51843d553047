# A paused restore deleted the job that its repeat had started

**Found by** an independent model tester of the operator's tools.

**Symptom.** `job restore` was paused, and a repeat started the job. Later backups deleted the old chunks. The first command continued, reported a missing chunk, and deleted the running job.

**Cause.** A restore that finds its backup damaged removes its unfinished job, and the server applied that deletion in any state.

**Fix.** The server deletes only a job that is still `deploying`, also for clients of earlier releases. It first marks the job by a compare-and-set, so that no concurrent restore can start it in between.

**Test.** `BackupSuccessionTest.aDelayedRestoreDoesNotDeleteTheJobThatARepeatHasStarted`.
